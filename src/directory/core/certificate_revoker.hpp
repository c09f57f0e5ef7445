#pragma once

#include <map>

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Serves the first step of a replacement (models/replacements.pml). After a password change, it
/// lets the owner's certificate expire at once, which ends no call, and answers when the fence has
/// finished.
class CertificateRevoker {
 public:
  explicit CertificateRevoker(const ServiceContext& context) : context_(context) {}

  /// `resume` names revocation_login_epoch.
  void propose_revocation(TimePoint now, const Requester& requester, const SignInCommand& resume);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return deferred_requests_.empty() ? no_deadline : deferred_requests_.begin()->first;
  }

 private:
  struct Request {
    Requester requester;
    CredentialId session;
    std::uint64_t owner_id = 0;
    TimePoint commit_time;
  };

  void answer_request(TimePoint now, const Request& request);

  const ServiceContext& context_;
  std::multimap<TimePoint, Request> deferred_requests_;
};

}  // namespace cedarline::directory
