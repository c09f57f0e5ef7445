#include "supernode/index/client_service.hpp"

#include <limits>
#include <numeric>

#include "protocol/presence/lag_bound.hpp"

namespace cedarline::presence {
namespace {

// For each client. A request over its limit is not answered, so its retransmission waits.
constexpr Rate publication_rate{.units_per_second = 1 / to_seconds(publication_interval_min),
                                .burst_units = 10};
/// The burst holds the longest contact list twice.
constexpr Rate subscription_rate{.units_per_second = 20, .burst_units = 120};
/// A client that is a supernode also looks up the recipients of takeover notices.
constexpr Rate lookup_rate{.units_per_second = 20, .burst_units = 40};
/// The distinct users that a server watches in one group. It must stay within its quota at a
/// member, with room for removals in transit, or all of its clients would lose that group.
constexpr std::size_t group_users_max = poller_subscriptions_max - 5000;
/// At depth 0 it is its own member. The rest of that table is for pollers too small to be evicted.
constexpr std::size_t local_users_max = 280'000;
/// For all senders together. Each ticket costs one signature verification.
constexpr Rate ticket_rate{.units_per_second = 200, .burst_units = 200};

/// A refused client tries its other attachments in this time. If it returns, they are no better.
constexpr Duration refusal_duration_max = 3s;
/// Past it, clients that have been admitted are asked to move.
constexpr Duration shedding_delay = 2 * service_delay_max;

/// A client's timeout allows for a shorter pause of this process.
constexpr Duration pause_duration_min = attachment::request_timeout;
/// From the end of a pause until the clients that stopped during it are reported everywhere.
constexpr Duration pause_recovery_duration = handover_duration + 2 * bound::paced_hop;
/// After a longer pause those reports may exceed presence_lag_max, so no Check confirms a record
/// before them.
constexpr Duration confirmed_pause_duration_max =
    presence_lag_max - bound::crash_detection - pause_recovery_duration;

/// A sign-out may come from a replaced session, and must not overtake its successor's first record.
/// That follows the grant, a handshake, an attachment and a subscription.
constexpr Duration sign_out_report_delay = 5 * bound::round_trip;
/// A replaced device that returns may publish just before it learns of the takeover. That record is
/// false, and must be gone 5 s after the return.
constexpr Duration fresh_record_age_max = 3s;
constexpr Duration fresh_record_report_delay = 2s;

SubscriberKey make_key(UserId user) { return SubscriberKey{to_underlying(user)}; }

std::size_t get_quarter_index(UserId user) {
  return get_position(user) >> (std::numeric_limits<Position>::digits - 2);
}

}  // namespace

ClientService::ClientService(overlay::Context& context, overlay::SupernodeHost& host,
                             Messenger& messenger, Membership& membership)
    : context_(context),
      host_(host),
      messenger_(messenger),
      membership_(membership),
      feed_(messenger, *this, link::Channel::presence_client, client_subscriptions_max),
      watches_(feed_, context.record_pool),
      publications_(context.record_pool),
      sessions_(context, messenger, membership, feed_, watches_, publications_),
      lookups_(context, messenger, membership, sessions_) {}

void ClientService::handle_client_attached(TimePoint now, const overlay::AttachedClient& client) {
  const auto [user, epoch] = client.session;
  if (const auto entry = clients_.find(user);
      entry != clients_.end() && entry->second.epoch != epoch) {
    handle_client_detached(now, {{user, entry->second.epoch}}, overlay::DetachReason::superseded);
  }
  feed_.set_link(make_key(user), client.link);
  publications_.cancel_standby_report(client.session);
}

void ClientService::handle_client_detached(TimePoint now, const overlay::AttachedClient& client,
                                           overlay::DetachReason reason) {
  const link::SessionId& session = client.session;
  Duration report_delay = sign_out_report_delay;
  const bool has_record = publications_.get_version(session.user).is_live();
  if (const auto entry = clients_.find(session.user);
      entry != clients_.end() && entry->second.epoch == session.epoch) {
    if (now < entry->second.publication_time + fresh_record_age_max) {
      report_delay = fresh_record_report_delay;
    }
    // A client that still hears this supernode would otherwise learn of it at its next poll.
    if (const StreamId stream = feed_.get_stream(make_key(session.user));
        stream != StreamId{} && reason == overlay::DetachReason::timed_out) {
      pb::Request request;
      request.set_closed_stream_id(to_underlying(stream));
      messenger_.send_on_link(now, client.link, link::Channel::presence_client, request);
    }
    // A recent record may be from after the takeover, so it must not stand for a whole handover.
    if (reason == overlay::DetachReason::superseded &&
        now < entry->second.publication_time + handover_duration) {
      publications_.withdraw_record(session, now + report_delay);
    }
    release_client(now, session);
    clients_.erase(entry);
  }
  if (reason == overlay::DetachReason::signed_out) {
    publications_.withdraw_record(session, now + report_delay);
  } else if (reason == overlay::DetachReason::timed_out &&
             (now >= timeout_report_time_min_ || !has_record)) {
    // Otherwise the report of release_client stands, which the client's next record voids.
    publications_.withdraw_record(session, std::max(now, timeout_report_time_min_));
  }
}

void ClientService::release_client(TimePoint now, const link::SessionId& session) {
  feed_.close_stream(make_key(session.user));
  // The newer record voids the report, which matters only if the user stops before publishing it.
  if (publications_.get_version(session.user).is_live()) {
    publications_.withdraw_record(
        session, now + handover_duration + std::min(get_delay(), handover_duration));
  }
}

std::optional<pb::Response> ClientService::handle_request(TimePoint now,
                                                          const link::Message& message,
                                                          const pb::Request& request) {
  const overlay::AttachedClient* attached =
      message.session ? host_.find_client(message.session->user) : nullptr;
  if (attached == nullptr || attached->session != *message.session) {
    return make_refusal();
  }
  const link::SessionId session = attached->session;
  Client& client = clients_.try_emplace(session.user, Client{session.epoch}).first->second;
  switch (request.body_case()) {
    case pb::Request::kPublication:
      if (client.publication_limiter.try_consume(now, publication_rate)) {
        return handle_publication(now, client, session, as_byte_view(request.publication()));
      }
      break;
    case pb::Request::kSubscribe:
      // A late copy would displace the current stream until the client's next poll.
      client.newest_stream =
          std::max(client.newest_stream, StreamId{request.subscribe().stream_id()});
      if (client.newest_stream == StreamId{request.subscribe().stream_id()} &&
          client.subscription_limiter.try_consume(now, subscription_rate)) {
        if (!try_admit_subscriber(now, client, session.user, request.subscribe())) {
          feed_.close_stream(make_key(session.user));
          pb::Response refusal = make_refusal();
          refusal.set_is_over_quota(true);
          return refusal;
        }
        return feed_.handle_subscribe(now, make_key(session.user),
                                      {message.source.address, message.link, session.user},
                                      request.subscribe());
      }
      break;
    case pb::Request::kClosedStreamId:
      if (feed_.get_stream(make_key(session.user)) == StreamId{request.closed_stream_id()}) {
        release_client(now, session);
      }
      break;
    case pb::Request::kLookup:
      if (message.request && !lookups_.is_open(*message.request) &&
          client.lookup_limiter.try_consume(now, lookup_rate)) {
        lookups_.start_lookup(now, *message.request, UserId{request.lookup()});
      }
      break;
    default:
      ++context_.drops.malformed;
  }
  return std::nullopt;
}

bool ClientService::try_admit_subscriber(TimePoint now, Client& client, UserId user,
                                         const pb::Subscribe& request) {
  const StreamId stream = feed_.get_stream(make_key(user));
  const bool is_newcomer = stream == StreamId{} || client.refusal_time != TimePoint::min();
  if (request.sequence() != 0 || request.added().users().empty() || !is_newcomer) {
    return true;
  }
  if (now >= client.refusal_time + client_check_interval + refusal_duration_max) {
    client.refusal_time = now;
  }
  if (now < client.refusal_time + refusal_duration_max && is_overloaded(now, service_delay_max)) {
    return false;
  }
  client.refusal_time = TimePoint::min();
  return true;
}

// A backlog alone is no reason to send a client away: in a storm every server may have one, and a
// move adds to it. After a mass failure, the own group may have no other member that has loaded.
bool ClientService::is_overloaded(TimePoint now, Duration delay_max) const {
  const Duration delay = messenger_.get_budget().get_delay();
  return delay > delay_max && std::min(membership_.select_partner(now).delay,
                                       sessions_.get_median_member_delay()) < delay / 2;
}

// The link has authenticated the session, and the group verifies the signatures.
std::optional<pb::Response> ClientService::handle_publication(TimePoint now, Client& client,
                                                              const link::SessionId& session,
                                                              ByteView batch) {
  const auto updates = parse_updates(batch);
  if (!updates || updates->size() != 1 || updates->front().kind != UpdateKind::complete) {
    ++context_.drops.malformed;
    return std::nullopt;
  }
  const Record& record = updates->front().record;
  if (link::SessionId{record.get_user(), record.version.epoch} != session ||
      record.version.is_detached()) {
    ++context_.drops.unauthenticated;
    return std::nullopt;
  }
  const Lease server = record.body.leases.front();
  // The client reaches this supernode at an address that is in no view, so it needs another server.
  if (get_address(server) != get_address(membership_.get_own_lease())) {
    return make_refusal();
  }
  // A record that names an earlier incarnation is replaced after the client's next Check.
  if (server == membership_.get_own_lease()) {
    publications_.store_record(record);
    sessions_.mark_publication_queued(session.user);
  }
  client.publication_time = now;
  return pb::Response{};
}

void ClientService::handle_user_added(TimePoint now, UserId user) {
  ++quarter_user_counts_[get_quarter_index(user)];
  watches_.add_user(user);
  sessions_.mark_watch_changed(now, user);
}

void ClientService::handle_user_removed(TimePoint now, UserId user) {
  --quarter_user_counts_[get_quarter_index(user)];
  watches_.erase_user(user);
  sessions_.mark_watch_changed(now, user);
}

// Past depth 2 a quarter stands for each of its groups. Hashed ids fill the whole table first.
bool ClientService::has_room_for_user(UserId user) const {
  const auto& counts = quarter_user_counts_;
  const std::size_t index = get_quarter_index(user);
  switch (membership_.get_depth()) {
    case 0:
      return std::reduce(counts.begin(), counts.end()) < local_users_max;
    case 1:
      return counts[index] + counts[index ^ 1U] < group_users_max;
    default:
      return counts[index] < group_users_max;
  }
}

Duration ClientService::complete_check(TimePoint now, SubscriberKey key, pb::Check& check) {
  check.set_incarnation(get_incarnation(membership_.get_own_lease()));
  check.set_published_revision(publications_.get_version(UserId{to_underlying(key)}).revision);
  check.set_delay_ms(static_cast<std::uint32_t>(get_delay() / 1ms));
  const UplinkBudget& budget = messenger_.get_budget();
  // Only the clients go that the uplink cannot carry, or the next server would be overloaded.
  const bool should_shed = is_overloaded(now, shedding_delay) &&
                           context_.random.draw_bernoulli(1 - to_seconds(service_delay_max) /
                                                                  to_seconds(budget.get_delay()));
  check.set_unconfirmed_ranges(unconfirmed_ranges_);
  check.set_is_pool_split(split_detector_.get_state() != SplitDetector::State::connected);
  const bool is_current = sessions_.is_mirror_loaded(now) && !is_recovering_from_pause(now);
  raise_age(check, is_current ? Duration{} : Duration::max());
  check.set_is_unsuitable(split_detector_.get_state() == SplitDetector::State::minority ||
                          budget.get_transfer_delay() > service_delay_max || should_shed);
  return client_check_interval;
}

void ClientService::replace_lease(TimePoint now) {
  membership_.replace_own_lease(now);
  sessions_.get_report_repeater().clear_reports();
  request_checks(now);
}

// A request that has waited in the socket may be handled before the first maintenance.
bool ClientService::is_recovering_from_pause(TimePoint now) const {
  return pause_recovery_time_ != no_deadline ||
         maintenance_time_ < now - confirmed_pause_duration_max;
}

Duration ClientService::get_delay() const {
  const Duration delay = membership_.get_own_delay_ms() * 1ms;
  return delay < loading_delay ? delay : messenger_.get_budget().get_delay();
}

void ClientService::handle_newer_ticket(TimePoint now, const Sender& sender,
                                        const std::string& encoded_ticket) {
  const auto session = sender.try_charge(now, ticket_limiter_, ticket_rate)
                           ? verify_encoded_ticket(context_, as_byte_view(encoded_ticket))
                           : std::nullopt;
  const overlay::AttachedClient* client = session ? host_.find_client(session->user) : nullptr;
  if (client != nullptr && client->session.epoch < session->epoch) {
    pb::Request request;
    request.set_newer_ticket(encoded_ticket);
    messenger_.send_on_link(now, client->link, link::Channel::presence_client, request,
                            Messenger::ignore_response);
    host_.detach_superseded(now, *session);
  }
}

void ClientService::update_confidence(TimePoint now) {
  const auto previous = std::pair(unconfirmed_ranges_, split_detector_.get_state());
  unconfirmed_ranges_ = sessions_.compute_unconfirmed_ranges(now);
  split_detector_.add_sample(now, {.view_size = membership_.get_member_count(),
                                   .ended_count = membership_.get_ended_count(),
                                   .directory_count = host_.get_supernode_count(),
                                   .directory_time = host_.get_supernode_count_time()});
  if (std::pair(unconfirmed_ranges_, split_detector_.get_state()) != previous) {
    request_checks(now);
  }
  host_.set_redirection_targets(list_redirection_targets());
}

// Without the directory, only a client that is attached in both parts shows that the other runs.
std::vector<Address> ClientService::list_redirection_targets() const {
  if (!split_detector_.has_small_view()) {
    return {};
  }
  std::vector<Address> targets = host_.list_other_attachments();
  if (split_detector_.get_state() == SplitDetector::State::minority) {
    std::ranges::copy(membership_.get_former_members(), std::back_inserter(targets));
  }
  std::erase_if(targets, [this](const Address& target) { return membership_.is_member(target); });
  return targets;
}

void ClientService::request_checks(TimePoint now) {
  for (const SubscriberKey key : feed_.list_subscribers()) {
    feed_.request_check(now, key);
  }
}

void ClientService::run_maintenance(TimePoint now, bool is_sweep_due, Duration own_staleness) {
  if (maintenance_time_ < now - confirmed_pause_duration_max) {
    pause_recovery_time_ = now + pause_recovery_duration;
  } else if (now >= pause_recovery_time_) {
    pause_recovery_time_ = no_deadline;
    request_checks(now);
  }
  if (std::exchange(maintenance_time_, now) < now - pause_duration_min) {
    timeout_report_time_min_ = now + handover_duration;
  }
  sessions_.run_maintenance(now, own_staleness);
  sessions_.release_reports(now);
  if (sessions_.get_report_repeater().is_stalled(now)) {
    replace_lease(now);
  }
  if (is_sweep_due) {
    update_confidence(now);
    sessions_.update_median_member_delay();
    for (const UserId user : publications_.list_users()) {
      if (host_.find_client(user) == nullptr) {
        publications_.erase_record(user);
      }
    }
    for (const UserId user : watches_.sweep_records()) {
      sessions_.mark_watch_changed(now, user);
    }
  }
}

}  // namespace cedarline::presence
