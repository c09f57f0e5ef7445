#pragma once

#include <functional>

#include "base/rate_limiter.hpp"
#include "overlay/component.hpp"
#include "supernode/pool/candidate_table.hpp"
#include "supernode/pool/gossip_filter.hpp"
#include "supernode/pool/pool_view.hpp"

namespace cedarline::pool {
class Exchange;
}

namespace cedarline::supernode {

/// What one exchange with a serving supernode shows.
struct PoolObservation {
  PoolLoad mean_load;
  /// That supernode's refused clients, over its target.
  double waiting_load = 0;
  /// The time since a candidate last asked that supernode. Over all candidates, these intervals add
  /// up to one second per supernode per second, however many candidates there are.
  Duration candidate_interval{};
};

struct PoolCounts {
  std::uint32_t supernode_count = 0;
  std::uint32_t candidate_count = 0;
};

/// An answer of any eligible peer. The rest is what the directory would state, and is set only
/// while that is silent.
struct GossipAnswer {
  Address responder;
  Address observed_address;
  PoolCounts counts;
};

/// Exchanges views of the pool with random supernodes. Supernodes spread their own load this way,
/// and candidates read it.
class PoolGossip final : private link::Handler {
 public:
  using ObservationHandler = std::function<void(TimePoint now, const PoolObservation& observation)>;
  using AnswerHandler = std::function<void(TimePoint now, const GossipAnswer& answer)>;

  PoolGossip(overlay::Context& context, AnswerHandler handle_answer,
             ObservationHandler handle_observation);

  void set_directory_state(bool is_silent, const PoolCounts& counts) {
    is_directory_silent_ = is_silent;
    counts_ = counts;
  }
  /// While it is set, waiting clients are neither reported nor observed.
  void set_recovering_from_stall(bool is_recovering) { is_recovering_from_stall_ = is_recovering; }
  /// Takes every supernode for dead until it has stated a load after `time`.
  void discard_entries_before(TimePoint time);
  const CandidateTable& get_candidates() const { return candidates_; }

  const Address& get_own_address() const { return own_address_; }
  void set_own_address(const Address& address) { own_address_ = address; }

  /// `load` is absent unless this peer admits clients.
  void set_own_load(const std::optional<PoolLoad>& load, double waiting_load);
  const std::optional<PoolLoad>& get_own_load() const { return own_load_; }

  void erase_expired_entries(TimePoint now);
  void start_exchange(TimePoint now, const Address& partner, Candidacy candidacy);

  /// Returns at most one live supernode, preferably one whose entries the filter admits.
  std::vector<Address> sample_partner(TimePoint now) const;

  /// Returns addresses of the view whose Listing is not known.
  std::vector<Address> select_listing_queries(TimePoint now) const;
  /// Takes the directory's answers, and erases the entries that they disprove.
  void add_listings(TimePoint now, std::span<const Address> queries,
                    std::span<const directory::Listing> listings);

  /// Stops recommending `supernode` until there is newer news of it.
  void suspect_supernode(TimePoint now, const Address& supernode);

  GossipFilter& get_filter() { return filter_; }
  const PoolView& get_view() const { return view_; }
  PoolLoad compute_mean_load() const { return view_.compute_mean_load(own_load_); }

  /// Returns how many exchanges in a row got no answer.
  std::uint32_t get_unanswered_count() const { return unanswered_count_; }
  void reset_unanswered_count() { unanswered_count_ = 0; }

 private:
  void handle_message(TimePoint now, const link::Message& message) override;
  void handle_response(TimePoint now, const Address& partner, std::optional<ByteView> payload);
  pool::Exchange build_exchange(TimePoint now) const;
  void merge_request(TimePoint now, const link::Message& message, const pool::Exchange& request);
  void merge_sender(TimePoint now, const Address& sender, const pool::Exchange& exchange);
  void merge_entries(TimePoint now, const Address& sender, const pool::Exchange& exchange);

  overlay::Context& context_;
  link::Port port_;
  AnswerHandler handle_answer_;
  ObservationHandler handle_observation_;
  CandidateTable candidates_;
  PoolCounts counts_;
  TimePoint update_time_min_ = TimePoint::min();
  bool is_directory_silent_ = false;
  bool is_recovering_from_stall_ = false;
  PoolView view_;
  GossipFilter filter_;
  Address own_address_;
  std::optional<PoolLoad> own_load_;
  double waiting_load_ = 0;
  std::optional<TimePoint> candidate_request_time_;
  std::uint32_t unanswered_count_ = 0;
  RateLimiter response_limiter_;
};

}  // namespace cedarline::supernode
