#pragma once

#include <deque>
#include <optional>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <tl/expected.hpp>

#include "directory/core/proposer.hpp"

namespace cedarline::directory {

/// The session requests whose commands one front end has proposed to a slow log. A retransmission
/// shares the command and the outcome of the first copy, which is as if the network had delayed and
/// duplicated that copy's reply.
class ProposalTable {
 public:
  using Outcome = tl::expected<proto::Response, Failure>;

  struct Proposal {
    TimePoint time;
    /// Of the latest retransmission, which gets a reply of its own.
    std::optional<Requester> copy_requester;
    bool is_applied = false;
    /// Stays empty if the applied request gets no reply, or one that no copy shares.
    std::optional<Outcome> outcome;
  };

  /// Returns false if `pending` has no request_id, or the table is full.
  bool try_add_proposal(TimePoint now, const PendingSessionRequest& pending);
  /// Returns the proposal of `pending` or of another copy of it, or null.
  Proposal* find_proposal(const PendingSessionRequest& pending);
  void erase_expired(TimePoint now);

 private:
  /// Copies are those from one source, so that a replay from another cannot take their reply.
  using Key = std::tuple<std::uint64_t, std::uint32_t, Endpoint, std::uint32_t>;

  static std::optional<Key> make_key(const PendingSessionRequest& pending);

  absl::flat_hash_map<Key, Proposal> proposals_;
  /// The oldest first.
  std::deque<std::pair<TimePoint, Key>> expiries_;
};

}  // namespace cedarline::directory
