#include "peer/session/errors.hpp"

#include <fmt/core.h>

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
      return "the directory uses a newer wire version; upgrade this program";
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

}  // namespace cedarline::peer
