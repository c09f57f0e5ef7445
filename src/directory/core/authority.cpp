#include "directory/core/authority.hpp"

namespace cedarline::directory {
namespace {

/// A cookie is accepted in the period of its issue and in the next.
constexpr Duration cookie_period = 30s;

enum class TagPurpose : std::uint8_t { device_id, owner_id, session_id, token, cookie };

template <typename... Values>
std::uint64_t compute_tag(const crypto::ShortKey& key, TagPurpose purpose,
                          const Values&... values) {
  wire::Writer input;
  return std::max<std::uint64_t>(
      crypto::compute_short_tag(key, input.write(purpose, values...).get_view()), 1);
}

template <typename Secret, typename... Values>
Secret derive_secret(const crypto::Suite& suite, const DirectoryKeys& keys, std::string_view label,
                     const Values&... values) {
  wire::Writer context;
  const crypto::Key secret =
      suite.derive_key(keys.root_secret, label, context.write(values...).get_view());
  return wire::Reader(secret).read<Secret>();
}

}  // namespace

Authority::Authority(const crypto::Suite& suite, DirectoryKeys keys)
    : suite_(suite),
      keys_(std::move(keys)),
      tag_key_(derive_secret<crypto::ShortKey>(suite_, keys_, "tag key")) {}

std::optional<crypto::Key> Authority::derive_request_key(const RequestEnvelope& request) const {
  if (const auto* credential = std::get_if<CredentialId>(&request.key_id)) {
    return request.type == DatagramType::resume_request ? derive_device_secret(*credential)
                                                        : derive_session_secret(*credential);
  }
  const auto& exchange = std::get<ExchangeId>(request.key_id);
  for (const crypto::ExchangeKeyPair& keys : keys_.exchange_keys) {
    if (get_key_prefix(keys.public_key) != exchange.directory_key_prefix) {
      continue;
    }
    if (const auto secret = suite_.compute_shared_secret(keys, exchange.ephemeral_key)) {
      return derive_password_request_key(suite_, *secret, exchange.ephemeral_key, keys.public_key);
    }
  }
  return std::nullopt;
}

crypto::Key Authority::derive_device_secret(const CredentialId& device) const {
  return derive_secret<crypto::Key>(suite_, keys_, "device secret", device);
}

crypto::Key Authority::derive_session_secret(const CredentialId& session) const {
  return derive_secret<crypto::Key>(suite_, keys_, "session secret", session);
}

crypto::ShortKey Authority::derive_presence_key(UserId user, std::uint32_t version) const {
  return derive_secret<crypto::ShortKey>(suite_, keys_, "presence key", user, version);
}

ChallengeTag Authority::derive_challenge_tag(const CredentialId& device, std::uint32_t generation,
                                             const PasswordVerifier& verifier,
                                             bool has_blocked_users) const {
  return derive_secret<ChallengeTag>(suite_, keys_, "challenge", device, generation, verifier,
                                     static_cast<std::uint8_t>(has_blocked_users));
}

std::uint64_t Authority::derive_device_id(const ExchangeId& exchange) const {
  return compute_tag(tag_key_, TagPurpose::device_id, exchange);
}

std::uint64_t Authority::derive_owner_id(std::uint64_t device_id,
                                         std::uint64_t resume_token) const {
  return compute_tag(tag_key_, TagPurpose::owner_id, device_id, resume_token);
}

std::uint64_t Authority::derive_session_id(std::uint64_t owner_id, std::uint64_t resume_counter,
                                           const SessionPublicKeys& keys) const {
  return compute_tag(tag_key_, TagPurpose::session_id, owner_id, resume_counter, keys);
}

std::uint64_t Authority::compute_token_tag(std::uint64_t client_id, std::uint64_t slot) const {
  return compute_tag(tag_key_, TagPurpose::token, client_id, slot);
}

std::uint64_t Authority::compute_cookie(Duration log_time, const Endpoint& source) const {
  return compute_tag(tag_key_, TagPurpose::cookie, log_time / cookie_period, source.to_integer());
}

bool Authority::is_cookie_valid(Duration log_time, const Endpoint& source,
                                std::uint64_t cookie) const {
  return cookie != 0 && (cookie == compute_cookie(log_time, source) ||
                         cookie == compute_cookie(log_time - cookie_period, source));
}

std::vector<crypto::Ticket> Authority::issue_tickets(
    Random& random, std::span<const crypto::TicketClaims> claims) const {
  return crypto::issue_tickets(suite_, keys_.ticket_keys, random, claims);
}

}  // namespace cedarline::directory
