#pragma once

#include <memory>
#include <queue>

#include <absl/container/flat_hash_map.h>

#include "harness/load/load_options.hpp"
#include "harness/load/load_sockets.hpp"
#include "peer/session/device_store.hpp"

namespace cedarline::harness {

/// Runs resumes in peer::SignIn and peer::DirectoryClient, each as a process that has just started.
/// Unlike such processes, the clients share sockets and TCP connections, and know no supernode.
class ClientPool {
 public:
  /// The argument is null after a final refusal.
  using Callback = std::function<void(const directory::SignInGrant*)>;

  ClientPool(const LoadOptions& options, runtime::EventLoop& loop, Random& random);
  ~ClientPool();

  /// Requires LoadOptions::uses_real_clients.
  void start_resume(const peer::DeviceRecord& record, const directory::SessionPublicKeys& keys,
                    Callback callback);
  void handle_timeouts(TimePoint now);

 private:
  class Client;
  using Timeout = std::pair<TimePoint, std::uint32_t>;

  void handle_datagram(TimePoint now, ByteView datagram);
  /// After each input of the client.
  void update_client(Client& client);

  const overlay::PeerConfig config_;
  Random& random_;
  std::optional<LoadSockets> sockets_;
  std::uint32_t started_count_ = 0;
  absl::flat_hash_map<std::uint64_t, Client*> clients_by_nonce_;
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<Client>> clients_;
  /// With outdated entries.
  std::priority_queue<Timeout, std::vector<Timeout>, std::greater<>> timeouts_;
};

}  // namespace cedarline::harness
