#pragma once

#include <optional>

#include "crypto/suite.hpp"
#include "link/port.hpp"

namespace cedarline::overlay {

/// What the other end of a call has signed. Without it, the directory shows an invisible user who
/// is no mutual contact as signed out.
struct PartyProof {
  link::SessionId session;
  /// An invite, or the reply to the invite with `invite_key`.
  Bytes signal;
  std::optional<crypto::PublicKey> invite_key;
  /// The directory has asked for it, so every later request has it.
  bool is_required = false;
};

}  // namespace cedarline::overlay
