#pragma once

#include <algorithm>
#include <vector>

#include "peer/call/call_frames.hpp"

namespace cedarline::peer {

/// How the ring of one dial ended. An application may reuse a call id, so the caller's ephemeral
/// key names the dial.
struct RingOutcome {
  UserId caller{};
  crypto::PublicKey caller_key{};
  EndCause cause{};
};

/// The latest outcomes. A caller that has missed a ring keeps inviting, and is told its outcome
/// instead of ringing again.
class RingOutcomes {
 public:
  void add_outcome(TimePoint now, const RingOutcome& outcome) {
    std::erase_if(entries_, [now](const Entry& entry) { return entry.expiry <= now; });
    if (entries_.size() == entries_max) {
      entries_.erase(entries_.begin());
    }
    entries_.push_back({outcome, now + lifetime});
  }

  std::optional<EndCause> find_cause(UserId caller, const crypto::PublicKey& caller_key) const {
    const auto match = std::ranges::find_if(entries_, [&](const Entry& entry) {
      return entry.caller == caller && entry.caller_key == caller_key;
    });
    return match != entries_.end() ? std::optional(match->cause) : std::nullopt;
  }

 private:
  struct Entry : RingOutcome {
    TimePoint expiry;
  };

  /// A dial lasts for command_timeout, in which far fewer rings fit: each needs a permit.
  static constexpr Duration lifetime = 60s;
  static constexpr std::size_t entries_max = 256;

  std::vector<Entry> entries_;  ///< Oldest first.
};

}  // namespace cedarline::peer
