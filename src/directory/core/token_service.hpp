#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Serves the requests that prove an account with a token: a sign-in's first step, a sign-up and a
/// password reset. A token may exceed a datagram, so the client sends it part by part, and each
/// reply says how much of it this front end holds.
class TokenService {
 public:
  explicit TokenService(const ServiceContext& context) : context_(context) {}

  /// Returns false if the request is malformed.
  bool handle_request(TimePoint now, const Requester& requester, std::uint64_t device_id,
                      const proto::PasswordRequest& request);

 private:
  /// Returns the start of the token that has arrived from the device.
  std::string add_part(std::uint64_t device_id, const proto::TokenRequest& request);
  /// Also sets the identity_key_serial of `use`.
  Result<proto::TokenIdentity> verify_identity(const std::string& token,
                                               proto::TokenUse& use) const;
  void answer_use(TimePoint now, const Requester& requester, const proto::TokenUse& use,
                  const std::optional<Error>& verification_error) const;
  void send_result(TimePoint now, const Requester& requester, std::uint64_t device_id,
                   proto::Response response) const;

  ServiceContext context_;
  /// By device id. An entry outlasts its last part, which the client may repeat.
  absl::flat_hash_map<std::uint64_t, std::string> uploads_;
  /// The keys of `uploads_`, oldest first.
  std::deque<std::uint64_t> upload_order_;
};

}  // namespace cedarline::directory
