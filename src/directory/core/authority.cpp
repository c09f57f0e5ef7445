#include "directory/core/authority.hpp"

namespace cedarline::directory {
namespace {

/// A cookie is accepted in the period of its issue and in the next.
constexpr Duration cookie_period = 30s;

enum class TagPurpose : std::uint8_t { device_id, owner_id, session_id, token, cookie, guess };

template <typename... Values>
std::uint64_t compute_tag(const crypto::ShortKey& key, TagPurpose purpose,
                          const Values&... values) {
  wire::Writer input;
  return std::max<std::uint64_t>(
      crypto::compute_short_tag(key, input.write(purpose, values...).get_view()), 1);
}

template <typename Secret, typename... Values>
Secret derive_secret(const crypto::Suite& suite, const crypto::Key& key, std::string_view label,
                     const Values&... values) {
  wire::Writer context;
  const crypto::Key secret = suite.derive_key(key, label, context.write(values...).get_view());
  return wire::Reader(secret).read<Secret>();
}

}  // namespace

Authority::Authority(const crypto::Suite& suite, DirectoryKeys keys)
    : suite_(suite),
      root_secret_(keys.root_secret),
      identifier_key_(derive_secret<crypto::ShortKey>(suite_, root_secret_, "tag key")) {
  set_keys(std::move(keys));
}

void Authority::set_keys(DirectoryKeys keys) {
  CEDARLINE_CHECK(keys.root_secret == root_secret_);
  const auto admission_key =
      derive_secret<crypto::ShortKey>(suite_, keys.generations.at(0).secret, "tag key");
  state_ = &states_.emplace_front(State{std::move(keys), admission_key});
}

std::optional<crypto::Key> Authority::derive_request_key(const KeyGeneration& generation,
                                                         const RequestEnvelope& request) const {
  if (const auto* credential = std::get_if<CredentialId>(&request.key_id)) {
    return request.type == DatagramType::resume_request || request.is_restored
               ? derive_device_secret(generation, *credential)
               : derive_session_secret(generation, *credential);
  }
  const crypto::PublicKey& ephemeral_key = std::get<ExchangeId>(request.key_id).ephemeral_key;
  const auto secret = suite_.compute_shared_secret(generation.exchange_keys, ephemeral_key);
  if (!secret) {
    return std::nullopt;
  }
  return derive_password_request_key(suite_, *secret, ephemeral_key,
                                     generation.exchange_keys.public_key);
}

crypto::Key Authority::derive_device_secret(const KeyGeneration& generation,
                                            const CredentialId& device) const {
  return derive_secret<crypto::Key>(suite_, generation.secret, "device secret", device);
}

crypto::Key Authority::derive_legacy_device_secret(const CredentialId& device) const {
  return derive_device_secret({.secret = root_secret_}, device);
}

crypto::Key Authority::derive_session_secret(const KeyGeneration& generation,
                                             const CredentialId& session) const {
  return derive_secret<crypto::Key>(suite_, generation.secret, "session secret", session);
}

crypto::ShortKey Authority::derive_presence_key(UserId user, std::uint32_t version,
                                                std::uint64_t salt) const {
  constexpr std::string_view label = "presence key";
  // Clients have stored the keys of earlier releases, which had no salt.
  return salt == 0
             ? derive_secret<crypto::ShortKey>(suite_, root_secret_, label, user, version)
             : derive_secret<crypto::ShortKey>(suite_, root_secret_, label, user, version, salt);
}

std::uint64_t Authority::derive_presence_salt(const KeyGeneration& generation, UserId user) const {
  return derive_secret<std::uint64_t>(suite_, generation.secret, "presence salt", user) | 1;
}

ChallengeTag Authority::derive_challenge_tag(const KeyGeneration& keys, const CredentialId& device,
                                             std::uint32_t epoch_floor, std::uint32_t generation,
                                             const LogDate& date, const PasswordVerifier& verifier,
                                             bool has_blocked_users) const {
  return derive_secret<ChallengeTag>(suite_, keys.secret, "challenge", device, epoch_floor,
                                     generation, date.era, date.time.count(), verifier,
                                     static_cast<std::uint8_t>(has_blocked_users));
}

// Without the directory key, so that a request stays a duplicate when it is encrypted to a new one.
std::uint64_t Authority::derive_device_id(const ExchangeId& exchange) const {
  return compute_tag(identifier_key_, TagPurpose::device_id, exchange.ephemeral_key);
}

std::uint64_t Authority::derive_owner_id(std::uint64_t device_id,
                                         std::uint64_t resume_token) const {
  return compute_tag(identifier_key_, TagPurpose::owner_id, device_id, resume_token);
}

std::uint64_t Authority::derive_session_id(std::uint64_t owner_id, std::uint64_t resume_counter,
                                           const SessionPublicKeys& keys) const {
  return compute_tag(identifier_key_, TagPurpose::session_id, owner_id, resume_counter, keys);
}

crypto::ShortKey Authority::derive_evidence_key() const {
  return derive_secret<crypto::ShortKey>(suite_, root_secret_, "evidence key");
}

std::uint64_t Authority::compute_guess_id(std::uint64_t session_id, std::uint32_t sequence,
                                          const PasswordProof& old_proof,
                                          const PasswordProof& new_proof) const {
  return compute_tag(identifier_key_, TagPurpose::guess, session_id, sequence, old_proof,
                     new_proof);
}

std::uint64_t Authority::compute_token_tag(std::uint64_t client_id, std::uint32_t epoch_floor,
                                           std::uint64_t slot) const {
  return compute_tag(state_.load()->admission_key, TagPurpose::token, client_id, epoch_floor, slot);
}

std::uint64_t Authority::compute_cookie(Duration log_time, const Endpoint& source) const {
  return compute_tag(state_.load()->admission_key, TagPurpose::cookie, log_time / cookie_period,
                     source.to_integer());
}

bool Authority::is_cookie_valid(Duration log_time, const Endpoint& source,
                                std::uint64_t cookie) const {
  return cookie != 0 && (cookie == compute_cookie(log_time, source) ||
                         cookie == compute_cookie(log_time - cookie_period, source));
}

}  // namespace cedarline::directory
