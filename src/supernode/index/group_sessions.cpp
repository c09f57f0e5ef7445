#include "supernode/index/group_sessions.hpp"

namespace cedarline::presence {
namespace {

/// A poll keeps the link and the stream open, and takes the place of every third Check.
constexpr Duration poll_interval = 3 * member_check_interval_max - 2 * maintenance_interval;
static_assert(poll_interval + check_delay_max < index_link_idle_timeout);
/// Up to this depth a supernode watches so much of its own group that a subscription elsewhere
/// would cost as much as its own load.
constexpr std::uint32_t local_service_depth_max = 2;
/// A load usually ends sooner. After it, the own table is left for a member with less delay.
constexpr Duration local_delay_duration_max = 10s;

/// Of searches for a member with less delay. In a cold start there is none, in any group.
constexpr Rate move_rate{.units_per_second = 8, .burst_units = 32};

/// Changing members evens out their load, and bounds how long one can withhold records.
Duration draw_session_lifetime(Random& random) {
  constexpr Duration session_lifetime_max = 20min;
  return random.draw_duration(session_lifetime_max / 4, session_lifetime_max);
}

}  // namespace

void GroupSessions::run_maintenance(TimePoint now, Duration own_staleness) {
  start_time_ = sessions_.empty() ? now : start_time_;
  if (own_staleness <= service_delay_max || sessions_.empty()) {
    local_service_time_ = now;
  }
  if (sessions_.size() != 1U << membership_.get_depth()) {
    reset_sessions(now);
  }
  for (const Lease lease : membership_.take_ended_leases()) {
    if (Session& session = sessions_[membership_.get_group(get_lease_position(lease)).index];
        session.member == lease) {
      queue_session(session);
    }
  }
  for (std::size_t index = 0; index < due_times_.size(); ++index) {
    if (due_times_[index] <= now) {
      queue_session(sessions_[index]);
    }
  }
}

void GroupSessions::release_reports(TimePoint now) {
  for (const auto& [user, version, lease] : publications_.release_reports(now)) {
    mark_publication_queued(user);
    if (lease == membership_.get_own_lease()) {
      report_repeater_.add_report(now, user, version);
    }
  }
  report_repeater_.send_repetitions(now, [this](UserId user) { return get_lookup_member(user); });
}

void GroupSessions::reset_sessions(TimePoint now) {
  const std::uint32_t depth = membership_.get_depth();
  auto old_sessions = std::exchange(sessions_, std::vector<Session>(1U << depth));
  due_times_.assign(sessions_.size(), now);
  queued_groups_.clear();
  for (std::uint32_t index = 0; index < sessions_.size(); ++index) {
    sessions_[index] = {.group = {depth, index}, .search_time = now};
    if (publications_.compute_range_digest(sessions_[index].group.get_range()) != 0) {
      sessions_[index].list_position = sessions_[index].group.get_first();
    }
  }
  if (!old_sessions.empty()) {
    const auto confirmation_time =
        std::ranges::min_element(old_sessions, {}, &Session::confirmation_time)->confirmation_time;
    for (Session& session : sessions_) {
      session.confirmation_time = confirmation_time;
    }
  }
  unloaded_count_ = std::ranges::count(sessions_, TimePoint::min(), &Session::confirmation_time);
  for (const Session& old_session : old_sessions) {
    close_stream(now, old_session);
    // The link to this member is open.
    Session& session =
        sessions_[membership_.get_group(get_lease_position(old_session.member)).index];
    if (session.member == Lease{} && is_member_suitable(now, session, old_session.member)) {
      set_member(now, session, old_session.member);
    }
  }
}

GroupSessions::Session* GroupSessions::find_session(const Address& member,
                                                    std::uint32_t stream_id) {
  const std::uint32_t index = get_group_index(stream_id);
  return stream_id != 0 && index < sessions_.size() &&
                 sessions_[index].subscription.get_id() == StreamId{stream_id} &&
                 get_address(sessions_[index].member) == member
             ? &sessions_[index]
             : nullptr;
}

void GroupSessions::queue_session(Session& session) {
  if (!std::exchange(session.is_queued, true)) {
    queued_groups_.push_back(session.group.index);
  }
}

void GroupSessions::schedule_session(Session& session) {
  due_times_[session.group.index] =
      std::min(session.search ? no_deadline : session.search_time,
               session.member != Lease{} ? session.poll_time : no_deadline);
}

void GroupSessions::mark_watch_changed(TimePoint now, UserId user) {
  if (Session& session = get_session(user); session.member != Lease{}) {
    session.subscription.mark_changed(user);
    // The wait batches the subscriptions of clients that arrive together.
    session.poll_time =
        std::min(session.poll_time,
                 now + get_check_interval(session.group.depth) / 4 - maintenance_interval);
    schedule_session(session);
  }
}

void GroupSessions::verify_member(TimePoint now, UserId user) {
  Session& session = get_session(user);
  session.poll_time = now;
  queue_session(session);
}

Lease GroupSessions::get_lookup_member(UserId user) {
  const Session& session = get_session(user);
  return membership_.is_live(session.lookup_member) ? session.lookup_member : session.member;
}

std::uint64_t GroupSessions::compute_unconfirmed_ranges(TimePoint now) const {
  // The members of a new pool confirm nothing until their clients could have published.
  const TimePoint first_time = start_time_ + handover_duration;
  std::uint64_t ranges = 0;
  for (const Session& session : sessions_) {
    if (std::max(session.confirmation_time, first_time) + unconfirmed_duration_max <= now) {
      const std::uint64_t last_bit = get_range_bit(UserId{session.group.get_last()});
      ranges |= last_bit | (last_bit - get_range_bit(UserId{session.group.get_first()}));
    }
  }
  return ranges;
}

// A loading member reports nothing of its uplink.
void GroupSessions::update_median_member_delay() {
  std::vector<Duration> delays;
  for (const Session& session : sessions_) {
    if (const Duration delay = session.member_delay_ms * 1ms;
        session.member != Lease{} && session.member != membership_.get_own_lease() &&
        session.lookup_member == session.member && delay < loading_delay) {
      delays.push_back(delay);
    }
  }
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, median);
  median_member_delay_ = delays.empty() ? Duration::max() : *median;
}

