#include "harness/workload/agent.hpp"

#include "base/prefetch.hpp"

namespace cedarline::harness {

Agent::Agent(Device& device)
    : device_(device), calls_(device), account_(device), probe_target_(device) {}

void Agent::start_peer(StartCause cause) {
  if (cause != StartCause::harness &&
      device_.is_sampled(device_.get_workload().options.presence_sample_fraction)) {
    presence_watcher_ = std::make_unique<PresenceWatcher>(device_);
    traffic_meter_ = std::make_unique<TrafficMeter>(device_);
  }
  device_.start_peer(*this);
  account_.handle_start();
  // A probe of a second device would ring the first.
  if (cause != StartCause::second_device) {
    probe_target_.open_probe(CallPurpose::start_probe);
  }
}

void Agent::begin_phase(Phase phase) {
  if (phase == Phase::read_back) {
    probe_target_.close_probe();
    calls_.hang_up();
    account_.begin_read_back();
  } else if (presence_watcher_) {
    presence_watcher_->begin_drain();
  }
}

bool Agent::has_open_work(Phase phase) const {
  if (account_.has_open_work()) {
    return true;
  }
  return phase == Phase::drain &&
         (calls_.has_open_sample() || probe_target_.is_open() ||
          (!device_.get_state().is_superseded &&
           (!is_signed_in_ || (presence_watcher_ && presence_watcher_->has_open_sample()))));
}

bool Agent::try_dial_probe(const host_message::ProbeRequest& request) {
  if (!is_attached() || calls_.has_call() || probe_target_.is_open() ||
      device_.get_workload().population.get_profile(request.target).user == device_.get_user()) {
    return false;
  }
  calls_.dial_probe(request);
  return true;
}

void Agent::handle_message(const HostMessage& message) {
  const HostMessage::Body& body = message.body;
  if (const auto* success = std::get_if<host_message::ProbeSucceeded>(&body)) {
    probe_target_.handle_success(*success, calls_.has_call());
  } else if (std::holds_alternative<host_message::StopSubscription>(body)) {
    std::vector<DeviceIndex>& subscribers = stop_subscribers_.get_mutable();
    const auto position = std::ranges::lower_bound(subscribers, message.sender);
    if (position == subscribers.end() || *position != message.sender) {
      subscribers.insert(position, message.sender);
    }
  } else if (std::holds_alternative<host_message::StopNotice>(body) &&
             message.sender == primary_.supernode) {
    probe_target_.open_probe(CallPurpose::orphan_probe);
  } else if (const auto* charge = std::get_if<host_message::RelayCharge>(&body);
             charge != nullptr && traffic_meter_) {
    traffic_meter_->handle_relay_charge(message.sender, *charge);
  } else if (const auto* reply = std::get_if<host_message::PresenceReply>(&body);
             reply != nullptr && presence_watcher_) {
    presence_watcher_->handle_reply(message.sender, *reply);
  }
}

void Agent::handle_resume() {
  calls_.handle_resume();
  account_.handle_resume();
  mark_active();
}

void Agent::handle_stop() {
  calls_.release_relay();
  for (const DeviceIndex subscriber : *stop_subscribers_) {
    device_.send_message(subscriber, host_message::StopNotice{});
  }
}

void Agent::mark_active() {
  if (traffic_meter_) {
    traffic_meter_->mark_active();
  }
}

void Agent::handle_timeout() {
  account_.handle_timeout();
  inbox_.handle_timeout();
  calls_.handle_timeout();
  probe_target_.handle_timeout();
  if (presence_watcher_) {
    presence_watcher_->handle_timeout();
  }
  if (traffic_meter_) {
    traffic_meter_->handle_timeout(role_ == Role::supernode || role_ == Role::draining);
  }
  if (calls_.has_call()) {
    mark_active();
  }
}

TimePoint Agent::poll_timeout() const {
  return std::min({account_.poll_timeout(), inbox_.poll_timeout(), calls_.poll_timeout(),
                   probe_target_.poll_timeout(),
                   presence_watcher_ ? presence_watcher_->poll_timeout() : no_deadline,
                   traffic_meter_ ? traffic_meter_->poll_timeout() : no_deadline});
}

void Agent::prefetch_state(PrefetchBatch& batch) const {
  batch.add_object(presence_watcher_.get());
  batch.add_object(traffic_meter_.get());
}

void Agent::handle_reply(CommandId id, const Reply& reply) {
  if (CallAgent::is_call_command(id)) {
    mark_active();
    calls_.handle_reply(id, reply);
  } else if (id != InboxAgent::command_id) {
    account_.handle_reply(id, reply);
  }
}

void Agent::handle_event(const Event& event) {
  switch (event.kind) {
    case EventKind::signed_in:
      is_signed_in_ = true;
      device_.get_state().is_superseded = false;
      device_.add_record(record::SignedIn{event.epoch});
      break;
    case EventKind::sign_in_refused:
      device_.add_record(record::SignInRefused{
          event.error.code, static_cast<std::uint32_t>(event.error.retry_after.count())});
      account_.handle_sign_in_refusal(event.error.code);
      if (event.error.code == ErrorCode::superseded) {
        handle_superseded();
      }
      break;
    case EventKind::superseded:
      device_.add_record(record::Superseded{});
      handle_superseded();
      break;
    case EventKind::ringing:
      mark_active();
      calls_.handle_ringing(event.call_id);
      if (CallAgent::is_probe_call(event.call_id)) {
        probe_target_.handle_probe_ring();
      }
      break;
    case EventKind::call_connected:
      calls_.handle_connected(event.call_id);
      break;
    case EventKind::call_ended:
      calls_.handle_ended(event.call_id, event.reason);
      break;
    case EventKind::presence_changed:
      if (presence_watcher_) {
        presence_watcher_->handle_presence_change(event);
      }
      break;
    case EventKind::missed_call:
    case EventKind::contact_request:
      inbox_.handle_event(event);
      break;
    case EventKind::role_changed:
      handle_role(event.role);
      break;
    default:
      break;
  }
}

void Agent::handle_superseded() {
  is_signed_in_ = false;
  device_.get_state().is_superseded = true;
  probe_target_.close_probe();
}

void Agent::handle_role(Role role) {
  role_ = role;
  device_.add_record(record::RoleChanged{role});
  if (role == Role::supernode && !traffic_meter_) {
    traffic_meter_ = std::make_unique<TrafficMeter>(device_);
  }
  mark_active();
}

void Agent::handle_audio(CallId call_id, std::uint32_t /*sequence*/, ByteView frame) {
  calls_.handle_audio(call_id, frame);
}

void Agent::handle_trace(const overlay::Trace& trace) {
  if (const auto* attempt = std::get_if<overlay::DirectoryAttemptStarted>(&trace)) {
    device_.add_record(record::AttemptStarted{attempt->kind});
  } else if (std::holds_alternative<overlay::DirectoryDatagramSent>(trace)) {
    device_.add_record(record::AttemptDatagramsSent{1});
  } else if (const auto* attachments = std::get_if<overlay::AttachmentsChanged>(&trace)) {
    handle_attachments(*attachments);
  } else if (const auto* path = std::get_if<overlay::MediaPathChanged>(&trace)) {
    calls_.handle_path_change(*path);
  } else if (const auto* rate = std::get_if<overlay::AudioRateChanged>(&trace)) {
    calls_.handle_rate_change(*rate);
  } else if (std::holds_alternative<overlay::OverloadExit>(trace)) {
    device_.add_record(record::OverloadExit{});
  } else if (std::holds_alternative<overlay::ResumeGranted>(trace)) {
    device_.add_record(record::ResumeGranted{});
  }
}

void Agent::handle_attachments(const overlay::AttachmentsChanged& attachments) {
  is_attached_ = !attachments.supernodes.empty();
  const DeviceIndex supernode =
      is_attached_ ? device_.get_platform().find_host(attachments.supernodes.front()) : no_device;
  const bool is_standby = is_attached_ && !attachments.has_primary;
  if (supernode == primary_.supernode && is_standby == primary_.is_standby) {
    return;
  }
  primary_ = {.supernode = supernode, .is_standby = is_standby};
  device_.add_record(primary_);
  if (supernode != no_device &&
      device_.is_sampled(device_.get_workload().options.probe_sample_fraction)) {
    device_.send_message(supernode, host_message::StopSubscription{});
  }
}

}  // namespace cedarline::harness
