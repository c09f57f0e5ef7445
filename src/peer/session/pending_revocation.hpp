#pragma once

#include <array>

#include "base/ids.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::peer {

/// A sign-in is refused while this many are pending.
inline constexpr std::size_t pending_revocations_max = 32;

/// The presence that an ended session has chosen, and the directory may not have stored.
struct UnstoredChoice {
  Epoch epoch{};
  directory::InvisibilityVersion invisibility_version{};
  std::uint32_t sequence = 0;
  /// A value of Presence.
  std::uint32_t presence = 0;
};

/// A login of this device that the directory has yet to end. Its fields are those of
/// proto::DeviceRevocation, so whoever reads the state directory cannot resume with them.
struct PendingRevocation {
  UserId user{};
  std::uint64_t device_id = 0;
  crypto::PublicKey device_key{};
  std::uint64_t token_nonce = 0;
  std::uint64_t next_token_nonce = 0;
  crypto::Key secret_proof{};
  UnstoredChoice choice;
};

}  // namespace cedarline::peer
