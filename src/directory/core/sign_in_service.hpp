#pragma once

#include <map>
#include <vector>

#include "directory/core/certificate_revoker.hpp"
#include "directory/core/rate_limits.hpp"
#include "directory/core/service_context.hpp"
#include "directory/core/token_service.hpp"

namespace cedarline::directory {

/// Serves account creation, password sign-in and resume, once authenticated and admitted.
class SignInService {
 public:
  SignInService(const ServiceContext& context, GuessLimiter& guess_limiter)
      : context_(context), guess_limiter_(guess_limiter) {}

  /// Returns the command without its hint. Its session_id identifies the resume for admission.
  SignInCommand prepare_resume(const CredentialId& device, const ResumeRequest& request) const;
  void propose_resume(TimePoint now, const Requester& requester, const SignInCommand& command,
                      const ResumeRequest& request);

  /// Returns false if the request is malformed.
  bool handle_password_request(TimePoint now, const Requester& requester,
                               const ExchangeId& exchange, std::uint64_t device_id,
                               ByteView plaintext);

  void answer_account_request(TimePoint now, const PendingAccountRequest& pending);
  void answer_sign_ins(TimePoint now, std::vector<PendingSignIn> sign_ins);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return std::min(deferred_sign_ins_.empty() ? no_deadline : deferred_sign_ins_.begin()->first,
                    revoker_.poll_timeout());
  }

 private:
  struct GrantedSignIn {
    SessionRow row;
    const PendingSignIn* sign_in;
    crypto::CertificateClaims claims;
  };

  bool accepts_version(std::uint64_t application_version) const;
  Failure make_version_refusal() const;
  void refuse_outdated_resume(TimePoint now, const Requester& requester,
                              const SignInCommand& resume);

  /// `other_command` precedes a password sign-in in the log, and follows a resume.
  void propose_sign_in(TimePoint now, const Requester& requester, SignInCommand command,
                       const crypto::PublicKey& device_key,
                       std::optional<std::uint64_t> new_device_id,
                       std::span<const Address> proposed_supernodes,
                       const std::optional<proto::Command>& other_command);

  /// Answers the superseded sign-ins and defers those that must wait for a permit or a notice.
  std::vector<GrantedSignIn> select_granted(TimePoint now, std::vector<PendingSignIn>& sign_ins);
  /// All of `granted` have one key generation.
  void send_grants(std::span<const GrantedSignIn> granted);
  /// Returns whether the account at this replica has `verifier` for the device, or that of
  /// `migration`.
  bool has_verifier(const CredentialId& device, const PasswordVerifier& verifier,
                    const std::optional<proto::Command>& migration) const;
  bool handle_password_sign_in(TimePoint now, const Requester& requester,
                               const CredentialId& device, const proto::PasswordSignIn& request);
  void answer_challenge_request(TimePoint now, const PendingAccountRequest& pending,
                                const Account& account);

  ServiceContext context_;
  GuessLimiter& guess_limiter_;
  TokenService token_service_{context_};
  CertificateRevoker revoker_{context_};
  std::multimap<TimePoint, PendingSignIn> deferred_sign_ins_;
};

}  // namespace cedarline::directory
