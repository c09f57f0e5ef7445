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
/// After this many members that are loading, the whole group may be new.
constexpr std::uint32_t redirections_max = 2;
/// With fewer groups the abandoned streams and links are few, and a new draw evens out the load.
constexpr std::uint32_t member_retention_depth_min = 6;

}  // namespace

void GroupSessions::update_groups(TimePoint now) {
  const std::uint32_t depth = membership_.get_depth();
  const std::uint32_t group_count = 1U << depth;
  if (sessions_.size() == group_count) {
    return;
  }
  const auto old_sessions = std::exchange(sessions_, std::vector<Session>(group_count));
  timers_.clear();
  retained_members_.clear();
  for (std::uint32_t index = 0; index < group_count; ++index) {
    sessions_[index].group = {depth, index};
    sessions_[index].poll_time = now + reopen_delay;
    schedule_session(now, sessions_[index]);
  }
  for (const Session& session : old_sessions) {
    if (depth >= member_retention_depth_min && depth > session.group.depth &&
        session.expiry > now && session.group.contains(get_lease_position(session.member)) &&
        membership_.is_live(session.member)) {
      retained_members_[membership_.get_group(get_lease_position(session.member)).index] = {
          session.member, session.subscription.get_id()};
    }
    for (const link::SessionId& client : *session.detachments) {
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
  published_.store_entry({share_record(context_.record_pool, record)});
  Session& session = get_session(record.get_user());
  session.open_publications().queue_record(record.get_user());
  schedule_session(now, session);
}

void GroupSessions::report_detachment(TimePoint now, const link::SessionId& client) {
  Session& session = get_session(client.user);
  if (session.detachments->size() < session_detachments_max) {
    session.detachments.get_mutable().push_back(client);
    schedule_session(now, session);
  }
}

void GroupSessions::mark_watch_changed(TimePoint now, UserId user) {
  Session& session = get_session(user);
  if (session.member != Lease{}) {
    session.subscription.mark_changed(user);
    session.poll_time =
        std::min(session.poll_time,
                 round_down_to_maintenance(
                     now + get_poll_cycle(session.group.depth) / subscription_polls_per_cycle +
                     maintenance_interval / 2));
    schedule_session(now, session);
  }
}

void GroupSessions::mark_watch_removed(UserId user) {
  if (Session& session = get_session(user); session.member != Lease{}) {
    session.subscription.mark_changed(user);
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
  // Gossip brings the own group's records anyway, so a subscription to itself costs no uplink.
  const bool selects_itself = session.group == membership_.get_own_group() &&
                              session.member != membership_.get_own_lease() &&
                              membership_.is_uplink_limited(session.group);
  session.member = selects_itself
                       ? membership_.get_own_lease()
                       : membership_.select_member(now, session.group, {&session.member, 1});
  if (const auto retained = retained_members_.find(session.group.index);
      retained != retained_members_.end() && membership_.is_live(retained->second.member)) {
    session.member = retained->second.member;
  } else if (const auto member = membership_.take_first_member(now, session.group)) {
    session.member = *member;
  } else {
    messenger_.charge_handshake(now);
  }
  session.subscription = Subscription(context_.random);
  session.publications = {};
  session.detachments_in_flight_count = 0;
  session.poll_time = now;
  session.expiry = now + context_.random.draw_duration(session_lifetime_min, session_lifetime_max);
  for (const UserId user : watches_.list_watched(session.group)) {
    session.subscription.mark_changed(user);
  }
  for (const UserId user : published_.list_users(session.group)) {
    session.open_publications().queue_offer(user);
  }
}

void GroupSessions::schedule_session(TimePoint now, Session& session) {
  TimePoint due_time =
      session.subscription.is_request_in_flight() ? no_deadline : session.poll_time;
  if (session.member != Lease{}) {
    due_time =
        session.has_unsent_detachments() ? now : std::min(due_time, session.get_publication_time());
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
  if (session.get_publication_time() <= now) {
    send_publications(now, session);
  }
  schedule_session(now, session);
  return true;
}

void GroupSessions::send_poll(TimePoint now, Session& session) {
  // The jitter spreads the polls of sessions that were opened together.
  const Duration cycle = get_poll_cycle(session.group.depth);
  session.poll_time =
      round_down_to_maintenance(now + cycle) -
      context_.random.draw_duration({}, cycle / 8) / maintenance_interval * maintenance_interval;
  pb::Request request = session.subscription.take_request(
      [this](UserId user) { return watches_.get_held_version(user); });
  pb::Subscribe& subscribe = *request.mutable_subscribe();
  if (const auto retained = retained_members_.extract(session.group.index)) {
    subscribe.set_replaced_stream_id(to_underlying(retained.mapped().stream));
  }
  subscribe.set_roster_digest(membership_.compute_digest(session.group));
  subscribe.set_requires_loaded_member(subscribe.sequence() == 0 &&
                                       session.redirection_count < redirections_max &&
                                       !membership_.is_uplink_limited(session.group));
  send_request(now, session, std::move(request));
}

void GroupSessions::send_publications(TimePoint now, Session& session) {
  if (auto request = session.publications->take_request(now, published_)) {
    if (request->has_gossip()) {
      request->set_publication(std::string(request->gossip()));
    }
    send_request(now, session, std::move(*request));
  }
}

void GroupSessions::send_detachments(TimePoint now, Session& session) {
  pb::Request request;
  VersionListWriter writer(*request.mutable_detachments());
  std::uint32_t& count = session.detachments_in_flight_count;
  for (; count < session.detachments->size() && writer.has_room(); ++count) {
    const auto [user, epoch] = (*session.detachments)[count];
    writer.append_version(user, {epoch});
  }
  send_request(now, session, std::move(request));
}

void GroupSessions::handle_response(TimePoint now, Session& session,
                                    pb::Request::BodyCase request_kind,
                                    const pb::Response& response) {
  if (request_kind == pb::Request::kSubscribe) {
    handle_poll_response(now, session, response);
  } else if (request_kind == pb::Request::kDetachments) {
    const std::uint32_t sent_count = std::exchange(session.detachments_in_flight_count, 0);
    std::vector<link::SessionId>& detachments = session.detachments.get_mutable();
    detachments.erase(detachments.begin(), detachments.begin() + sent_count);
    session.detachments.reset_if_empty();
  } else {
    session.publications->handle_response(request_kind == pb::Request::kOffer, response);
    if (session.publications->is_idle()) {
      session.publications.reset();
    }
  }
}

void GroupSessions::handle_poll_response(TimePoint now, Session& session,
                                         const pb::Response& response) {
  session.subscription.acknowledge_request();
  const bool has_invalid_updates =
      response.has_updates() && handle_updates(now, response.updates()).is_refused();
  session.redirection_count = response.is_loading() ? session.redirection_count + 1 : 0;
  const bool is_redirected = response.is_loading() && session.redirection_count <= redirections_max;
  if (is_redirected || session.subscription.has_changes()) {
    session.poll_time = now;
  }
  if (response.is_loading() || response.is_overloaded() || has_invalid_updates) {
    session.expiry = now;
  }
  membership_.handle_summary(now, session.member, session.group, response);
}

void GroupSessions::send_request(TimePoint now, const Session& session, pb::Request request) {
  const pb::Request::BodyCase request_kind = request.body_case();
  messenger_.send_to_supernode(
      now, get_address(session.member), std::move(request),
      [this, index = session.group.index, request_kind, stream = session.subscription.get_id()](
          TimePoint time, const pb::Response* response) {
        if (index >= sessions_.size() || sessions_[index].subscription.get_id() != stream) {
          return;
        }
        Session& current = sessions_[index];
        if (response != nullptr && !response->is_refused()) {
          handle_response(time, current, request_kind, *response);
        } else {
          membership_.report_failure(time, std::exchange(current.member, {}));
          current.subscription = {};
          current.poll_time = time + reopen_delay;
        }
        schedule_session(time, current);
      });
}

}  // namespace cedarline::presence
