// Authenticates the requests of `cedarline admin`. See docs/administration.md.
#pragma once

#include <optional>
#include <string>

#include "base/address.hpp"
#include "base/result.hpp"
#include "crypto/suite.hpp"
#include "protocol/directory/admin.pb.h"

namespace cedarline::directory {

/// Leaves room for the other fields of a proto::ResponsePart.
inline constexpr std::size_t response_part_size = 1024;
/// Of an encoded proto::AdminRequest.
inline constexpr std::size_t admin_request_size_max = 980;
/// A recorded operation takes effect only this long after its proto::AdminPosition was read.
inline constexpr Duration admin_request_lifetime = 60s;
inline constexpr std::uint32_t audit_records_per_query_max = 10'000;

/// Whether the audit log records `operation`, which then needs a proto::AdminPosition.
inline bool is_recorded(const proto::AdminOperation& operation) {
  return operation.kind_case() >= proto::AdminOperation::kGetAccount;
}

/// The tag of a request's admission token. It names the admin key to a replica, which so refuses
/// a stranger's request without public-key work. Never 0.
std::uint64_t compute_admin_tag(const crypto::PublicKey& admin_key,
                                const crypto::PublicKey& ephemeral_key);

/// The signature covers the request's ephemeral key, so nobody else can send it or read the reply.
proto::AdminEnvelope sign_admin_request(const crypto::Suite& suite,
                                        const crypto::SigningKeyPair& admin_keys,
                                        const crypto::PublicKey& ephemeral_key,
                                        const proto::AdminRequest& request);
std::optional<proto::AdminRequest> verify_admin_request(const crypto::Suite& suite,
                                                        const crypto::PublicKey& admin_key,
                                                        const crypto::PublicKey& ephemeral_key,
                                                        const proto::AdminEnvelope& envelope);

proto::AdminError make_admin_error(ErrorCode code, std::string_view message);
std::uint64_t compute_identity_key_id(const proto::IdentityKey& key);

/// Parses "a.b.c.d", "a.b.c.d/length" or a user name.
Result<proto::Ban> parse_ban(std::string_view text);
std::string format_ban(const proto::Ban& ban);
/// Returns the first and the last IPv4 address.
std::pair<std::uint32_t, std::uint32_t> get_range_bounds(const proto::AddressRange& range);

}  // namespace cedarline::directory
