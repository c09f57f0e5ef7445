#pragma once

#include <atomic>
#include <forward_list>
#include <optional>

#include "directory/core/keys.hpp"
#include "directory/core/log_entry.hpp"
#include "protocol/directory/password.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::directory {

using ChallengeTag = ByteArray<16>;

/// Derives every identifier, secret and tag from the directory's keys. No secret of a device or
/// session is therefore logged or stored, and any replica authenticates a request without state.
class Authority {
 public:
  Authority(const crypto::Suite& suite, DirectoryKeys keys);

  /// One thread may call it while others use this object. References to earlier keys stay valid.
  void set_keys(DirectoryKeys keys);
  const DirectoryKeys& get_keys() const { return state_.load()->keys; }

  /// Takes one X25519 operation for a password request, and one hash for the others.
  std::optional<crypto::Key> derive_request_key(const KeyGeneration& generation,
                                                const RequestEnvelope& request) const;

  crypto::Key derive_device_secret(const KeyGeneration& generation,
                                   const CredentialId& device) const;
  /// Keys the tokens of RoleReportService.
  crypto::ShortKey derive_evidence_key() const;
  /// The secret that release 0.1 issued. Only a renewal accepts it, once.
  crypto::Key derive_legacy_device_secret(const CredentialId& device) const;
  crypto::Key derive_session_secret(const KeyGeneration& generation,
                                    const CredentialId& session) const;
  /// `version` includes the epoch floor, so a restore issues no key a second time.
  crypto::ShortKey derive_presence_key(UserId user, std::uint32_t version,
                                       std::uint64_t salt) const;
  /// Never 0. An account stores it, so its presence key outlasts `generation` until its device
  /// learns the next, and no other generation's key file derives that key.
  std::uint64_t derive_presence_salt(const KeyGeneration& generation, UserId user) const;
  ChallengeTag derive_challenge_tag(const KeyGeneration& keys, const CredentialId& device,
                                    std::uint32_t epoch_floor, std::uint32_t generation,
                                    const LogDate& date, const PasswordVerifier& verifier,
                                    bool has_blocked_users) const;

  /// The identifiers are never 0, and a client cannot choose them.
  std::uint64_t derive_device_id(const ExchangeId& exchange) const;
  std::uint64_t derive_owner_id(std::uint64_t device_id, std::uint64_t resume_token) const;
  std::uint64_t derive_session_id(std::uint64_t owner_id, std::uint64_t resume_counter,
                                  const SessionPublicKeys& keys) const;

  std::uint64_t compute_guess_id(std::uint64_t session_id, std::uint32_t sequence,
                                 const PasswordProof& old_proof,
                                 const PasswordProof& new_proof) const;
  std::uint64_t compute_token_tag(std::uint64_t client_id, std::uint32_t epoch_floor,
                                  std::uint64_t slot) const;
  std::uint64_t compute_cookie(Duration log_time, const Endpoint& source) const;
  bool is_cookie_valid(Duration log_time, const Endpoint& source, std::uint64_t cookie) const;

 private:
  struct State {
    DirectoryKeys keys;
    /// For cookies and admission tokens.
    crypto::ShortKey admission_key{};
  };

  const crypto::Suite& suite_;
  const crypto::Key root_secret_;
  const crypto::ShortKey identifier_key_;
  std::forward_list<State> states_;
  std::atomic<const State*> state_;
};

}  // namespace cedarline::directory
