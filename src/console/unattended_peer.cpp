#include <atomic>
#include <future>

#include "client/account_file.hpp"
#include "client/session_marker.hpp"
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
  const auto print_event = std::move(options.on_event);
  std::atomic<bool> is_superseded = false;
  const auto print_refusal = [&](const Error& error) {
    if (error.code == ErrorCode::superseded) {
      is_superseded = true;
    }
    print_event({.kind = EventKind::sign_in_refused,
                 .time = runtime::read_boot_clock().time_since_epoch(),
                 .user = account.user,
                 .error = error});
  };
  const client::SessionMarker marker(options.state_directory, account.user);
  options.on_event = [&, print_warning = options.on_warning](const Event& event) {
    try {
      marker.handle_event(event);
    } catch (const std::system_error& error) {
      print_warning(error.what());
    }
    if (client::is_takeover(event) && event.user == account.user) {
      is_superseded = true;
    }
    print_event(event);
  };
  {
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
      client::establish_session(client, account, sleep_unless_superseded, print_refusal, &marker);
    }
  }
  // Nobody acts on the exit status of a peer that they have stopped, so its next start reports the
  // takeover.
  if (is_superseded && !signal.wait_for({})) {
    marker.acknowledge_takeover();
    return false;
  }
  return true;
}

}  // namespace cedarline::console
