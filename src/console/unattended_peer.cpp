#include "client/account_file.hpp"
#include "console/consoles.hpp"

namespace cedarline::console {

void run_unattended_peer(ClientOptions options, const std::filesystem::path& account_file,
                         const runtime::TerminationSignal& signal) {
  const client::Account account = client::load_account_file(account_file);
  Client client(std::move(options));
  client::establish_session(client, account,
                            [&](Duration delay) { return !signal.wait_for(delay); });
  while (!signal.wait_for(1h)) {
  }
}

}  // namespace cedarline::console
