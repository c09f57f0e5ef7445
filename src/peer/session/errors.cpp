#include "peer/session/errors.hpp"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "protocol/directory/token.hpp"

namespace cedarline::peer {
namespace {

std::string_view describe_error(ErrorCode code) {
  switch (code) {
    case ErrorCode::not_signed_in:
      return "this device is not signed in";
    case ErrorCode::account_exists:
      return "an account with this user name exists";
    case ErrorCode::unknown_user:
      return "no account has this user name";
    case ErrorCode::wrong_password:
      return "the password is wrong";
    case ErrorCode::superseded:
      return "a newer sign-in owns the session";
    case ErrorCode::overloaded:
      return "the directory is overloaded";
    case ErrorCode::rate_limited:
      return "the directory's rate limit for this request is exceeded";
    case ErrorCode::unavailable:
      return "the directory did not answer before the deadline";
    case ErrorCode::outcome_unknown:
      return "the write was not acknowledged; it may or may not have been applied";
    case ErrorCode::blocked:
      return "the caller is blocked";
    case ErrorCode::cancelled:
      return "a later sign_in or sign_out cancelled the sign-in";
    case ErrorCode::storage_failure:
      return "the session record could not be written to the state directory";
    case ErrorCode::upgrade_required:
      return "the directory requires a newer wire version or application version; upgrade this "
             "program";
    case ErrorCode::account_suspended:
      return "the operator has suspended this account";
    case ErrorCode::invalid_token:
      return "the token is no longer valid";
    case ErrorCode::token_required:
      return "this network creates an account only with a token of its identity service";
    case ErrorCode::stale_state:
      return "the state directory is a snapshot or a copy, and a later version of it has resumed; "
             "sign in with the password";
    case ErrorCode::login_order_unknown:
      return "the directory cannot tell whether another device has signed in since this command; "
             "repeat sign_in to replace its session";
    default:
      return to_string(code);
  }
}

}  // namespace

tl::unexpected<Error> make_directory_error(ErrorCode code, Duration retry_after) {
  if (code == ErrorCode::unavailable && retry_after == Duration{}) {
    retry_after = default_retry_after;
  }
  return make_error(code, std::string(describe_error(code)), retry_after);
}

tl::unexpected<Error> make_hashing_timeout_error() {
  return make_error(ErrorCode::unavailable, "password hashing did not finish before the deadline",
                    default_retry_after);
}

tl::unexpected<Error> make_wait_timeout_error(std::string_view cause) {
  return make_error(
      ErrorCode::unavailable,
      fmt::format("the command was not sent: it waited for {} until its deadline", cause),
      default_retry_after);
}

tl::unexpected<Error> make_queue_full_error() {
  return make_error(ErrorCode::limit_exceeded,
                    fmt::format("{} commands are waiting for the directory, which is the limit",
                                waiting_commands_max));
}

Result<> check_size_limit(std::string_view parameter, std::string_view value, std::size_t limit) {
  if (value.size() > limit) {
    return make_error(ErrorCode::limit_exceeded, fmt::format("{} has {} bytes; the limit is {}",
                                                             parameter, value.size(), limit));
  }
  return {};
}

Result<> check_password(std::string_view parameter, std::string_view password) {
  if (password.empty()) {
    return make_error(ErrorCode::invalid_argument, fmt::format("{} is empty", parameter));
  }
  return check_size_limit(parameter, password, password_size_max);
}

Result<> check_token(const std::string& token) {
  const std::string trimmed(absl::StripAsciiWhitespace(token));
  if (trimmed.empty()) {
    return make_error(ErrorCode::invalid_argument, "token is empty");
  }
  return check_size_limit("token", trimmed, directory::token_size_max);
}

Result<> check_credential(const Command& sign_in) {
  if (sign_in.token.empty()) {
    return check_password("password", sign_in.password);
  }
  return sign_in.password.empty() ? check_token(sign_in.token)
                                  : make_error(ErrorCode::invalid_argument,
                                               "sign_in takes a password or a token, not both");
}

}  // namespace cedarline::peer
