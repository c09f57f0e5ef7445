#include "harness/workload/host.hpp"

#include <bit>
#include <cmath>

#include "harness/scenario/topology.hpp"
#include "harness/workload/sessions.hpp"

namespace cedarline::harness {
namespace {

/// What Linux's default receive buffer of 208 KiB holds of small datagrams.
constexpr std::size_t buffered_packets_max = 256;

/// What an init system grants between SIGTERM and SIGKILL.
constexpr Duration shutdown_timeout = 30s;
/// The supernodes among this many consecutive hosts have one arbiter, which hits a share of them
/// that is exact to within one supernode.
constexpr DeviceIndex hosts_per_arbiter = 65'536;
constexpr DeviceIndex arbiter_candidates_max = 64;

/// Prefers an ineligible host, because its process is never killed or stopped.
DeviceIndex find_arbiter(const Population& population, DeviceIndex host) {
  const DeviceIndex first = host - host % hosts_per_arbiter;
  const DeviceIndex end = std::min(first + arbiter_candidates_max, population.get_host_count());
  for (DeviceIndex arbiter = first; arbiter < end; ++arbiter) {
    if (!population.get_profile(arbiter).is_eligible) {
      return arbiter;
    }
  }
  return first;
}

void copy_witness_state(overlay::StateStore& source, overlay::StateStore& destination) {
  for (const auto key : {overlay::StateKey::witness, overlay::StateKey::witness_table}) {
    destination.store_record(key, source.load_record(key).value_or(Bytes{}));
  }
}

const Policy& get_policy(const Workload& workload, const Action& action) {
  return std::get<PolicyChangeEvent>(workload.scenario.events[action.event_index].action).policy;
}

std::optional<std::uint32_t> omit_zero(std::int64_t value) {
  return value == 0 ? std::nullopt : std::optional(static_cast<std::uint32_t>(value));
}

record::LinkDescribed describe_link(const Device& device) {
  const AccessLink access = draw_access_link(device.get_workload().scenario, device.get_index());
  return {.ip = device.get_platform().get_public_ip(),
          .uplink_kbps = access.uplink_kbps,
          .queue_delay_max_ms = static_cast<std::uint32_t>(access.queue_delay_max / 1ms),
          .extra_delay_ms = static_cast<std::uint32_t>(access.extra_delay / 1ms)};
}

record::ImpairmentChanged describe_impairment(const Device& device) {
  const Impairment& impairment = device.get_link().get_impairment();
  const bool reaches_majority =
      std::cmp_less(2 * std::popcount(impairment.unreachable_replica_mask),
                    device.get_workload().scenario.directory.replicas);
  return {.is_cut_off = impairment.outbound_partition == Impairment::Partition::from_all,
          .is_cut_off_from_directory =
              impairment.outbound_partition == Impairment::Partition::from_directory ||
              !reaches_majority,
          .is_degraded = impairment.extra_loss > 0 || impairment.extra_delay > Duration{},
          .island = impairment.is_isolated
                        ? std::optional<std::uint8_t>(device.get_profile().region)
                        : std::nullopt,
          .extra_delay_ms = omit_zero(impairment.extra_delay / 1ms),
          .cross_traffic_permille = omit_zero(std::llround(1000 * impairment.cross_traffic_share)),
          .busy_delay_ms = omit_zero(impairment.busy_delay / 1ms)};
}

}  // namespace

Host::Host(const Workload& workload, DeviceIndex index, HostPlatform& platform,
           const HostState& state)
    : device_(workload, index, platform, state) {
  const std::vector<Action> actions = build_schedule(workload, index);
  for (const Action& action : std::span(actions).first(state.action_index)) {
    if (action.kind == ActionKind::update_impairment) {
      set_impairment(get_impairment(workload, index, action.time, state.victim_mask));
    } else if (action.kind == ActionKind::change_policy) {
      device_.set_policy(get_policy(workload, action));
    }
  }
  if (state.action_index < actions.size()) {
    next_action_time_ = actions[state.action_index].time;
  }
}

void Host::restore_power(TimePoint now) {
  device_.set_time(now);
  HostState& state = device_.get_state();
  state.has_lost_power = false;
  const std::vector<Action> actions = build_schedule(device_.get_workload(), device_.get_index());
  for (; state.action_index < actions.size() && actions[state.action_index].time <= now;
       ++state.action_index) {
    const Action& action = actions[state.action_index];
    if ((action.victim_bit & ~state.victim_mask) == 0) {
      // The extra outage keeps the peer stopped.
      ++state.outage_count;
      run_action(action);
      --state.outage_count;
    }
  }
  next_action_time_ = now;
  if (state.outage_count == 0) {
    start_peer(StartCause::restart);
  }
  finish_input();
}

void Host::set_queue_delay(TimePoint now, Duration delay) {
  if (is_running() && !is_frozen()) {
    device_.set_time(now);
    device_.set_queue_delay(delay);
  }
}

void Host::handle_packet(TimePoint now, MappingId mapping, const Endpoint& source,
                         ByteView datagram) {
  if (is_running() && !is_frozen()) {
    device_.set_time(now);
    device_.handle_packet(mapping, source, datagram);
    finish_input();
  } else if (is_running() && device_.get_index() % 2 == 1 &&
             buffered_packets_->size() < buffered_packets_max) {
    // Every other host stands for a stopped process, and the rest for sleeping machines.
    buffered_packets_.get_mutable().push_back({mapping, source, to_bytes(datagram)});
  }
}

void Host::handle_message(TimePoint now, const HostMessage& message) {
  device_.set_time(now);
  const Workload& workload = device_.get_workload();
  if (const auto* request = std::get_if<host_message::ProbeRequest>(&message.body)) {
    if (phase_ != Phase::read_back &&
        (!is_usable() || !can_probe_ || !agent_->try_dial_probe(*request))) {
      forward_probe_request(device_, *request);
    }
  } else if (const auto* query = std::get_if<host_message::VictimQuery>(&message.body)) {
    answer_victim_query(message.sender, query->event_index);
  } else if (const auto* reply = std::get_if<host_message::VictimReply>(&message.body)) {
    // A change during the event would separate a stop from its start.
    if (now < workload.measurement_start + workload.scenario.events[reply->event_index].at) {
      set_victim(reply->event_index, reply->is_victim);
    }
  } else if (std::holds_alternative<host_message::PresenceQuery>(message.body)) {
    answer_presence_query(message.sender);
  } else if (agent_) {
    agent_->handle_message(message);
  }
  finish_input();
}

void Host::handle_timeout(TimePoint now) {
  device_.set_time(now);
  if (resume_time_ <= now) {
    resume_peer();
  }
  if (next_action_time_ <= now) {
    run_due_actions();
  }
  if (is_frozen()) {
    device_.get_platform().handle_freeze(poll_timeout());
  } else if (is_running()) {
    device_.handle_timeout();
    finish_input();
  }
}

TimePoint Host::poll_timeout() const {
  if (!is_running() || is_frozen()) {
    return std::min(next_action_time_, resume_time_);
  }
  return std::min({next_action_time_, device_.poll_timeout(),
                   is_shutting_down() ? shutdown_deadline_ : agent_->poll_timeout()});
}

void Host::prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const {
  if (depth == 0 && agent_) {
    agent_->prefetch_state(batch);
  }
  device_.prefetch_state(depth, datagram, batch);
}

// An Observer must not call into the peer, so the agent acts on what it saw here.
void Host::finish_input() {
  if (is_usable()) {
    if (agent_->poll_timeout() <= device_.get_time()) {
      agent_->handle_timeout();
    }
    if (phase_ == Phase::read_back && !agent_->has_open_work(phase_)) {
      start_account_reader();
    }
  } else if (is_shutting_down() && !is_frozen() &&
             (device_.get_peer().is_ready_to_exit() || shutdown_deadline_ <= device_.get_time())) {
    finish_stop();
  }
}

// The schedule is rebuilt each time, because storing it would double the size of a host.
void Host::run_due_actions() {
  const std::vector<Action> actions = build_schedule(device_.get_workload(), device_.get_index());
  HostState& state = device_.get_state();
  while (state.action_index < actions.size()) {
    const Action& action = actions[state.action_index];
    if (action.time > device_.get_time()) {
      next_action_time_ = action.time;
      return;
    }
    const bool is_enabled = (action.victim_bit & ~state.victim_mask) == 0;
    // This may kill the process, so the start is not yet counted as done.
    if (is_enabled && action.kind == ActionKind::start && is_shutting_down()) {
      finish_stop();
    }
    ++state.action_index;
    if (is_enabled) {
      run_action(action);
    }
  }
  next_action_time_ = no_deadline;
}

void Host::run_action(const Action& action) {
  const Workload& workload = device_.get_workload();
  HostState& state = device_.get_state();
  HostPlatform& platform = device_.get_platform();
  switch (action.kind) {
    case ActionKind::start:
      if (action.loses_state) {
        platform.erase_state();
      } else if (action.rolls_back_witness) {
        copy_witness_state(platform.get_backup_store(), platform.get_state_store());
        device_.add_record(record::WitnessRolledBack{});
      }
      if (action.changes_address) {
        platform.change_address(++state.address_change_count);
        device_.get_link().set_public_ip(platform.get_public_ip());
      }
      if (--state.outage_count == 0) {
        start_peer(action.start_cause);
      }
      break;
    case ActionKind::back_up_witness:
      copy_witness_state(platform.get_state_store(), platform.get_backup_store());
      break;
    case ActionKind::stop:
      ++state.outage_count;
      begin_stop(action.stop_cause, action.is_graceful);
      break;
    case ActionKind::select_victim:
      select_victim(action.event_index);
      break;
    case ActionKind::suspend:
      freeze_peer(action.time + action.duration);
      break;
    case ActionKind::update_impairment:
      device_.add_record(set_impairment(
          get_impairment(workload, device_.get_index(), action.time, state.victim_mask)));
      break;
    case ActionKind::rebind:
      if (is_running()) {
        device_.add_record(record::Rebound{});
        device_.get_link().close_mappings();
      }
      break;
    case ActionKind::change_policy:
      device_.set_policy(get_policy(workload, action));
      break;
  }
}

void Host::start_peer(StartCause cause) {
  const HostProfile& profile = device_.get_profile();
  overlay::StateStore& store = device_.get_platform().get_state_store();
  if (++device_.get_state().boot_count == 1 && !profile.is_opted_out()) {
    store.store_record(overlay::StateKey::uptime_history,
                       supernode::encode_uptime_history(
                           draw_uptime_history(device_.get_workload(), device_.get_index())));
  }
  const bool has_state = store.load_record(overlay::StateKey::session).has_value();
  if (!has_state) {
    device_.get_state().presence = Presence::online;
  }
  device_.add_record(record::Started{.user = device_.get_user(),
                                     .cause = cause,
                                     .nat = profile.nat,
                                     .has_state = has_state,
                                     .is_silent_dropper = profile.is_silent_dropper});
  if (device_.get_state().boot_count == 1 || device_.get_state().address_change_count > 0) {
    device_.add_record(describe_link(device_));
  }
  agent_.emplace(device_).start_peer(cause);
  if (phase_ != Phase::warm_up) {
    agent_->begin_phase(phase_);
  }
}

void Host::begin_stop(StopCause cause, bool is_graceful) {
  if (!is_running() || (is_graceful && is_shutting_down())) {
    return;
  }
  stop_cause_ = cause;
  if (!is_graceful || is_frozen()) {
    finish_stop();
    return;
  }
  device_.add_record(record::ShutdownRequested{cause});
  shutdown_deadline_ = device_.get_time() + shutdown_timeout;
  device_.request_shutdown();
}

void Host::finish_stop() {
  device_.add_record(record::Stopped{stop_cause_});
  agent_->handle_stop();
  if (stop_cause_ != StopCause::harness) {
    device_.get_platform().handle_stop();
  }
  device_.destroy_peer();
  agent_.reset();
  buffered_packets_.reset();
  resume_time_ = no_deadline;
  shutdown_deadline_ = no_deadline;
}

void Host::freeze_peer(TimePoint resume_time) {
  if (is_frozen()) {
    resume_time_ = std::max(resume_time_, resume_time);
  } else if (is_running()) {
    device_.add_record(record::FreezeChanged{true});
    resume_time_ = resume_time;
  }
}

void Host::resume_peer() {
  resume_time_ = no_deadline;
  device_.add_record(record::FreezeChanged{false});
  agent_->handle_resume();
  // An event loop reads its sockets before it runs its timers.
  const std::vector<BufferedPacket> packets = *buffered_packets_;
  buffered_packets_.reset();
  for (const BufferedPacket& packet : packets) {
    handle_packet(device_.get_time(), packet.mapping, packet.source, packet.datagram);
  }
}

record::ImpairmentChanged Host::set_impairment(const Impairment& impairment) {
  const record::ImpairmentChanged previous = describe_impairment(device_);
  device_.get_link().set_impairment(device_.get_time(), impairment);
  can_probe_ =
      impairment == Impairment{.unreachable_replica_mask = impairment.unreachable_replica_mask};
  const record::ImpairmentChanged change = describe_impairment(device_);
  if (agent_ && (previous.is_cut_off || previous.island) && !change.is_cut_off && !change.island) {
    agent_->handle_reconnection();
  }
  return change;
}

// The host's own draw stands if the arbiter's reply is lost. Witnesses have one arbiter, and no
// draw.
void Host::select_victim(std::uint32_t event_index) {
  const Workload& workload = device_.get_workload();
  if (std::holds_alternative<WitnessRollbackEvent>(workload.scenario.events[event_index].action)) {
    if (is_usable() && device_.is_witness()) {
      device_.send_message(find_arbiter(workload.population, 0),
                           host_message::VictimQuery{event_index});
    }
    return;
  }
  const bool is_supernode = get_role() == Role::supernode;
  set_victim(event_index, is_victim(workload, event_index, device_.get_index(), is_supernode));
  if (is_supernode) {
    device_.send_message(find_arbiter(workload.population, device_.get_index()),
                         host_message::VictimQuery{event_index});
  }
}

void Host::set_victim(std::uint32_t event_index, bool is_hit) {
  const std::uint64_t bit = get_victim_bit(device_.get_workload().scenario, event_index);
  std::uint64_t& mask = device_.get_state().victim_mask;
  mask = is_hit ? mask | bit : mask & ~bit;
}

// Queries arrive in random order, and every prefix of them has the stated share of victims.
void Host::answer_victim_query(DeviceIndex sender, std::uint32_t event_index) {
  if (!victim_query_counts_) {
    victim_query_counts_ = std::make_unique<std::map<std::uint32_t, std::uint32_t>>();
  }
  const ScenarioEvent& event = device_.get_workload().scenario.events[event_index];
  const double fraction = get_supernode_fraction(event).value_or(0);
  const std::uint32_t count = ++(*victim_query_counts_)[event_index];
  const auto* rollback = std::get_if<WitnessRollbackEvent>(&event.action);
  const bool is_hit = rollback != nullptr
                          ? count <= rollback->count
                          : std::round(count * fraction) > std::round((count - 1) * fraction);
  device_.send_message(sender, host_message::VictimReply{event_index, is_hit});
}

void Host::answer_presence_query(DeviceIndex sender) {
  host_message::PresenceReply reply;
  if (!device_.get_workload().population.has_second_device(device_.get_profile().user)) {
    const Status status = is_usable() ? device_.get_peer().get_status() : Status{};
    reply.presence = status.is_signed_in && status.presence != Presence::invisible
                         ? status.presence
                         : Presence::offline;
  }
  device_.send_message(sender, reply);
}

void Host::begin_phase(TimePoint now, Phase phase) {
  device_.set_time(now);
  phase_ = phase;
  if (phase == Phase::read_back) {
    begin_read_back();
  } else if (agent_) {
    agent_->begin_phase(phase);
  }
  finish_input();
}

// Every fault ends, and a stopped device that has something to read is started.
void Host::begin_read_back() {
  next_action_time_ = no_deadline;
  if (device_.get_link().get_impairment() != Impairment{}) {
    device_.add_record(set_impairment({}));
  }
  if (is_frozen()) {
    resume_peer();
  }
  if (is_shutting_down()) {
    finish_stop();
  }
  if (is_running()) {
    agent_->begin_phase(phase_);
  } else if (device_.get_state().boot_count > 0 && AccountAgent::needs_read_back(device_)) {
    start_peer(StartCause::harness);
  } else {
    start_account_reader();
  }
}

void Host::start_account_reader() {
  HostState& state = device_.get_state();
  if (!state.has_created_account) {
    return;
  }
  begin_stop(StopCause::harness, false);
  device_.get_platform().erase_state();
  state = {.action_index = state.action_index,
           .boot_count = state.boot_count,
           .call_count = state.call_count,
           .address_change_count = state.address_change_count,
           .is_account_reader = true};
  start_peer(StartCause::harness);
}

bool Host::has_pending_restart() const {
  const Workload& workload = device_.get_workload();
  const HostState& state = get_state();
  const std::vector<Action> actions = build_schedule(workload, device_.get_index());
  return std::ranges::any_of(
      std::span(actions).subspan(state.action_index), [&](const Action& action) {
        return action.kind == ActionKind::start && action.start_cause == StartCause::restart &&
               (action.victim_bit & ~state.victim_mask) == 0 &&
               action.time <= workload.measurement_end + drain_duration_max;
      });
}

bool Host::has_open_work() const {
  if (is_running() && !is_shutting_down()) {
    return agent_->has_open_work(phase_);
  }
  return phase_ == Phase::drain && has_pending_restart();
}

}  // namespace cedarline::harness
