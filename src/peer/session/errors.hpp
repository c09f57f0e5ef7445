#pragma once

#include <string_view>

#include "base/constants.hpp"
#include "base/result.hpp"
#include "base/retry_after.hpp"

namespace cedarline::peer {

/// Returns the error with the standard message for a directory request that failed with `code`.
tl::unexpected<Error> make_directory_error(ErrorCode code, Duration retry_after = {});

tl::unexpected<Error> make_hashing_timeout_error();
/// For a command that has waited for `cause` until its deadline.
tl::unexpected<Error> make_wait_timeout_error(std::string_view cause);

inline constexpr std::size_t waiting_commands_max = contacts_max + blocked_users_max;
tl::unexpected<Error> make_queue_full_error();

/// `parameter` names `value` in the error message.
Result<> check_size_limit(std::string_view parameter, std::string_view value, std::size_t limit);
Result<> check_password(std::string_view parameter, std::string_view password);
/// The white space around `token` does not count.
Result<> check_token(const std::string& token);
/// A sign-in has a password or a token.
Result<> check_credential(const Command& sign_in);

/// Returns whether the directory says that a device may not resume.
inline bool is_ownership_error(ErrorCode code) {
  return code == ErrorCode::superseded || code == ErrorCode::not_signed_in;
}

}  // namespace cedarline::peer
