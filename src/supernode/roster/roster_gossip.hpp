// Keeps a RosterCache current. Peers compare digests and pull what they lack, so a partner can
// withhold a roster but not forge one. Supernodes also ask a replica when its digest differs.
#pragma once

#include "base/shared_rate_limiter.hpp"
#include "protocol/witness/witness.pb.h"
#include "supernode/roster/roster_cache.hpp"

namespace cedarline::supernode {

class RosterGossip final : private link::Handler {
 public:
  /// Returns a supernode, if one is known.
  using PartnerSampler = std::function<std::optional<Address>(TimePoint now)>;

  RosterGossip(overlay::Context& context, RosterCache& cache, PartnerSampler sample_partner);

  /// Starts an exchange unless one has started within `interval`.
  void exchange_summaries(TimePoint now, Duration interval);
  void announce_change(TimePoint now, const witness::AddressChange& change);

  /// Schedules a fetch from the directory, if `digest` differs from the cache's.
  void handle_directory_digest(TimePoint now, std::uint64_t digest, std::uint32_t supernode_count);
  /// Sends the query of that fetch if it is due, each time to a random replica.
  void query_directory(TimePoint now);
  void handle_directory_reply(TimePoint now, ByteView datagram);

 private:
  struct DirectoryFetch {
    std::uint64_t digest = 0;
    TimePoint send_time;
    std::uint64_t nonce = 0;
    UserId next_user{};
    int attempt_count = 0;
  };

  void handle_message(TimePoint now, const link::Message& message) override;
  std::optional<Bytes> build_response(const witness::proto::GossipRequest& request);
  void send_request(TimePoint now, const Address& partner,
                    const witness::proto::GossipRequest& request,
                    std::function<void(TimePoint, ByteView)> handle_response);
  void handle_summary(const Address& partner, TimePoint now, ByteView response);
  void query_partner(TimePoint now, const Address& partner, UserId first_user, int idle_count);

  overlay::Context& context_;
  RosterCache& cache_;
  PartnerSampler sample_partner_;
  link::Port port_;
  TimePoint exchange_time_ = TimePoint::min();
  std::optional<DirectoryFetch> fetch_;
  /// A fetch has ended with this digest, which is not fetched again before `refetch_time_`.
  std::uint64_t fetched_digest_ = 0;
  TimePoint refetch_time_ = TimePoint::min();
  SharedRateLimiter response_limiter_;
};

}  // namespace cedarline::supernode
