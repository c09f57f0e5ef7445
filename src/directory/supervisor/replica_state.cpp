#include "directory/supervisor/replica_state.hpp"

#include <fstream>

#include <fmt/core.h>

#include "directory/disk/pending_read.hpp"
#include "directory/supervisor/event_log.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

/// In the runtime directory, which no rollback of data_dir changes. Without the file, every address
/// counts as used, which only makes a formation wait for more replicas.
constexpr const char* used_address_file_name = "used-address-count";
constexpr const char* rtt_file_name = "round-trips";
constexpr Duration stored_rtt_change_min = 20ms;

}  // namespace

std::uint32_t read_used_address_count(const std::filesystem::path& runtime_directory) {
  recovery::ReplicaStatus stored;
  return read_record_file(runtime_directory / used_address_file_name, stored)
             ? stored.used_address_count()
             : 0;
}

ReplicaState::ReplicaState(const SupervisorOptions& initial_options)
    : options(initial_options),
      data_directory(options.data_directory),
      host(options.replica_index, options.runtime_directory, rpc::TlsFiles(options.key_directory),
           options.thread_count),
      disk_probe(data_directory, options.runtime_directory) {
  used_address_count = read_used_address_count(options.runtime_directory);
  network_id = options.network_id;
  std::ifstream rtt_file(options.runtime_directory / rtt_file_name);
  for (std::uint32_t index = 0, rtt_ms = 0;
       rtt_file >> index >> rtt_ms && index < stored_rtts_.size();) {
    stored_rtts_[index] = std::min<Duration>(rtt_ms * 1ms, PeerMonitor::poll_timeout);
  }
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

void ReplicaState::store_used_address_count(std::uint32_t count) {
  const std::scoped_lock lock(used_address_mutex_);
  const std::filesystem::path path = options.runtime_directory / used_address_file_name;
  if (count == 0) {
    std::filesystem::remove(path);
    runtime::sync_directory(options.runtime_directory);
  } else {
    recovery::ReplicaStatus stored;
    stored.set_used_address_count(count);
    write_record_file(path, stored);
  }
  used_address_count = count;
}

void ReplicaState::store_round_trips() {
  bool has_changed = false;
  std::string text;
  for (const auto& [index, peer] : peers_) {
    if (const Duration rtt = peer->get_rtt();
        rtt > 0s && std::chrono::abs(rtt - stored_rtts_[index].load()) >= stored_rtt_change_min) {
      stored_rtts_[index] = rtt;
      has_changed = true;
    }
    text += fmt::format("{} {}\n", index, stored_rtts_[index].load() / 1ms);
  }
  if (has_changed) {
    std::ofstream(options.runtime_directory / rtt_file_name) << text;
  }
}

TimePoint ReplicaState::read_clock() const { return runtime::read_boot_clock(); }

bool ReplicaState::sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  return runtime::sleep_unless_stopped(stop_token, duration);
}

Duration ReplicaState::get_disk_wait_duration() const {
  return std::max(
      {disk_probe.get_wait_duration(), get_read_wait_duration(), get_log_wait_duration()});
}

recovery::ClusterView ReplicaState::get_peer_view() const {
  recovery::ClusterView view{.own_index = options.replica_index};
  view.statuses.resize(address_count_);
  for (const auto& [index, peer] : peers_) {
    if (index < view.statuses.size()) {
      view.statuses[index] = peer->get_status();
      const Duration rtt = peer->get_rtt();
      view.rtts[index] = rtt > 0s ? rtt : stored_rtts_[index].load();
      view.recent_rtts[index] = peer->get_recent_rtt();
      view.rtt_max = std::max(view.rtt_max, view.rtts[index]);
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
