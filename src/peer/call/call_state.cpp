#include "peer/call/call_state.hpp"

namespace cedarline::peer {

void CallState::publish_state(TimePoint now, PathSet& paths) {
  VersionedState state = local;
  state.relays = paths.list_own_offers();
  if (paths.is_caller()) {
    state.phase = call::EndState::CONFIRMED;  // It only follows the callee's.
  }
  if (version_ != 0 && state == published_) {
    return;
  }
  if (is_acknowledged()) {
    unacknowledged_time_ = now;
  }
  published_ = std::move(state);
  ++version_;
  publish_time_ = now;
}

StateFrame CallState::create_frame(TimePoint now, bool is_caller) const {
  const bool is_answered = local.phase == call::EndState::ANSWERED;
  const bool awaits_acceptance = get_dial_age(now) < remote_.answer_deadline &&
                                 remote_.answer_deadline != confirmed_answer_deadline;
  return {.version = version_,
          .state = is_acknowledged() ? VersionedState{} : published_,
          .acknowledged_version = remote_version_,
          .dial_age = is_caller && !is_answered
                          ? std::chrono::floor<std::chrono::milliseconds>(get_dial_age(now))
                          : 0ms,
          .has_accepted_answer = is_caller && is_answered && awaits_acceptance};
}

bool CallState::handle_frame(TimePoint now, const StateFrame& frame, PathSet& paths) {
  dial_clock_.add_sample(now, frame.dial_age);
  if (frame.has_accepted_answer) {
    set_remote_answered();
  }
  if (frame.version > remote_version_) {
    remote_version_ = frame.version;
    const CallPhase phase = std::max(remote_.phase, frame.state.phase);
    remote_ = frame.state;
    remote_.phase = phase;
    if (accepts_remote_relays_) {
      paths.apply_remote_offers(now, remote_.relays);
    }
  }
  if (frame.acknowledged_version > acknowledged_version_) {
    acknowledged_version_ = std::min(frame.acknowledged_version, version_);
    unacknowledged_time_ = publish_time_;
  }
  return frame.version == remote_version_;
}

void CallState::accept_remote_relays(TimePoint now, PathSet& paths) {
  if (!std::exchange(accepts_remote_relays_, true)) {
    paths.apply_remote_offers(now, remote_.relays);
  }
}

// A path usually fails in both directions, so an end that searches does not wait to be asked.
Path* CallState::find_send_path(PathSet& paths) const {
  Path* path = local.requested_path && remote_.requested_path
                   ? paths.find_path(*remote_.requested_path)
                   : nullptr;
  return path != nullptr && path->is_usable() ? path : nullptr;
}

call::RelayType CallState::get_relay_type(const Path& path) const {
  if (is_closing()) {
    return call::RelayType::closing_data;
  }
  // A busy relay forwards only a few standby packets, and copies of audio displace the request for
  // this path among them. So the requester activates the relay itself.
  return local.phase == call::EndState::ANSWERED &&
                 (remote_.requested_path == path.id || local.requested_path == path.id)
             ? call::RelayType::data
             : call::RelayType::standby_data;
}

}  // namespace cedarline::peer
