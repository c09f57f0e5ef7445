#include "supernode/index/group_sessions.hpp"

namespace cedarline::presence {
namespace {

/// Batches the subscriptions of clients that arrive together.
constexpr int subscription_polls_per_cycle = 4;
/// Gives the pings that a failure triggers time to update the view.
constexpr Duration reopen_delay = 250ms;
constexpr std::size_t session_detachments_max = 10'000;
/// Changing members evens out their load, and bounds how long one can withhold records.
constexpr Duration session_lifetime_min = 3min;
constexpr Duration session_lifetime_max = 10min;

}  // namespace

void GroupSessions::update_groups(TimePoint now) {
  const std::uint32_t depth = membership_.get_depth();
  const std::uint32_t group_count = 1U << depth;
  if (sessions_.size() == group_count) {
    return;
  }
  const auto old_sessions = std::exchange(sessions_, std::vector<Session>(group_count));
  timers_.clear();
  for (std::uint32_t index = 0; index < group_count; ++index) {
    sessions_[index].group = {depth, index};
    sessions_[index].poll_time = now + reopen_delay;
    schedule_session(now, sessions_[index]);
  }
  for (const Session& session : old_sessions) {
    for (const link::SessionId& client : session.detachments) {
      report_detachment(now, client);
    }
  }
}

GroupSessions::Session& GroupSessions::get_session(UserId user) {
  return sessions_.at(membership_.get_group(get_position(user)).index);
}

void GroupSessions::publish_record(TimePoint now, const Record& record) {
  if (record.version <= get_version(published_.find_record(record.get_user()))) {
    return;
  }
  published_.store_record(now, record);
  Session& session = get_session(record.get_user());
  session.publications.queue_record(record.get_user());
  schedule_session(now, session);
}

void GroupSessions::report_detachment(TimePoint now, const link::SessionId& client) {
  Session& session = get_session(client.user);
  if (session.detachments.size() < session_detachments_max) {
    session.detachments.push_back(client);
    schedule_session(now, session);
  }
}

void GroupSessions::mark_watch_changed(TimePoint now, UserId user) {
  Session& session = get_session(user);
  if (session.member != Lease{}) {
    session.subscription.mark_changed(user);
    session.poll_time = std::min(session.poll_time, now + get_poll_cycle(session.group.depth) /
                                                              subscription_polls_per_cycle);
    schedule_session(now, session);
  }
}

pb::Response GroupSessions::handle_updates(TimePoint now, const pb::Updates& message) {
  const auto updates = parse_updates(as_byte_view(message.batch()));
  if (!updates || message.stream_id() == 0) {
    ++context_.drops.malformed;
    return make_refusal();
  }
  for (const Update& update : *updates) {
    Subscription& subscription = get_session(update.user).subscription;
    if (subscription.get_id() != StreamId{message.stream_id()}) {
      return make_refusal();
    }
    if (subscription.try_accept_round(message.round()) && !watches_.handle_update(now, update)) {
      mark_watch_changed(now, update.user);
    }
  }
  return {};
}

Lease GroupSessions::get_member(TimePoint now, UserId user) {
  const Session& session = get_session(user);
  return is_member_suitable(now, session) ? session.member
                                          : membership_.select_member(now, session.group);
}

bool GroupSessions::is_member_suitable(TimePoint now, const Session& session) const {
  return session.member != Lease{} && membership_.is_live(session.member) &&
         membership_.find_host_group(now, session.group)
             .contains(get_position(get_address(session.member)));
}

void GroupSessions::open_session(TimePoint now, Session& session) {
  session.member = membership_.select_member(now, session.group, {&session.member, 1});
  session.subscription = Subscription(context_.random);
  session.publications = {};
  session.detachments_in_flight_count = 0;
  session.poll_time = now;
  session.expiry = now + context_.random.draw_duration(session_lifetime_min, session_lifetime_max);
  for (const UserId user : watches_.list_watched(session.group)) {
    session.subscription.mark_changed(user);
  }
  for (const UserId user : published_.list_stored(session.group)) {
    session.publications.queue_offer(user);
  }
}

void GroupSessions::schedule_session(TimePoint now, Session& session) {
  TimePoint due_time =
      session.subscription.is_request_in_flight() ? no_deadline : session.poll_time;
  if (session.member != Lease{}) {
    due_time = session.has_unsent_detachments()
                   ? now
                   : std::min(due_time, session.publications.get_ready_time());
  }
  // A session that is already due keeps its turn.
  due_time = std::max(due_time, std::min(now, session.timer));
  if (due_time == session.timer) {
    return;
  }
  timers_.erase({session.timer, session.group.index});
  session.timer = due_time;
  if (due_time != no_deadline) {
    timers_.emplace(due_time, session.group.index);
  }
}

bool GroupSessions::send_next(TimePoint now) {
  if (poll_timeout() > now) {
    return false;
  }
  Session& session = sessions_[timers_.extract(timers_.begin()).value().second];
  session.timer = no_deadline;
  if (now >= session.expiry || !is_member_suitable(now, session)) {
    open_session(now, session);
  }
  if (!session.subscription.is_request_in_flight() && session.poll_time <= now) {
    send_poll(now, session);
  }
  if (session.has_unsent_detachments()) {
    send_detachments(now, session);
  }
  if (session.publications.get_ready_time() <= now) {
    send_publications(now, session);
  }
  schedule_session(now, session);
  return true;
}

void GroupSessions::send_poll(TimePoint now, Session& session) {
  // The jitter spreads the polls of sessions that were opened together.
  const Duration cycle = get_poll_cycle(session.group.depth);
  session.poll_time = now + context_.random.draw_duration(cycle * 4 / 5, cycle);
  pb::Request request = session.subscription.take_request(
      [this](UserId user) { return watches_.get_held_version(user); });
  send_request(now, session, std::move(request),
               [this](TimePoint time, Session& current, const pb::Response& response) {
                 current.subscription.acknowledge_request();
                 if (current.subscription.has_changes()) {
                   current.poll_time = time;
                 }
                 if (response.is_overloaded()) {
                   current.expiry = time;
                 }
                 membership_.handle_summary(time, current.member, current.group, response);
               });
}

void GroupSessions::send_publications(TimePoint now, Session& session) {
  auto request = session.publications.take_request(now, published_);
  if (!request) {
    return;
  }
  const bool is_offer = request->has_offer();
  if (!is_offer) {
    request->set_publication(std::string(request->gossip()));
  }
  send_request(now, session, std::move(*request),
               [is_offer](TimePoint, Session& current, const pb::Response& response) {
                 current.publications.handle_response(is_offer, response);
               });
}

void GroupSessions::send_detachments(TimePoint now, Session& session) {
  pb::Request request;
  VersionListWriter writer(*request.mutable_detachments());
  std::size_t& count = session.detachments_in_flight_count;
  for (; count < session.detachments.size() && writer.has_room(); ++count) {
    writer.append_version(session.detachments[count].user, {session.detachments[count].epoch});
  }
  send_request(
      now, session, std::move(request), [](TimePoint, Session& current, const pb::Response&) {
        const auto sent_count =
            static_cast<std::ptrdiff_t>(std::exchange(current.detachments_in_flight_count, 0));
        current.detachments.erase(current.detachments.begin(),
                                  current.detachments.begin() + sent_count);
      });
}

void GroupSessions::send_request(TimePoint now, const Session& session, pb::Request request,
                                 ResponseHandler handler) {
  messenger_.send_to_supernode(
      now, get_address(session.member), std::move(request),
      [this, index = session.group.index, stream = session.subscription.get_id(),
       handler = std::move(handler)](TimePoint time, const pb::Response* response) {
        if (index >= sessions_.size() || sessions_[index].subscription.get_id() != stream) {
          return;
        }
        Session& current = sessions_[index];
        if (response != nullptr && !response->is_refused()) {
          handler(time, current, *response);
        } else {
          membership_.report_failure(time, std::exchange(current.member, {}));
          current.subscription = {};
          current.poll_time = time + reopen_delay;
        }
        schedule_session(time, current);
      });
}

}  // namespace cedarline::presence
