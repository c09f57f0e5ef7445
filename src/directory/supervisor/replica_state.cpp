#include "directory/supervisor/replica_state.hpp"

#include "runtime/clock.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {

ReplicaState::ReplicaState(const SupervisorOptions& initial_options)
    : options(initial_options),
      data_directory(options.data_directory),
      host(options.replica_index, options.runtime_directory, rpc::TlsFiles(options.key_directory),
           options.thread_count) {
  target_replica_count = options.peer_addresses.size();
  for (std::uint32_t index = 0; index < options.peer_addresses.size(); ++index) {
    if (index != options.replica_index) {
      peers_[index] =
          std::make_unique<PeerMonitor>(index, options.peer_addresses[index], host.get_tls_files());
    }
  }
}

TimePoint ReplicaState::read_clock() const { return runtime::read_boot_clock(); }

bool ReplicaState::sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  return runtime::sleep_unless_stopped(stop_token, duration);
}

recovery::ClusterView ReplicaState::get_peer_view() const {
  recovery::ClusterView view{.own_index = options.replica_index};
  view.statuses.resize(options.peer_addresses.size());
  for (const auto& [index, peer] : peers_) {
    view.statuses[index] = peer->get_status();
  }
  return view;
}

void ReplicaState::set_polling_urgent(bool is_urgent) {
  for (const auto& [index, peer] : peers_) {
    peer->set_urgent(is_urgent);
  }
}

void ReplicaState::append_entry(ByteView entry) const {
  if (const auto member = voting_member.load()) {
    member->client->append_entry(entry);
  }
}

}  // namespace cedarline::directory
