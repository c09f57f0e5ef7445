#include "harness/workload/inbox_agent.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration action_delay = 2s;
constexpr double rejection_probability = 0.5;
constexpr double clear_probability = 0.5;

}  // namespace

void InboxAgent::handle_event(const Event& event) {
  const std::optional<UserIndex> user = parse_user_name(event.user);
  if (!user) {
    return;
  }
  if (event.kind == EventKind::missed_call) {
    device_.add_record(record::MissedCallSeen{*user, event.missed_call.reason});
    has_missed_call_ = true;
  } else {
    request_sender_ = user;
  }
  action_time_ = std::min(action_time_, device_.get_time() + action_delay);
}

void InboxAgent::handle_timeout() {
  if (device_.get_time() < action_time_) {
    return;
  }
  SeededRandom random = device_.make_random(
      Stream::account_action, std::exchange(action_time_, no_deadline).time_since_epoch().count());
  if (std::exchange(has_missed_call_, false)) {
    device_.send_command(command_id, {.kind = CommandKind::list_missed_calls});
    if (random.draw_bernoulli(clear_probability)) {
      device_.send_command(command_id, {.kind = CommandKind::clear_missed_calls});
    }
  }
  if (const auto sender = std::exchange(request_sender_, std::nullopt)) {
    device_.send_command(command_id, {.kind = CommandKind::list_contact_requests});
    if (random.draw_bernoulli(rejection_probability)) {
      device_.send_command(command_id, {.kind = CommandKind::reject_contact_request,
                                        .user = format_user_name(*sender)});
    }
  }
}

}  // namespace cedarline::harness
