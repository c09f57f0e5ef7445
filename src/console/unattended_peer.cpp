#include <atomic>

#include "client/account_file.hpp"
#include "console/consoles.hpp"

namespace cedarline::console {
namespace {

constexpr Duration session_check_interval = 1s;

}  // namespace

bool run_unattended_peer(ClientOptions options, const std::filesystem::path& account_file,
                         const runtime::TerminationSignal& signal) {
  const client::Account account = client::load_account_file(account_file);
  // Handlers run in order, so is_superseded is up to date once is_signed_out is set.
  std::atomic<bool> is_superseded = false;
  std::atomic<bool> is_signed_out = false;
  std::atomic<bool> is_checking = false;
  options.on_event = [&, print_event = std::move(options.on_event)](const Event& event) {
    if (event.kind == EventKind::superseded || event.kind == EventKind::signed_in) {
      is_superseded = event.kind == EventKind::superseded;
    }
    print_event(event);
  };
  Client client(std::move(options));
  const auto sleep_for = [&](Duration delay) { return !signal.wait_for(delay); };
  client::establish_session(client, account, sleep_for);
  while (sleep_for(session_check_interval)) {
    if (is_checking) {
      continue;
    }
    if (is_signed_out) {
      // Two machines with one account would otherwise displace each other without end.
      if (is_superseded) {
        return false;
      }
      client::establish_session(client, account, sleep_for);
    }
    is_checking = true;
    client.submit_command({.kind = CommandKind::get_status}, [&](const Reply& reply) {
      is_signed_out = !reply.error && reply.status.user.empty();
      is_checking = false;
    });
  }
  return true;
}

}  // namespace cedarline::console
