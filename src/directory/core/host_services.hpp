// What the directory's state machine needs of its host for tokens, the audit log and dial-backs.
#pragma once

#include <chrono>
#include <functional>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/result.hpp"
#include "protocol/directory/admin.pb.h"

namespace cedarline::directory {

/// How far the clock of an identity service may be ahead of the replicas'.
inline constexpr std::chrono::seconds identity_clock_skew_max{60};

/// Of a JSON Web Token that an identity key has signed. Times are in Unix seconds.
struct IdentityClaims {
  std::string user_name;
  std::int64_t issue_time = 0;
  std::int64_t expiry_time = 0;
};

using IdentityKeys = google::protobuf::RepeatedPtrField<proto::IdentityKey>;
/// Fails with `invalid_token` unless the token is valid at `unix_time`. It does not detect reuse.
using IdentityVerifier = std::function<Result<IdentityClaims>(
    const std::string& token, const IdentityKeys& keys, std::int64_t unix_time)>;

/// All are thread-safe. Only front ends call them, and put any results into log commands.
struct HostServices {
  /// In seconds. No order of sessions depends on it.
  std::function<std::int64_t()> read_unix_time = [] { return 0; };
  /// If null, every JSON Web Token is refused.
  IdentityVerifier verify_identity_token;
  /// Sends over UDP, from a port that the destination has never contacted.
  std::function<void(const Address& destination, ByteView datagram)> send_from_new_port =
      [](const Address&, ByteView) {};
};

}  // namespace cedarline::directory