bool GroupSessions::is_served_locally(TimePoint now, const Session& session) const {
  return session.group.depth <= local_service_depth_max &&
         session.group == membership_.get_own_group() &&
         now < local_service_time_ + local_delay_duration_max;
}

bool GroupSessions::is_member_suitable(TimePoint now, const Session& session, Lease member) const {
  if (is_served_locally(now, session)) {
    return member == membership_.get_own_lease();
  }
  const Position position = get_lease_position(member);
  return membership_.is_live(member) && membership_.is_holder(now, member) &&
         (session.group.contains(position) ||
          membership_.find_host_group(now, session.group).contains(position));
}

void GroupSessions::start_search(TimePoint now, Session& session) {
  if (is_served_locally(now, session)) {
    if (session.member == Lease{}) {
      set_member(now, session, membership_.get_own_lease());
    }
    session.search_time = no_deadline;
    return;
  }
  if (membership_.get_member_count() == 1 && membership_.is_joining(now)) {
    session.search_time = now + maintenance_interval / 2;  // There is nobody to ask yet.
    return;
  }
  // Members often fail together, so each failure widens the search: 1, 4, then 16 probes.
  session.search = std::make_shared<Search>();
  const std::size_t probe_count = std::size_t{1} << (2 * session.failure_count);
  session.search->open_count = membership_.probe_group(
      now, session.group, probe_count, session.member,
      [this, index = session.group.index, search = std::weak_ptr(session.search)](
          TimePoint time, const Membership::Candidate& candidate) {
        if (!search.expired()) {
          handle_probe(time, sessions_[index], candidate);
        }
      });
  session.search->accepts_loading_member =
      session.search->open_count < probe_count || session.failure_count > 0;
  if (session.search->open_count == 0) {
    session.search = nullptr;
    session.search_time = now + draw_session_lifetime(context_.random);
  }
}

void GroupSessions::handle_probe(TimePoint now, Session& session,
                                 const Membership::Candidate& candidate) {
  Search& search = *session.search;
  search.best = std::ranges::min(search.best, candidate, {}, &Membership::Candidate::delay);
  const auto [lease, delay] = search.best;
  // A move must halve the delay, with the time to send the subscription again. Otherwise pollers
  // would circulate among members that are all overloaded.
  const bool is_improvement =
      lease != Lease{} && 2 * delay + messenger_.get_budget().get_delay() <=
                              std::max<Duration>(session.member_delay_ms * 1ms, service_delay_max);
  // A loading member is used only if there is no other.
  const bool is_adequate = session.member == Lease{}
                               ? delay < loading_delay
                               : is_improvement && delay <= service_delay_max / 2;
  if (--search.open_count > 0 && !is_adequate) {
    return;
  }
  const bool is_accepted =
      is_adequate || (session.member == Lease{} ? lease != Lease{} && search.accepts_loading_member
                                                : is_improvement);
  session.search = nullptr;
  if (is_accepted) {
    set_member(now, session, lease);
  } else if (session.member == Lease{}) {
    session.record_failure();
    queue_session(session);
  } else {
    session.search_time = now + draw_session_lifetime(context_.random);
    session.move_time_min = now + service_delay_max;
    schedule_session(session);
  }
}

