// The account of a peer that runs without a user, such as an operator's supernode.
#pragma once

#include "base/time.hpp"
#include "cedarline/client.hpp"

namespace cedarline::client {

struct Account {
  std::string user;  ///< Normalized.
  std::string password;
};

/// Whether a sign-in that has failed after `attempt_duration` would fail again.
bool is_final_refusal(ErrorCode code, Duration attempt_duration);
/// Whether another login or the operator has ended the session.
bool is_takeover(const Event& event);

/// Throws InputError if users other than the file's owner and group can read it.
void check_password_file_mode(const std::filesystem::path& path);
/// Throws InputError, also as check_password_file_mode does.
Account load_account_file(const std::filesystem::path& path);

/// Unless `path` exists, writes an account with a random password and a name that starts with
/// `user_prefix`.
void generate_account_file(const std::filesystem::path& path, std::string_view user_prefix);

/// Blocks until `client` is signed in as `account`, which it creates if necessary. `sleep_for`
/// waits between attempts, and returns false to cancel. Throws InputError after a final refusal.
void establish_session(Client& client, const Account& account,
                       const std::function<bool(Duration)>& sleep_for);

}  // namespace cedarline::client
