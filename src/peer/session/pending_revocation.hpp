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

/// A login of this device that the directory has yet to end. The fields of
/// proto::DeviceRevocation do not let a reader of the state directory resume.
struct PendingRevocation {
  UserId user{};
  std::uint64_t device_id = 0;
  crypto::PublicKey device_key{};
  std::uint64_t token_nonce = 0;
  std::uint64_t next_token_nonce = 0;
  crypto::Key secret_proof{};
  /// Only if token_nonce is 0, as for a login of version 0.3. That has no other secret which
  /// outlasts a key rotation, so the device key encrypts the request.
  crypto::Key key_seed{};
  UnstoredChoice choice;
};

}  // namespace cedarline::peer
