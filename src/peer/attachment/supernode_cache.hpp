#pragma once

#include <optional>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "base/lazy.hpp"
#include "overlay/environment.hpp"

namespace cedarline::peer {

/// The supernodes that a client has heard of, the most recently recommended first, and some
/// candidates, which replace a pool that has failed.
class SupernodeCache {
 public:
  /// After half of the pool dies, all entries are dead for one client in 65,000.
  static constexpr std::size_t entries_max = 16;
  static constexpr std::size_t candidates_max = 8;

  explicit SupernodeCache(overlay::StateStore& store);

  bool is_full() const { return entries_.size() == entries_max; }

  /// Moves `addresses` to the front, in their order. An entry keeps its retry time.
  void add_supernodes(TimePoint now, std::span<const Address> addresses);

  /// Displaces the oldest candidate.
  void add_candidate(const Address& address);
  void erase_candidate(const Address& address);
  std::span<const Address> get_candidates() const { return candidates_; }
  /// Returns each candidate in turn, except those in `held`.
  std::optional<Address> select_candidate(std::span<const Address> held);

  /// Keeps select_supernode from returning `address` before `retry_time`.
  void defer_supernode(const Address& address, TimePoint retry_time);

  /// Until `end_time`, select_supernode returns `address` only as a fallback.
  void deprioritize_supernode(const Address& address, TimePoint end_time);

  /// Allows fallbacks, for a client that has no healthy attachment.
  void set_fallback_allowed(bool is_allowed) { is_fallback_allowed_ = is_allowed; }

  /// Ends the deferral and the deprioritization of `address`.
  void erase_deferral(const Address& address);

  /// Makes every entry due, except those that are deprioritized for dropping traffic.
  void cancel_short_deferrals(TimePoint now);

  /// Returns the first entry that is due and not in `held`. With `prefers_new_domain`, one outside
  /// the failure domains of `held` takes precedence. Fallbacks come last.
  std::optional<Address> select_supernode(TimePoint now, std::span<const Address> held,
                                          bool prefers_new_domain) const;

  /// Returns the earliest time at which select_supernode succeeds, or no_deadline.
  TimePoint get_next_retry_time(std::span<const Address> held) const;

  /// Returns up to `count` entries at random, deferred ones last.
  std::vector<Address> sample_supernodes(Random& random, std::size_t count) const;

  /// Persists the entries if they have changed, at a limited rate, and frees expired deferrals.
  /// The record starts with the result of `select_first`, if any.
  void store_if_due(TimePoint now, absl::FunctionRef<std::optional<Address>()> select_first);

  /// Persists the entries at once, if they have changed. `callback` is called when they are
  /// durable, when the write fails, or at `deadline`.
  void commit_entries(TimePoint now, TimePoint deadline,
                      const std::function<void(TimePoint now)>& callback);

  /// Returns the first attachments_max entries in distinct failure domains.
  overlay::AddressList get_first_supernodes() const;

 private:
  struct Entry {
    [[no_unique_address]] Address address;
    bool is_deferred = false;
  };

  struct Deferral {
    Address address;
    /// As a fallback.
    TimePoint earliest_time = TimePoint::min();
    /// Never before earliest_time.
    TimePoint retry_time = TimePoint::min();
  };

  Deferral get_deferral(const Address& address) const;
  TimePoint get_retry_time(const Address& address) const {
    return get_deferral(address).retry_time;
  }
  TimePoint get_due_time(const Address& address) const;
  void extend_deferral(const Deferral& deferral);
  void erase_deferrals_until(TimePoint time);
  void evict_entry(TimePoint now);
  Bytes encode_record(std::optional<Address> first) const;

  overlay::StateStore& store_;
  absl::InlinedVector<Entry, entries_max> entries_;
  /// The newest first.
  absl::InlinedVector<Address, candidates_max> candidates_;
  /// At most one for each entry. An idle client has none.
  Lazy<std::vector<Deferral>> deferrals_;
  TimePoint next_store_time_ = TimePoint::min();
  bool is_modified_ = false;
  bool is_fallback_allowed_ = false;
};

}  // namespace cedarline::peer
