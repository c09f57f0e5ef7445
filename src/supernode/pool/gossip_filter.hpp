#pragma once

#include <optional>
#include <span>
#include <utility>

#include <absl/container/btree_map.h>

#include "base/address.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/directory/evidence.hpp"

namespace cedarline::supernode {

/// Bounds what one account can put into a view of the pool. Any account can gossip, and the newest
/// entries displace the others.
///
/// A supernode of a small pool hears of every member at first hand, so it takes no address on
/// another's word. In a large pool, each account's entries are taken at long intervals, and
/// only from an *introducer* that the directory lists. The directory then checks them too, and an
/// introducer of several unknown addresses is distrusted. Without the directory, any peer
/// introduces.
class GossipFilter {
 public:
  enum class Verdict : std::uint8_t { nothing, own_entry, all_entries };

  /// Returns what to take from the request of a sender that claims to serve at `address`.
  Verdict admit_request(TimePoint now, UserId account, const Address& address);
  bool checks_introducers(TimePoint now) const;
  /// Returns whether to take what `sender` says of others.
  bool admit_introducer(TimePoint now, const Address& sender) const;
  /// Returns whether to take what a third party says of `address`.
  bool admit_address(const Address& address);
  /// `address` has itself stated a load.
  void confirm_address(TimePoint now, const Address& address);
  /// Returns an address that was not admitted, for an exchange that may confirm it.
  std::optional<Address> take_unconfirmed_address() { return std::exchange(unconfirmed_, {}); }

  bool needs_listing(TimePoint now, const Address& address) const;
  /// Returns the evicted addresses that need a listing. They are in no view.
  std::vector<Address> list_stale_evictions(TimePoint now) const;
  void set_listing(TimePoint now, const Address& address, directory::Listing listing);
  void distrust_introducer(TimePoint now, const Address& introducer);
  bool is_evicted(const Address& address) const {
    return find_listing(address) == directory::Listing::evicted;
  }
  /// Returns whether an entry of `address` must leave the view. See PoolView::Entry::introducer.
  bool is_disproved(const Address& address, const Address& introducer) const;

  /// Call while this peer serves. Other peers meet too few supernodes to confirm them.
  void set_directory_sample(TimePoint now, std::uint32_t supernode_count,
                            std::span<const Address> supernodes);
  void clear_directory_sample() {
    is_pool_small_ = false;
    sample_time_ = TimePoint::min();
  }
  void erase_expired_entries(TimePoint now);

 private:
  struct Sender {
    Address address;
    TimePoint address_time;
    TimePoint merge_time;
  };

  struct DatedListing {
    directory::Listing listing{};
    TimePoint time;
  };

  std::optional<directory::Listing> find_listing(const Address& address) const;

  absl::btree_map<Address, DatedListing> listings_;
  absl::btree_map<Address, TimePoint> distrust_times_;
  TimePoint sample_time_ = TimePoint::min();
  absl::btree_map<UserId, Sender> senders_;
  absl::btree_map<Address, TimePoint> confirmation_times_;
  std::optional<Address> unconfirmed_;
  bool is_pool_small_ = false;
};

}  // namespace cedarline::supernode
