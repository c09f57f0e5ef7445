// Asks the rosters of both users on a client's behalf, and returns their attestations. The client
// repeats its inquiry, and each repetition asks the silent members again, so this has no timer.
#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>

#include "base/shared_rate_limiter.hpp"
#include "protocol/witness/witness_request.hpp"
#include "supernode/roster/roster_gossip.hpp"

namespace cedarline::supernode {

class EvidenceGatherer final : private link::Handler {
 public:
  EvidenceGatherer(overlay::Context& context, const RosterCache& cache, RosterGossip& gossip);

  void handle_answer(TimePoint now, ByteView datagram);
  void erase_expired_polls(TimePoint now);

 private:
  /// One question to one roster.
  struct Poll {
    link::LinkId link{};
    witness::Inquiry inquiry;
    witness::RosterMap::RosterPointer roster;
    witness::Tally tally;
    TimePoint request_time;
    int round_count = 0;
    /// The attestations that the client has been sent.
    std::size_t sent_count = 0;
  };

  void handle_message(TimePoint now, const link::Message& message) override;
  std::uint64_t compute_token(link::LinkId link, const witness::Question& question,
                              const witness::RosterId& roster) const;
  void advance_poll(TimePoint now, const link::Message& message, const witness::Inquiry& inquiry,
                    const witness::RosterMap::RosterPointer& roster);
  void ask_silent_members(TimePoint now, const link::Message& message, std::uint64_t token,
                          Poll& poll);
  void send_new_evidence(TimePoint now, Poll& poll);
  void send_part(TimePoint now, link::LinkId link, const witness::proto::EvidencePart& part);

  overlay::Context& context_;
  const RosterCache& cache_;
  RosterGossip& gossip_;
  link::Port port_;
  crypto::ShortKey token_key_;
  absl::flat_hash_map<std::uint64_t, Poll> polls_;
  /// The tokens of `polls_`, the oldest first.
  std::deque<std::pair<TimePoint, std::uint64_t>> expiries_;
  SharedRateLimiter permit_limiter_;
  SharedRateLimiter confirmation_limiter_;
  RateLimiter deferrable_limiter_;
};

}  // namespace cedarline::supernode
