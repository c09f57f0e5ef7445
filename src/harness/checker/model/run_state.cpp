#include "harness/checker/model/run_state.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"

namespace cedarline::harness::checker {
namespace {

Device* select_current_device(const User& user) {
  const auto get_rank = [&](const Device* device) {
    const bool is_logging_in = device->has_process && device->has_open_login();
    return std::tuple(is_logging_in ? device->login_sent_at : infinite_past, device == user.owner,
                      device->started_at);
  };
  return *std::ranges::max_element(user.devices, {}, get_rank);
}

DeviceStatus derive_status(const Device& device) {
  const bool is_reachable =
      device.is_running() && !device.is_frozen && !device.impairment.is_cut_off;
  const bool has_session = is_reachable && !device.has_ended_session;
  const bool is_online = has_session && device.user->owner == &device && device.has_signed_in();
  return {.is_reachable = is_reachable,
          .is_available = has_session && device.user->current == &device,
          .is_online = is_online,
          .is_attached = is_online && device.primary.supernode != no_device,
          .is_supernode = device.has_process &&
                          (device.role == Role::supernode || device.role == Role::draining),
          .is_isolated = device.impairment.island.has_value()};
}

}  // namespace

bool is_retryable(ErrorCode error) {
  return error == ErrorCode::overloaded || error == ErrorCode::rate_limited ||
         error == ErrorCode::unavailable || error == ErrorCode::outcome_unknown ||
         error == ErrorCode::storage_failure;
}

bool is_credential_error(ErrorCode error) {
  return error == ErrorCode::wrong_password || error == ErrorCode::unknown_user;
}

bool is_write(CommandKind kind) {
  return kind == CommandKind::create_account || kind == CommandKind::change_password ||
         kind == CommandKind::update_profile || kind == CommandKind::add_contact ||
         kind == CommandKind::remove_contact || kind == CommandKind::block_user ||
         kind == CommandKind::unblock_user;
}

RunState::RunState(const Scenario& scenario, const HistoryHeader& header)
    : scenario_(scenario), has_lost_host_(header.get_recorded_host_count() < header.host_count) {
  for (const HostClock& clock : header.merged_hosts) {
    clock_error_bounds_[clock.host_index] = clock.error_bound;
  }
}

void RunState::advance_time(Duration time) { now_ = std::max(now_, time); }

Device* RunState::resolve_device(const Record& record) {
  if (record.device == no_device) {
    return nullptr;
  }
  Device& device = devices_[record.device];
  if (device.user != nullptr) {
    return &device;
  }
  if (const auto* impairment = std::get_if<record::ImpairmentChanged>(&record.body)) {
    device.impairment = *impairment;
  }
  const auto* started = std::get_if<record::Started>(&record.body);
  if (started == nullptr) {
    return nullptr;
  }
  device.index = record.device;
  device.user = &users_.try_emplace(started->user, User{.index = started->user, .current = &device})
                     .first->second;
  device.user->devices.push_back(&device);
  return &device;
}

const std::vector<StatusChange>& RunState::apply_record(const Record& record, Device* device) {
  status_changes_.clear();
  std::visit(
      [&]<typename Body>(const Body& body) {
        if constexpr (std::is_same_v<Body, record::PhaseStarted>) {
          start_phase(body.phase);
        } else if constexpr (std::is_same_v<Body, record::DirectoryFaultChanged>) {
          change_directory_fault(body);
        } else if constexpr (requires { this->apply_body(*device, body); }) {
          if (device != nullptr) {
            apply_body(*device, body);
            update_statuses(*device->user);
          }
        }
      },
      record.body);
  return status_changes_;
}

void RunState::start_phase(Phase phase) {
  phase_ = std::max(phase_, phase);
  phase_starts_.resize(to_underlying(phase_) + 1, now_);
}

void RunState::change_directory_fault(const record::DirectoryFaultChanged& change) {
  directory_fault_changed_at_ = now_;
  if (change.is_active) {
    directory_faults_.emplace(change.replica, change.fault);
  } else {
    directory_faults_.extract({change.replica, change.fault});
  }
  std::set<std::uint8_t> faulty_replicas;
  for (const auto& [replica, fault] : directory_faults_) {
    faulty_replicas.insert(replica);
  }
  quorum_lost_at_ = 2 * faulty_replicas.size() >= scenario_.directory.replicas
                        ? std::min(quorum_lost_at_, now_)
                        : infinite_future;
}

void RunState::apply_body(Device& device, const record::Started& started) {
  device.start = started;
  device.started_at = now_;
  device.has_process = true;
  device.attempt_kind = overlay::AttemptKind::resume;
  device.reachable_time_at_start = get_reachable_time(device);
  device.active_time.set_running(true, get_stopwatch_time());
  if (!started.has_state) {
    device.presence = Presence::online;
  }
}

void RunState::apply_body(Device& device, const record::ShutdownRequested& shutdown) {
  device.is_shutting_down = true;
  device.stop_cause = shutdown.cause;
}

void RunState::apply_body(Device& device, const record::Stopped& stopped) {
  device.stop_cause = stopped.cause;
  device.stopped_at = now_;
  device.has_process = device.is_shutting_down = device.is_frozen = false;
  device.role = Role::client;
  device.active_time.set_running(false, get_stopwatch_time());
  has_lost_host_ |= stopped.cause == StopCause::host_lost;
  pending_commands_.erase(device.index);
  apply_body(device, record::PrimaryChanged{});
  if (const auto clients = attached_clients_.extract(device.index)) {
    for (const auto& [index, client] : clients.mapped().devices) {
      client->primary = {};
      client->orphaned_at = now_;
      client->reachable_time_at_orphaning = get_reachable_time(*client);
      update_statuses(*client->user);
    }
  }
}

void RunState::apply_body(Device& device, const record::FreezeChanged& freeze) {
  device.is_frozen = freeze.is_frozen && !freeze.is_brief && device.has_process;
  device.active_time.set_running(device.has_process && !freeze.is_frozen, get_stopwatch_time());
}

void RunState::apply_body(Device& device, const record::ImpairmentChanged& impairment) {
  if (device.impairment.is_cut_off_from_directory && !impairment.is_cut_off_from_directory) {
    device.directory_regained_at = now_;
  }
  device.impairment = impairment;
}

void RunState::apply_body(Device& device, const record::LinkDescribed& link) { device.link = link; }

void RunState::apply_body(Device& device, const record::Rebound& /*rebound*/) {
  device.rebound_at = now_;
}

bool RunState::is_hidden_from(const Device& callee, const Device& caller,
                              const record::CallDialed& dial) const {
  const auto is_presence_command = [](const PendingCommand& pending) {
    return pending.command.kind == CommandKind::set_presence;
  };
  return dial.is_imported_stranger && callee.presence == Presence::invisible &&
         std::ranges::none_of(get_pending_commands(callee), is_presence_command) &&
         !added_pairs_.contains(
             std::pair<UserIndex, UserIndex>(std::minmax(caller.user->index, callee.user->index)));
}

void RunState::apply_body(Device& device, const record::CommandSent& command) {
  if (command.kind == CommandKind::add_contact) {
    added_pairs_.emplace(std::minmax(device.user->index, command.user));
  }
  pending_commands_[device.index].push_back({command, now_, get_active_time(device)});
  if (command.kind == CommandKind::sign_in) {
    device.login_password = command.value;
    device.login_sent_at = now_;
    device.login_closed_at = infinite_future;
    device.has_ended_session = false;
  }
}

void RunState::apply_body(Device& device, const record::CommandReplied& reply) {
  const PendingCommand* pending = find_command(device, reply.id);
  if (pending == nullptr) {
    return;
  }
  if (pending->command.kind == CommandKind::sign_out && !reply.error) {
    device.has_ended_session = true;
    device.login_closed_at = std::min(device.login_closed_at, now_);
  } else if (pending->command.kind == CommandKind::set_presence && !reply.error) {
    device.presence = pending->command.presence;
  }
  auto& commands = pending_commands_.at(device.index);
  commands.erase(pending);
  if (commands.empty()) {
    pending_commands_.erase(device.index);
  }
}

void RunState::apply_body(Device& device, const record::SignedIn& signed_in) {
  device.epoch = signed_in.epoch;
  device.signed_in_at = now_;
  device.login_closed_at = std::min(device.login_closed_at, now_);
  device.has_ended_session = false;
  User& user = *device.user;
  if (user.owner == nullptr || user.owner->epoch <= device.epoch) {
    user.owner = &device;
  }
  user.owner->replaced_at = infinite_future;
  for (Device* other : user.devices) {
    // The history does not show the epoch of a prepared session, nor of one whose process stopped
    // between storing and reporting it.
    const bool has_session = other->epoch != Epoch{} || other->login_sent_at == infinite_past ||
                             (other->login_sent_at <= other->stopped_at &&
                              other->stopped_at < user.owner->login_sent_at);
    if (other != user.owner && has_session && !other->is_replaced()) {
      other->replaced_at = user.owner->signed_in_at;
      other->active_time_at_replacement = get_active_time(*other);
      other->replaced_by = user.owner;
    }
  }
}

void RunState::apply_body(Device& device, const record::SignInRefused& refusal) {
  // `cancelled` ends the attempt that a newer command of this device replaces.
  if (!is_retryable(refusal.error) && refusal.error != ErrorCode::cancelled) {
    device.login_closed_at = std::min(device.login_closed_at, now_);
  }
  // Only these answers, which the promises verify, excuse a device from being callable. A refused
  // password leaves an established session as it is.
  device.has_ended_session |= refusal.error == ErrorCode::superseded ||
                              (is_credential_error(refusal.error) && !device.status.is_online);
}

void RunState::apply_body(Device& device, const record::Superseded& /*superseded*/) {
  device.has_ended_session = !device.has_open_login();
}

void RunState::apply_body(Device& device, const record::RoleChanged& change) {
  if (device.has_process) {
    device.role = change.role;
  }
}

void RunState::apply_body(Device& device, const record::AttemptStarted& attempt) {
  if (attempt.kind != overlay::AttemptKind::reattach) {
    device.attempt_kind = attempt.kind;
  }
}

void RunState::apply_body(Device& device, const record::PrimaryChanged& change) {
  if (device.primary.supernode != no_device) {
    AttachedClients& clients = attached_clients_.at(device.primary.supernode);
    clients.devices.erase(device.index);
    clients.primary_count -= device.primary.is_standby ? 0 : 1;
  }
  device.primary = device.has_process ? change : record::PrimaryChanged{};
  if (device.primary.supernode != no_device) {
    AttachedClients& clients = attached_clients_[change.supernode];
    clients.devices.emplace(device.index, &device);
    clients.primary_count += change.is_standby ? 0 : 1;
  }
}

void RunState::update_statuses(User& user) {
  user.current = select_current_device(user);
  for (Device* device : user.devices) {
    const DeviceStatus previous = std::exchange(device->status, derive_status(*device));
    if (previous == device->status) {
      continue;
    }
    device->reachable_time.set_running(device->status.is_reachable && !device->status.is_isolated,
                                       get_stopwatch_time());
    if (device->status.is_isolated && !previous.is_isolated) {
      device->region = device->impairment.island;
      device->isolations.push_back({now_, infinite_future});
    } else if (previous.is_isolated && !device->status.is_isolated) {
      device->isolations.back().max = now_;
    }
    if (device->status.is_reachable && !previous.is_reachable) {
      device->reachable_since = now_;
    }
    if (previous.is_available && !device->status.is_available) {
      device->interruptions.push_back(now_);
    }
    status_changes_.push_back({device, previous});
  }
}

Duration RunState::get_phase_start(Phase phase) const {
  return phase <= phase_ ? phase_starts_[to_underlying(phase)] : infinite_future;
}

bool RunState::is_measured(Duration time) const {
  return time >= get_phase_start(Phase::measurement) && time < get_phase_start(Phase::drain);
}

std::size_t RunState::get_second(Duration time) const {
  // The upper bound keeps timelines small whatever times a damaged history holds.
  const Duration offset = std::clamp<Duration>(time - get_phase_start(Phase::measurement), 0s,
                                               scenario_.duration + 2 * drain_duration_max);
  return static_cast<std::size_t>(offset / 1s);
}

const Device* RunState::find_device(DeviceIndex index) const {
  const auto entry = devices_.find(index);
  return entry == devices_.end() || entry->second.user == nullptr ? nullptr : &entry->second;
}

const User* RunState::find_user(UserIndex index) const {
  const auto entry = users_.find(index);
  return entry == users_.end() ? nullptr : &entry->second;
}

std::span<const PendingCommand> RunState::get_pending_commands(const Device& device) const {
  const auto entry = pending_commands_.find(device.index);
  return entry == pending_commands_.end() ? std::span<const PendingCommand>() : entry->second;
}

const PendingCommand* RunState::find_command(const Device& device, std::uint32_t id) const {
  for (const PendingCommand& pending : get_pending_commands(device)) {
    if (pending.command.id == id) {
      return &pending;
    }
  }
  return nullptr;
}

std::uint32_t RunState::get_primary_client_count(const Device& supernode) const {
  const auto entry = attached_clients_.find(supernode.index);
  return entry == attached_clients_.end() ? 0 : entry->second.primary_count;
}

Duration RunState::get_stopwatch_time() const {
  return std::min(now_, get_phase_start(Phase::finished));
}

Duration RunState::get_active_time(const Device& device) const {
  return device.active_time.get_elapsed(get_stopwatch_time());
}

Duration RunState::get_reachable_time(const Device& device) const {
  return device.reachable_time.get_elapsed(get_stopwatch_time());
}

Duration RunState::get_clock_error(const Device& first, const Device& second) const {
  const auto get_bound = [&](const Device& device) {
    const auto entry = clock_error_bounds_.find(device.start.host);
    return entry == clock_error_bounds_.end() ? Duration{} : entry->second;
  };
  return first.start.host == second.start.host ? Duration{} : get_bound(first) + get_bound(second);
}

void RunState::add_violation(PromiseResult& result, const Device& device, std::string description,
                             std::optional<Duration> time) const {
  ++result.violation_count;
  if (result.examples.size() < PromiseResult::examples_max) {
    result.examples.push_back(
        {time.value_or(now_), device.index, device.user->index, std::move(description)});
  }
}

std::string RunState::format_time(Duration time) const {
  const Duration origin = phase_ == Phase::warm_up ? 0s : get_phase_start(Phase::measurement);
  return fmt::format("{:.3f} s", to_seconds(time - origin));
}

}  // namespace cedarline::harness::checker
