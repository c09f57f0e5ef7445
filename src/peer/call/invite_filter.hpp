#pragma once

#include <algorithm>
#include <vector>

#include "protocol/call/handshake.hpp"

namespace cedarline::peer {

/// Remembers every dial whose invite has reached this process, as 16 bits of its random ephemeral
/// key. It never forgets, so it needs no clock. A collision makes a new dial look like a replay,
/// which only makes its ring wait for the caller's first packet.
class InviteFilter {
 public:
  /// Returns true only if no invite with this ephemeral key has been added before.
  bool add_invite(const call::Invite& invite) {
    const auto fingerprint = wire::Reader(invite.ephemeral_key).read<std::uint16_t>();
    const auto position = std::ranges::lower_bound(fingerprints_, fingerprint);
    const bool is_new = position == fingerprints_.end() || *position != fingerprint;
    if (is_new) {
      fingerprints_.insert(position, fingerprint);
    }
    return is_new;
  }

 private:
  std::vector<std::uint16_t> fingerprints_;  ///< Sorted.
};

}  // namespace cedarline::peer
