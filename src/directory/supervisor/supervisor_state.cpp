#include "directory/supervisor/supervisor_state.hpp"

#include <bit>

#include "base/result.hpp"
#include "directory/recovery/configuration.hpp"
#include "directory/recovery/history.hpp"
#include "directory/rpc/channel.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration failure_backoff_min = 50ms;
constexpr Duration failure_backoff_max = 1s;
/// Longer than a call to etcd that times out, or a slow write of the configuration.
constexpr Duration leader_claim_lifetime = 5s;
constexpr Duration disk_wait_duration_max = 10s;
/// Longer than the calls to etcd of one membership change.
constexpr Duration member_check_interval_max = 30s;
/// Longer than a status request that times out, and a new connection.
constexpr Duration status_request_lifetime = 5s;

/// Of several relays it prefers one that will vote, since only such a one passes on the seed.
void add_relayed_statuses(recovery::ClusterView& view) {
  const std::vector<std::uint32_t> relays = recovery::list_indexes(view.get_reachable_replicas());
  for (const std::uint32_t relay_index : relays) {
    for (const auto& [index, status] : view.statuses[relay_index]->relayed_statuses()) {
      if (index < view.get_replica_count() && !view.statuses[index]) {
        view.statuses[index] = status;
        view.relay_indexes[index] = relay_index;
      }
    }
  }
  for (auto& [index, chosen_index] : view.relay_indexes) {
    const recovery::ReplicaSet voters(recovery::find_newest_configuration(view).initial_voters());
    const auto voter = std::ranges::find_if(relays, [&, index = index](std::uint32_t relay_index) {
      const recovery::ReplicaStatus& relay = *view.statuses[relay_index];
      return voters[relay_index] && !relay.member().offer().is_disk_full() &&
             relay.relayed_statuses().contains(index);
    });
    if (voter != relays.end()) {
      chosen_index = *voter;
      view.statuses[index] = view.statuses[*voter]->relayed_statuses().at(index);
    }
  }
  for (const std::uint32_t relay_index : relays) {
    view.statuses[relay_index]->clear_relayed_statuses();
  }
}

}  // namespace

recovery::ReplicaStatus SupervisorState::get_own_status() const {
  recovery::ReplicaStatus status;
  *status.mutable_member() = member_status.load();
  if (read_clock() > member_check_time.load() + leader_claim_lifetime) {
    status.mutable_member()->clear_has_leader();
    status.mutable_member()->clear_is_leader();
  }
  *status.mutable_store() = store_status.load();
  // Without a store too: this may be the only voter with the newest keys.
  if (!status.store().has_keys()) {
    *status.mutable_store()->mutable_keys() = loaded_key_status.load();
  }
  status.set_signed_history(signed_history.load());
  status.set_is_fenced(is_fenced);
  status.set_silent_raft_links(silent_raft_links);
  status.set_sync_duration_ms(get_sync_duration() / 1ms);
  status.set_state_machine_version(state_machine_version);
  status.set_target_replica_count(target_replica_count);
  status.set_used_address_count(used_address_count);
  const std::vector<std::string> addresses = peer_address_texts.load();
  status.mutable_peer_addresses()->Add(addresses.begin(), addresses.end());
  return status;
}

recovery::ClusterView SupervisorState::get_view() const {
  recovery::ClusterView view = get_peer_view();
  view.statuses[view.own_index] = get_own_status();
  add_relayed_statuses(view);
  for (const std::uint32_t index : recovery::list_indexes(view.get_reachable_replicas())) {
    if (view.statuses[index]->state_machine_version() != state_machine_version) {
      view.statuses[index].reset();
      view.incompatible_replicas.set(index);
    }
  }
  view.network_id = network_id;
  view.is_polled = read_clock() < request_expiry_time_.load();
  view.unlisted_statuses = unlisted_statuses_.load();
  std::erase_if(view.unlisted_statuses,
                [&](const auto& entry) { return entry.first < view.get_replica_count(); });
  return view;
}

rpc::StatusRequest SupervisorState::make_status_request(std::uint32_t own_index) const {
  rpc::StatusRequest request;
  request.set_replica_index(own_index);
  *request.mutable_status() = get_own_status();
  request.mutable_status()->mutable_member()->clear_offer();
  return request;
}

recovery::ReplicaStatus SupervisorState::answer_status_request(const rpc::StatusRequest& request) {
  rpc::require_condition(!is_blocked(), "the replica is blocked: its disk does not respond");
  request_expiry_time_ = read_clock() + status_request_lifetime;
  const std::uint32_t index = request.replica_index();
  const bool is_unlisted = request.status().member().has_generation() &&
                           index < recovery::ReplicaSet().size() &&
                           index >= get_peer_view().get_replica_count();
  if (is_unlisted) {
    unlisted_statuses_.modify([&](auto& statuses) { statuses[index] = request.status(); });
    const recovery::ClusterView view = get_view();
    if (recovery::list_active_voters(view).empty() && recovery::find_unlisted_member(view)) {
      throw rpc::RpcError({grpc::FAILED_PRECONDITION, recovery::describe_unlisted_member(index)});
    }
  }
  recovery::ReplicaStatus status = get_own_status();
  if (status.member().is_relaying() && request.has_status()) {
    // Only what this replica has heard itself, or a status could circulate after its sender's end.
    recovery::ClusterView view = get_peer_view();
    for (const std::uint32_t other_index : recovery::list_indexes(view.get_reachable_replicas())) {
      if (other_index != index && other_index != view.own_index) {
        view.statuses[other_index]->clear_relayed_statuses();
        (*status.mutable_relayed_statuses())[other_index] = std::move(*view.statuses[other_index]);
      }
    }
  }
  return status;
}

void SupervisorState::report_log_damage(std::string_view cause) {
  log_failure("log_damaged", cause);
  ++integrity_counters.log_damage_count;
}

void SupervisorState::update_used_address_count(const recovery::Configuration& configuration) {
  const recovery::ReplicaSet participants(configuration.participants());
  const std::uint32_t replica_count = configuration.replica_count();
  const std::uint32_t used_count =
      std::max<std::uint32_t>(replica_count, std::bit_width(configuration.participants()));
  if (used_address_count != 0 && (participants >> used_address_count).any()) {
    store_used_address_count(0);
  } else if (used_address_count != used_count && target_replica_count == replica_count &&
             used_count < get_peer_view().get_replica_count()) {
    store_used_address_count(used_count);  // A removal has dropped the others.
  }
}

bool SupervisorState::is_blocked() const {
  return get_disk_wait_duration() > disk_wait_duration_max ||
         (voting_member.load() &&
          read_clock() > member_check_time.load() + member_check_interval_max);
}

void SupervisorState::repeat_task(const char* failure_event,
                                  const std::function<void(const std::stop_token&)>& task,
                                  const std::stop_token& stop_token) {
  for (Duration delay{}; sleep_unless_stopped(stop_token, delay);) {
    try {
      task(stop_token);
      delay = state_poll_interval;
    } catch (const InputError&) {
      throw;
    } catch (const std::exception& error) {
      log_failure(failure_event, error.what());
      delay = std::clamp(2 * delay, failure_backoff_min, failure_backoff_max);
    }
  }
}

}  // namespace cedarline::directory
