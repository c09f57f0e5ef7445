// The account of a peer that runs without a user, such as an operator's supernode.
#pragma once

#include "base/time.hpp"
#include "cedarline/client.hpp"
#include "client/session_marker.hpp"
#include "runtime/clock.hpp"

namespace cedarline::client {

struct Account {
  std::string user;  ///< Normalized.
  std::string password;
};

/// Whether a sign-in that has failed after `attempt_duration` would fail again.
bool is_final_refusal(ErrorCode code, Duration attempt_duration);
/// Whether another login, which may be newer, or the operator has ended or refused the session.
bool is_takeover(const Event& event);

/// Throws InputError if users other than the file's owner and group can read it.
void check_password_file_mode(const std::filesystem::path& path);
/// Throws InputError, also as check_password_file_mode does.
Account load_account_file(const std::filesystem::path& path);

/// Unless `path` exists, writes an account with a random password and a name that starts with
/// `user_prefix`.
void generate_account_file(const std::filesystem::path& path, std::string_view user_prefix);

/// The one login that a program gives by itself when it lacks a session. Each attempt counts as
/// given when this was constructed, so none displaces a login that the user has made since.
class AutomaticSignIn {
 public:
  /// While `marker` is set, the login displaces only one of its own state directory.
  explicit AutomaticSignIn(const SessionMarker* marker) : marker_(marker) {}

  /// Fails with `superseded` if the account has been deleted since.
  std::optional<Error> try_create_account(Client& client, const Account& account) const;
  std::optional<Error> try_sign_in(Client& client, const Account& account) const;

 private:
  void backdate_commands(Client& client) const;

  const SessionMarker* marker_;
  TimePoint command_time_ = runtime::read_boot_clock();
};

/// Blocks until `client` is signed in as `account`, which it creates if necessary. `sleep_for`
/// waits between attempts, and returns false to cancel. `report_refusal` takes the refusals of the
/// creation, which raise no event. Throws InputError after a final refusal.
void establish_session(Client& client, const Account& account,
                       const std::function<bool(Duration)>& sleep_for,
                       const std::function<void(const Error&)>& report_refusal = {},
                       const SessionMarker* marker = nullptr);

}  // namespace cedarline::client
