#include "client/account_file.hpp"

#include <fmt/format.h>

#include "base/constants.hpp"
#include "base/retry_after.hpp"
#include "client/runner.hpp"
#include "config/toml_reader.hpp"
#include "config/values.hpp"
#include "crypto/secure_random.hpp"
#include "crypto/user_name.hpp"
#include "protocol/directory/command_age.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"

namespace cedarline::client {
namespace {

constexpr Duration status_poll_interval = 20ms;
constexpr Duration retry_delay_min = 200ms;

std::optional<Error> create_and_sign_in(Client& client, const Account& account,
                                        const AutomaticSignIn& sign_in,
                                        const std::function<void(const Error&)>& report_refusal) {
  std::optional<Error> error = sign_in.try_create_account(client, account);
  if (!error || error->code == ErrorCode::account_exists) {
    return sign_in.try_sign_in(client, account);
  }
  if (report_refusal) {
    report_refusal(add_missing_retry_after(CommandKind::sign_in, *error));
  }
  return error;
}

}  // namespace

bool is_final_refusal(ErrorCode code, Duration attempt_duration) {
  // A storage_failure at the deadline is of a slow write, which a retry finds finished.
  return code == ErrorCode::wrong_password || code == ErrorCode::unknown_user ||
         code == ErrorCode::account_suspended || code == ErrorCode::token_required ||
         code == ErrorCode::invalid_argument || code == ErrorCode::limit_exceeded ||
         (code == ErrorCode::storage_failure && attempt_duration < command_timeout);
}

bool is_takeover(const Event& event) {
  return event.kind == EventKind::superseded ||
         (event.kind == EventKind::sign_in_refused &&
          (event.error.code == ErrorCode::superseded ||
           event.error.code == ErrorCode::login_order_unknown));
}

void check_password_file_mode(const std::filesystem::path& path) {
  using std::filesystem::perms;
  if ((std::filesystem::status(path).permissions() & perms::others_read) != perms::none) {
    throw InputError(path.string() +
                     " holds a password but is readable by everyone; set mode 0600");
  }
}

Account load_account_file(const std::filesystem::path& path) {
  const auto document = config::Document::load_file(path, config::Document::Contents::secrets);
  check_password_file_mode(path);
  const config::Value user = document.get_root().get_value("user");
  const Result<std::string> user_name = crypto::normalize_user_name(user.to_text());
  if (!user_name) {
    user.throw_error(user_name.error().message);
  }
  Account account{*user_name, document.get_root().get_value("password").to_verbatim_text()};
  document.reject_unknown_keys();
  return account;
}

void generate_account_file(const std::filesystem::path& path, std::string_view user_prefix) {
  if (!std::filesystem::exists(path)) {
    crypto::SecureRandom random;
    runtime::write_file_atomically(path,
                                   fmt::format("user = \"{}.{}\"\npassword = \"{}\"\n", user_prefix,
                                               config::format_hex(random.draw_bytes<4>()),
                                               config::format_hex(random.draw_bytes<16>())));
  }
}

void AutomaticSignIn::backdate_commands(Client& client) const {
  client.runner_->backdate_sign_ins(marker_ != nullptr && marker_->is_set()
                                        ? command_time_ - directory::yielding_age_offset
                                        : command_time_);
}

std::optional<Error> AutomaticSignIn::try_create_account(Client& client,
                                                         const Account& account) const {
  backdate_commands(client);
  return client.create_account(account.user, account.password).error;
}

std::optional<Error> AutomaticSignIn::try_sign_in(Client& client, const Account& account) const {
  backdate_commands(client);
  return client.sign_in(account.user, account.password).error;
}

void establish_session(Client& client, const Account& account,
                       const std::function<bool(Duration)>& sleep_for,
                       const std::function<void(const Error&)>& report_refusal,
                       const SessionMarker* marker) {
  const AutomaticSignIn sign_in(marker);
  Duration delay{};
  while (sleep_for(delay)) {
    const TimePoint start_time = runtime::read_boot_clock();
    if (const Status status = client.get_status().status; status.user == account.user) {
      if (status.is_signed_in) {
        return;
      }
      // The client is resuming or retrying by itself.
      delay = status_poll_interval;
      continue;
    }
    // The caller may stop because of what has just ended the session.
    const std::optional<Error> error =
        sleep_for({}) ? create_and_sign_in(client, account, sign_in, report_refusal) : std::nullopt;
    if (!error) {
      return;
    }
    if (is_final_refusal(error->code, runtime::read_boot_clock() - start_time)) {
      throw InputError(fmt::format("cannot sign in as {}: {}", account.user, error->message));
    }
    delay = std::max<Duration>(error->retry_after, retry_delay_min);
  }
}

}  // namespace cedarline::client
