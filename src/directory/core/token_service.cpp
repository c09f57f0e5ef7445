#include "directory/core/token_service.hpp"

#include "base/epoch.hpp"
#include "crypto/user_name.hpp"
#include "directory/core/revocation.hpp"
#include "protocol/directory/token.hpp"

namespace cedarline::directory {
namespace {

/// Several seconds of a front end's verifications. A client whose entry is dropped starts again.
constexpr std::size_t upload_count_max = 8192;

proto::Response make_refusal(const Error& error) {
  proto::Response response;
  response.mutable_token()->set_error_code(to_underlying(error.code));
  response.mutable_token()->set_error_message(error.message);
  return response;
}

}  // namespace

bool TokenService::handle_request(TimePoint now, const Requester& requester,
                                  std::uint64_t device_id, const proto::PasswordRequest& request) {
  const proto::TokenRequest& part = request.use_token();
  const auto proof = wire::parse_fixed_field<PasswordProof>(part.proof());
  if (!proof || !proto::TokenPurpose_IsValid(part.purpose()) || part.size() > token_size_max ||
      part.offset() + part.data().size() > part.size()) {
    return false;
  }
  const std::string token = add_part(device_id, part);
  if (token.size() != part.size()) {
    proto::Response response;
    response.mutable_token()->set_next_offset(token.size() < part.size() ? token.size() : 0);
    send_result(now, requester, device_id, std::move(response));
    return true;
  }
  proto::Command command;
  command.set_user(to_underlying(crypto::derive_user_id(request.user_name())));
  if (part.purpose() == proto::RESET_PASSWORD) {
    // Without a date, because the sign_in that follows a reset may have been given together with
    // it.
    command.mutable_login_revocation();
  }
  proto::TokenUse& use = *command.mutable_use_token();
  use.set_user_name(request.user_name());
  use.set_purpose(part.purpose());
  use.set_device_id(device_id);
  use.set_unix_time(context_.host.read_unix_time());
  use.set_password_salt(request.password_salt());
  *use.mutable_token_hash() = as_string_view(hash_token(context_.suite, token));
  *use.mutable_verifier() = as_string_view(derive_password_verifier(context_.suite, *proof));
  if (is_identity_token(token)) {
    Result<proto::TokenIdentity> identity = verify_identity(token, use);
    if (!identity) {
      // An earlier copy may have been applied before the token expired.
      context_.propose_read(now, PendingAnswer([=, this](TimePoint now) {
                              answer_use(now, requester, use, identity.error());
                            }));
      return true;
    }
    *use.mutable_identity() = std::move(*identity);
  }
  ++context_.statistics.write_count;
  context_.propose_command(now, command, PendingAnswer([=, this](TimePoint now) {
                             answer_use(now, requester, use, std::nullopt);
                           }));
  return true;
}

std::string TokenService::add_part(std::uint64_t device_id, const proto::TokenRequest& request) {
  if (request.data().size() == request.size()) {
    return request.data();
  }
  if (!uploads_.contains(device_id)) {
    if (upload_order_.size() == upload_count_max) {
      uploads_.erase(upload_order_.front());
      upload_order_.pop_front();
    }
    upload_order_.push_back(device_id);
  }
  std::string& token = uploads_[device_id];
  if (request.offset() <= token.size()) {
    token.resize(request.offset());
    token += request.data();
  }
  return token;
}

Result<proto::TokenIdentity> TokenService::verify_identity(const std::string& token,
                                                           proto::TokenUse& use) const {
  const IdentityKeys keys = [&] {
    const auto lock = context_.state.lock_for_reading();
    use.set_identity_key_serial(context_.state.get_settings().get_values().identity_key_serial());
    return context_.state.get_settings().get_values().identity_keys();
  }();
  if (keys.empty() || !context_.host.verify_identity_token) {
    return make_error(ErrorCode::invalid_token, "this network has no identity key");
  }
  return context_.host.verify_identity_token(token, keys, use.unix_time())
      .and_then([&](const IdentityClaims& claims) -> Result<proto::TokenIdentity> {
        if (claims.user_name != use.user_name()) {
          return make_error(ErrorCode::invalid_token, "the token is that of another user");
        }
        proto::TokenIdentity identity;
        identity.set_issue_time(claims.issue_time);
        identity.set_expiry_time(claims.expiry_time);
        return identity;
      });
}

void TokenService::answer_use(TimePoint now, const Requester& requester, const proto::TokenUse& use,
                              const std::optional<Error>& verification_error) const {
  const UserId user = crypto::derive_user_id(use.user_name());
  const auto lock = context_.state.lock_for_reading();
  const auto record = context_.state.get_accounts().find_record(user);
  if (const proto::UsedToken* used = record ? find_applied_use(*record, use) : nullptr) {
    // Until then the replaced session may ring. The client retransmits.
    if (used->login_epoch() == 0 || is_revocation_complete(now, context_, user)) {
      proto::Response response;
      response.set_epoch(to_underlying(make_epoch(used->login_epoch(), 0)));
      send_result(now, requester, use.device_id(), std::move(response));
    }
  } else if ((use.has_identity() || verification_error) &&
             use.identity_key_serial() !=
                 context_.state.get_settings().get_values().identity_key_serial()) {
    // The keys have changed since the verification. The client retransmits.
  } else if (verification_error) {
    send_result(now, requester, use.device_id(), make_refusal(*verification_error));
  } else if (const Result<> check =
                 check_token_use(record, use, context_.state.get_history_start());
             !check) {
    send_result(now, requester, use.device_id(), make_refusal(check.error()));
  }
}

void TokenService::send_result(TimePoint now, const Requester& requester, std::uint64_t device_id,
                               proto::Response response) const {
  const AdmissionToken token = context_.admission.issue_continuation_token(now, device_id);
  response.mutable_token()->set_admission_token(&token, sizeof(token));
  context_.sender.send_response(requester, response);
}

}  // namespace cedarline::directory
