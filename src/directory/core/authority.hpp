#pragma once

#include <optional>

#include "directory/core/keys.hpp"
#include "directory/protocol/password.hpp"
#include "directory/protocol/plaintext.hpp"

namespace cedarline::directory {

using ChallengeTag = ByteArray<16>;

/// Derives every identifier, secret and tag from the directory's keys. No secret of a device or
/// session is therefore logged or stored, and any replica authenticates a request without state.
class Authority {
 public:
  Authority(const crypto::Suite& suite, DirectoryKeys keys);

  /// Takes one X25519 operation for a password request, and one hash for the others.
  std::optional<crypto::Key> derive_request_key(const RequestEnvelope& request) const;

  crypto::Key derive_device_secret(const CredentialId& device) const;
  crypto::Key derive_session_secret(const CredentialId& session) const;
  crypto::ShortKey derive_presence_key(UserId user, std::uint32_t version) const;
  ChallengeTag derive_challenge_tag(const CredentialId& device, std::uint32_t generation,
                                    const PasswordVerifier& verifier, bool has_blocked_users) const;

  /// The identifiers are never 0, and a client cannot choose them.
  std::uint64_t derive_device_id(const ExchangeId& exchange) const;
  std::uint64_t derive_owner_id(std::uint64_t device_id, std::uint64_t resume_token) const;
  std::uint64_t derive_session_id(std::uint64_t owner_id, std::uint64_t resume_counter,
                                  const SessionPublicKeys& keys) const;

  std::uint64_t compute_token_tag(std::uint64_t client_id, std::uint64_t slot) const;
  std::uint64_t compute_cookie(Duration log_time, const Endpoint& source) const;
  bool is_cookie_valid(Duration log_time, const Endpoint& source, std::uint64_t cookie) const;

  std::vector<crypto::Ticket> issue_tickets(Random& random,
                                            std::span<const crypto::TicketClaims> claims) const;

 private:
  const crypto::Suite& suite_;
  DirectoryKeys keys_;
  crypto::ShortKey tag_key_;
};

}  // namespace cedarline::directory
