// The members of Call for mute and hold. A call without audio stays up on heartbeats.
#include "peer/call/call.hpp"

namespace cedarline::peer {

Result<> Call::apply_control(const Command& command) {
  if (command.kind == CommandKind::set_mute) {
    if (std::exchange(is_muted_, command.is_muted) != command.is_muted) {
      trace_step(is_muted_ ? "muted" : "unmuted");
    }
    return {};
  }
  if (stage_ != Stage::connected) {
    return make_error(ErrorCode::invalid_argument, "call_id " + std::to_string(to_underlying(id_)) +
                                                       " is not connected, so it cannot be held");
  }
  if (connection->is_held() != command.is_held) {
    connection->set_held(command.is_held);
    trace_step(command.is_held ? "held" : "resumed");
  }
  return {};
}

bool Call::is_held() const { return connection != nullptr && connection->is_held(); }

bool Call::may_send_audio() const { return !is_muted_ && !is_held() && !is_held_by_remote_; }

void Call::report_remote_hold(TimePoint now) {
  if (is_held_by_remote_ != connection->is_held_by_remote()) {
    is_held_by_remote_ = connection->is_held_by_remote();
    context.peer.emit_event(
        now, {.kind = EventKind::call_held, .call_id = id_, .is_held = is_held_by_remote_});
  }
}

}  // namespace cedarline::peer
