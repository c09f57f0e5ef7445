#include <atomic>
#include <future>

#include "client/account_file.hpp"
#include "console/consoles.hpp"

namespace cedarline::console {
namespace {

constexpr Duration session_check_interval = 1s;

/// Handlers run in order.
void wait_for_earlier_handlers(Client& client) {
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  client.submit_command({.kind = CommandKind::get_status},
                        [completion](const Reply&) { completion->set_value(); });
  future.wait();
}

}  // namespace

bool run_unattended_peer(ClientOptions options, const std::filesystem::path& account_file,
                         const runtime::TerminationSignal& signal) {
  const client::Account account = client::load_account_file(account_file);
  std::atomic<bool> is_superseded = false;
  options.on_event = [&, print_event = std::move(options.on_event)](const Event& event) {
    if (client::is_takeover(event) && event.user == account.user) {
      is_superseded = true;
    }
    print_event(event);
  };
  Client client(std::move(options));
  // Two machines with one account would otherwise displace each other without end.
  const auto sleep_unless_superseded = [&](Duration delay) {
    if (signal.wait_for(delay)) {
      return false;
    }
    wait_for_earlier_handlers(client);
    return !is_superseded;
  };
  for (Duration delay{}; sleep_unless_superseded(delay); delay = session_check_interval) {
    client::establish_session(client, account, sleep_unless_superseded);
  }
  return !is_superseded;
}

}  // namespace cedarline::console
