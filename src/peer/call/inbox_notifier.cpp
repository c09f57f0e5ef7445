#include "peer/call/inbox_notifier.hpp"

#include "protocol/directory/inbox.hpp"

namespace cedarline::peer {
namespace {

/// The later rounds reach a user who has just signed in, and whom the index did not list yet.
constexpr int round_count_max = 3;
constexpr Duration round_interval = 4s;
/// Leaves most of a client's lookups to its calls.
constexpr Rate start_rate{.units_per_second = 2, .burst_units = 5};
/// The least that a call router forwards and answers.
constexpr std::size_t payload_size = std::max(call::packet_size_min, call::notice_size);

}  // namespace

InboxNotifier::Notice::Notice(CallContext& context, UserId user)
    : user(user), id(context.peer.random()), signals(context, user), callbacks(context) {
  signals.set_address_hidden(true);
}

void InboxNotifier::add_notice(TimePoint now, UserId user) {
  if (std::ssize(waiting_users_) < directory::request_burst_max &&
      std::ranges::count(waiting_users_, user) == 0) {
    waiting_users_.push_back(user);
    context_.update_time = now;
  }
}

void InboxNotifier::handle_notice(TimePoint now, ByteView payload) {
  const auto id = wire::Reader(payload.subspan(sizeof(call::SignalType))).read<std::uint64_t>();
  if (std::ranges::count(received_ids_, id) == 0) {
    std::shift_right(received_ids_.begin(), received_ids_.end(), 1);
    received_ids_.front() = id;
    context_.peer.broadcast.handle_inbox_changed(now);
  }
}

bool InboxNotifier::handle_datagram(const Endpoint& source, const call::MediaDatagram& datagram) {
  const auto notice = std::ranges::find(
      notices_, datagram.token, [](const Notice& entry) { return entry.signals.get_token(); });
  if (notice != notices_.end()) {
    notice->signals.handle_notice(source, datagram);
  }
  return notice != notices_.end();
}

void InboxNotifier::start_round(TimePoint now, Notice& notice) {
  notice.round_time = now;
  ++notice.round_count;
  context_.locations.find_user(
      now, notice.user,
      notice.callbacks.wrap_callback([&notice](TimePoint, const Result<overlay::Location>& found) {
        if (found && !found->supernodes.empty()) {
          notice.signals.set_reported_supernodes(found->supernodes);
        } else if (found && found->forwarder != Address{}) {
          notice.signals.set_reported_supernodes({found->forwarder});
        }
      }));
}

void InboxNotifier::update_notices(Schedule& schedule) {
  const TimePoint now = schedule.now;
  if (context_.directory.get_session() == nullptr) {
    waiting_users_.clear();
    notices_.clear();
  }
  while (!waiting_users_.empty() && start_limiter_.try_consume(now, start_rate)) {
    // A notice that is still being sent may have arrived before this change.
    notices_.remove_if([&](const Notice& notice) { return notice.user == waiting_users_.front(); });
    notices_.emplace_back(context_, waiting_users_.front());
    waiting_users_.erase(waiting_users_.begin());
  }
  if (!waiting_users_.empty()) {
    schedule.add_deadline(now + from_seconds(1 / start_rate.units_per_second));
  }
  notices_.remove_if([&](const Notice& notice) {
    return notice.round_count == round_count_max &&
           schedule.is_due(notice.round_time + round_interval * 3 / 4);
  });
  for (Notice& notice : notices_) {
    if (notice.round_count < round_count_max &&
        schedule.is_due(notice.round_time + round_interval)) {
      start_round(now, notice);
      schedule.add_deadline(now + round_interval * 3 / 4);
    }
    notice.signals.send_signal(schedule, round_interval, [&] {
      wire::Writer payload;
      payload.write(call::SignalType::inbox_notice, notice.id).pad_to(payload_size);
      return to_bytes(payload.get_view());
    });
  }
}

}  // namespace cedarline::peer
