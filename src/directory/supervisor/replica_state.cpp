#include "directory/supervisor/replica_state.hpp"

#include "runtime/clock.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {

ReplicaState::ReplicaState(const SupervisorOptions& initial_options)
    : options(initial_options),
      data_directory(options.data_directory),
      host(options.replica_index, options.runtime_directory, rpc::TlsFiles(options.key_directory),
           options.thread_count) {
  network_id = options.network_id;
  const auto make_request = [this] { return make_status_request(options.replica_index); };
  for (std::uint32_t index = 0; index < peer_address_count_max; ++index) {
    if (index != options.replica_index) {
      peers_[index] = std::make_unique<PeerMonitor>(index, host.get_tls_files(), make_request);
    }
  }
  set_peer_addresses(options.peer_addresses);
}

void ReplicaState::set_peer_addresses(const std::vector<Address>& addresses) {
  for (const auto& [index, peer] : peers_) {
    peer->set_address(index < addresses.size() ? addresses[index] : Address());
  }
  if (address_count_.exchange(addresses.size()) != addresses.size()) {
    target_replica_count = addresses.size();
  }
}

TimePoint ReplicaState::read_clock() const { return runtime::read_boot_clock(); }

bool ReplicaState::sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  return runtime::sleep_unless_stopped(stop_token, duration);
}

recovery::ClusterView ReplicaState::get_peer_view() const {
  recovery::ClusterView view{.own_index = options.replica_index};
  view.statuses.resize(address_count_);
  for (const auto& [index, peer] : peers_) {
    if (index < view.statuses.size()) {
      view.statuses[index] = peer->get_status();
      view.rtt_max = std::max(view.rtt_max, peer->get_rtt());
    }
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