void GroupSessions::close_stream(TimePoint now, const Session& session) {
  if (membership_.is_live(session.member)) {
    pb::Request request;
    request.set_closed_stream_id(to_underlying(session.subscription.get_id()));
    messenger_.send_to_supernode(now, get_address(session.member), std::move(request));
  }
}

void GroupSessions::set_member(TimePoint now, Session& session, Lease member) {
  if (member != session.member) {
    close_stream(now, session);
    // The member may not have broadcast what it has acknowledged.
    if (session.member != Lease{} &&
        (member == Lease{} || session.member_delay_ms * 1ms > service_delay_max)) {
      session.list_position = session.group.get_first();
    }
    session.search = nullptr;
    session.search_time =
        now + (member != Lease{} ? draw_session_lifetime(context_.random) : Duration{});
    session.move_time_min = now + comparison_interval;
    session.member_delay_ms = 0;
    session.member = member;
  }
  const auto stream =
      static_cast<StreamId>(((context_.random() | 1U) << depth_max) | session.group.index);
  client_feed_.erase_closed_subscriptions(now, session.group.get_range());
  session.subscription =
      member != Lease{} ? Subscription(stream, client_feed_.list_users(session.group.get_range()))
                        : Subscription();
  session.poll_time = now;
  queue_session(session);
}

// Sessions go before broadcasts and repairs. After a mass failure, the searches of 1,024 would hold
// those up for half a minute at the least rate.
std::size_t GroupSessions::estimate_backlog() const {
  constexpr std::size_t uncounted_session_count = 128;
  constexpr std::size_t search_size = 4 * (crypto::ticket_size_max + datagram_overhead);
  return (std::max(queued_groups_.size(), uncounted_session_count) - uncounted_session_count) *
         search_size;
}

bool GroupSessions::send_next(TimePoint now) {
  if (queued_groups_.empty()) {
    return false;
  }
  Session& session = sessions_[queued_groups_.front()];
  queued_groups_.pop_front();
  session.is_queued = false;
  if (session.member != Lease{} && !is_member_suitable(now, session, session.member)) {
    session.record_failure();
    set_member(now, session, {});
  } else if (!session.search && now >= session.search_time) {
    start_search(now, session);
    queue_session(session);
  } else if (session.member != Lease{} && send_session_request(now, session)) {
    queue_session(session);
  }
  schedule_session(session);
  return true;
}

bool GroupSessions::send_session_request(TimePoint now, Session& session) {
  if (const Bytes batch = publications_.take_batch(session.group.get_range()); !batch.empty()) {
    send_publication(now, session, batch);
  } else if (session.list_position) {
    request_publications(now, session);
  } else if (now >= session.poll_time && session.subscription.can_send()) {
    send_subscription(now, session);
  } else {
    return false;
  }
  return true;
}

void GroupSessions::send_subscription(TimePoint now, Session& session) {
  // Departed clients' users stay watched until a request can carry their removal.
  if (now >= session.removal_time) {
    session.removal_time = now + poll_interval / 2;
    client_feed_.erase_closed_subscriptions(now, session.group.get_range());
  }
  pb::Request request = session.subscription.take_request(
      [this](UserId user) { return watches_.get_held_version(user); });
  session.request_time = now;
  session.poll_time = session.subscription.has_changes() ? now : now + poll_interval;
  const auto& added = request.subscribe().added().users();
  ResponseHandler handler = [this, users = std::vector(added.begin(), added.end())](
                                TimePoint time, Session& current, const pb::Response& response) {
    if (response.is_refused()) {
      handle_refusal(time, current);
      return;
    }
    current.subscription.acknowledge_request();
    for (std::uint32_t index = 0; index < users.size(); ++index) {
      if (!std::ranges::binary_search(response.awaited(), index)) {
        watches_.confirm_user(UserId{users[index]});
      }
    }
    queue_session(current);
    handle_check(time, get_address(current.member), response.check());
  };
  send_request(now, session, std::move(request), std::move(handler));
}

void GroupSessions::handle_refusal(TimePoint now, Session& session) {
  // A member closes a stream whose updates were not acknowledged. A second refusal is a failure.
  const bool has_failed = now < session.move_time_min;
  if (has_failed) {
    membership_.report_failure(now, session.member);
  }
  set_member(now, session, has_failed ? Lease{} : session.member);
  session.search_time = std::max(session.search_time, now + maintenance_interval);
  session.move_time_min = now + service_delay_max;
}

void GroupSessions::send_publication(TimePoint now, Session& session, const Bytes& batch) {
  pb::Request request;
  request.set_publication(batch.data(), batch.size());
  send_request(now, session, std::move(request),
               [this, batch](TimePoint time, Session& current, const pb::Response& response) {
                 report_repeater_.handle_response(current.member, batch, response);
                 // The client has moved, or has been reported detached and must publish a higher
                 // version.
                 for (const auto& [user, version] : read_versions(response.versions())) {
                   if (version > publications_.get_version(user)) {
                     publications_.erase_record(user);
                     client_feed_.request_check(time, SubscriberKey{to_underlying(user)});
                   }
                 }
               });
}

void GroupSessions::request_publications(TimePoint now, Session& session) {
  const Range range{*std::exchange(session.list_position, std::nullopt), session.group.get_last()};
  pb::Request request;
  request.mutable_publications()->set_first(range.first);
  request.mutable_publications()->set_last(range.last);
  session.publication_comparison_time = now + sweep_interval;
  send_request(now, session, std::move(request),
               [this, range](TimePoint time, Session& current, const pb::Response& response) {
                 if (response.is_refused() || !range.contains(response.last())) {
                   return;
                 }
                 publications_.queue_differences({range.first, response.last()},
                                                 read_versions(response.versions()),
                                                 !membership_.is_handover_open(time));
                 if (response.last() < range.last) {
                   current.list_position = response.last() + 1;
                 }
                 queue_session(current);
               });
}

void GroupSessions::send_request(TimePoint now, const Session& session, pb::Request request,
                                 ResponseHandler handler) {
  const Address member = get_address(session.member);
  messenger_.send_to_supernode(
      now, member, std::move(request),
      [this, member, stream = session.subscription.get_id(), handler = std::move(handler)](
          TimePoint time, const pb::Response* response) {
        Session* current = find_session(member, to_underlying(stream));
        if (current != nullptr && response != nullptr) {
          handler(time, *current, *response);
        } else if (current != nullptr) {
          membership_.report_failure(time, current->member);
          current->record_failure();
          set_member(time, *current, {});
        }
      });
}

pb::Response GroupSessions::handle_updates(TimePoint now, const Address& sender,
                                           const pb::Updates& message) {
  Session* session = find_session(sender, message.stream_id());
  const auto updates = parse_updates(as_byte_view(message.batch()));
  context_.drops.malformed += updates ? 0 : 1;
  if (session == nullptr || !updates) {
    return make_refusal();
  }
  if (session->subscription.try_accept_round(message.round())) {
    for (const Update& update : *updates) {
      if (session->group.contains(get_position(update.user)) && !watches_.handle_update(update)) {
        mark_watch_changed(now, update.user);
      }
    }
  }
  return {};
}

void GroupSessions::handle_check(TimePoint now, const Address& sender, const pb::Check& check) {
  Session* found = find_session(sender, check.stream_id());
  if (found == nullptr) {
    return;
  }
  Session& session = *found;
  const Range range = session.group.get_range();
  membership_.handle_summary(now, session.member, session.group, check);
  session.failure_count = 0;
  session.lookup_member = session.member;
  session.member_delay_ms = check.delay_ms();
  if (check.delay_ms() * 1ms > service_delay_max && now >= session.move_time_min &&
      !session.search && move_limiter_.try_consume(now, move_rate)) {
    session.record_failure();
    session.search_time = now;
  }
  if (!session.subscription.has_changes()) {
    session.poll_time = std::min(now + get_check_interval(check.depth()) + check_delay_max,
                                 session.request_time + poll_interval);
  }
  if (now >= session.publication_comparison_time && check.depth() == session.group.depth &&
      !check.lacks_publication_digest() &&
      check.publication_digest() != publications_.compute_range_digest(range)) {
    session.list_position = range.first;
  }
  if (now >= session.watch_comparison_time && session.subscription.is_comparable(check)) {
    session.watch_comparison_time = now + member_check_interval_max - check_delay_max;
    if (check.digest() != watches_.compute_range_digest(range)) {
      set_member(now, session, session.member);
    }
  }
  if (const TimePoint time = get_confirmation_time(now, check);
      session.subscription.is_loaded() && time > session.confirmation_time) {
    unloaded_count_ -= std::exchange(session.confirmation_time, time) == TimePoint::min() ? 1 : 0;
  }
  if (!check.is_incomplete() && session.subscription.is_open() &&
      session.subscription.is_comparable(check)) {
    watches_.confirm_range(range);
  }
  session.subscription.limit_round(check);
  if (session.list_position || !is_member_suitable(now, session, session.member)) {
    queue_session(session);
  }
  schedule_session(session);
}

}  // namespace cedarline::presence
