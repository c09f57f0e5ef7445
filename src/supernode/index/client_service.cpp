#include "supernode/index/client_service.hpp"

namespace cedarline::presence {
namespace {

// For each client. A request over its limit is not answered, so its retransmission waits.
constexpr Rate publication_rate{.units_per_second = 1 / to_seconds(publication_interval_min),
                                .burst_units = 10};
/// The burst holds the longest contact list twice.
constexpr Rate subscription_rate{.units_per_second = 20, .burst_units = 120};
constexpr Rate lookup_rate{.units_per_second = 5, .burst_units = 20};

/// A silent client has probably crashed, and each greeting is transmitted up to seven times.
constexpr Duration greeting_retry_delay = 8s;

constexpr Duration expected_record_timeout = 20s;
static_assert(expected_record_timeout <= client_detection_max);
/// A goodbye may come from a replaced session, and must not overtake its successor's first record.
constexpr Duration sign_out_report_delay = 2s;
/// A member ignores a report unless it holds a record that names the reporter. In a storm that
/// record can arrive after the first two reports, and would then stay live indefinitely.
constexpr auto late_report_delays = std::to_array<Duration>({20s, 30s, 60s, 120s});

/// For all senders together. Each ticket costs one signature verification.
constexpr Rate ticket_rate{.units_per_second = 200, .burst_units = 200};

}  // namespace

ClientService::ClientService(overlay::Context& context, overlay::SupernodeHost& host,
                             Messenger& messenger, Membership& membership)
    : context_(context),
      host_(host),
      messenger_(messenger),
      membership_(membership),
      feed_(messenger, *this,
            {.destination = link::Channel::presence_client,
             .stream_users_max = client_subscriptions_max}),
      watches_(membership, feed_, context.record_pool),
      sessions_(context, messenger, membership, watches_),
      lookups_(messenger, membership, sessions_, context.config.supernode.uplink_kbps) {}

void ClientService::handle_client_attached(TimePoint now, const overlay::AttachedClient& attached) {
  const auto [user, epoch] = attached.session;
  if (const auto entry = clients_.find(user);
      entry != clients_.end() && entry->second.epoch != epoch) {
    handle_client_detached(now, {user, entry->second.epoch}, overlay::DetachReason::superseded);
  }
  Client& client = clients_[user];
  client.link = attached.link;
  feed_.set_link(client.requests->stream, attached.link);
  if (std::exchange(client.epoch, epoch) != epoch) {
    // Admission limits the first greetings, and a late one costs another publication.
    client.registration = ++registration_count_;
    send_greeting(now, {user, client.registration});
  }
}

void ClientService::handle_client_detached(TimePoint now, const link::SessionId& session,
                                           overlay::DetachReason reason) {
  if (const auto entry = clients_.find(session.user);
      entry != clients_.end() && entry->second.epoch == session.epoch) {
    feed_.close_stream(entry->second.requests->stream);
    sessions_.withdraw_record(session.user);
    if (reason == overlay::DetachReason::superseded) {
      replaced_links_[session.user] = entry->second.link;
    }
    clients_.erase(entry);
  }
  // After a move or a takeover a newer record is expected, which voids the report. The report
  // matters only if the user crashes before publishing it.
  const bool is_record_expected =
      reason == overlay::DetachReason::moved || reason == overlay::DetachReason::superseded;
  const Duration delay_min =
      reason == overlay::DetachReason::signed_out ? sign_out_report_delay : Duration{};
  const TimePoint report_time = now + (is_record_expected ? expected_record_timeout : delay_min);
  scheduled_detachments_.emplace(report_time, session);
  scheduled_detachments_.emplace(report_time + detachment_repeat_interval, session);
  if (!is_record_expected) {
    for (const Duration delay : late_report_delays) {
      scheduled_detachments_.emplace(report_time + delay, session);
    }
  }
}

bool ClientService::send_next(TimePoint now) {
  if (scheduled_greetings_.empty() || scheduled_greetings_.begin()->first > now) {
    return feed_.send_next(now);
  }
  send_greeting(now, scheduled_greetings_.extract(scheduled_greetings_.begin()).mapped());
  return true;
}

void ClientService::send_greeting(TimePoint now, const Greeting& greeting) {
  const auto entry = clients_.find(greeting.user);
  if (entry == clients_.end() || entry->second.registration != greeting.registration) {
    return;
  }
  pb::Request request;
  request.mutable_greeting()->set_incarnation(get_incarnation(membership_.get_own_lease()));
  request.mutable_greeting()->set_registration(greeting.registration);
  messenger_.send_request(now, entry->second.link, link::Channel::presence_client, request,
                          [this, greeting](TimePoint time, const pb::Response* response) {
                            if (response == nullptr) {
                              scheduled_greetings_.emplace(time + greeting_retry_delay, greeting);
                            }
                          });
}

std::optional<pb::Response> ClientService::handle_request(TimePoint now,
                                                          const link::Message& message,
                                                          const pb::Request& request) {
  const auto entry = message.session ? clients_.find(message.session->user) : clients_.end();
  if (entry == clients_.end() || entry->second.epoch != message.session->epoch) {
    return make_refusal();
  }
  RequestState& requests = entry->second.requests.get_mutable();
  switch (request.body_case()) {
    case pb::Request::kPublication:
      if (requests.publication_limiter.try_consume(now, publication_rate) &&
          handle_publication(now, *message.session, as_byte_view(request.publication()))) {
        return pb::Response{};
      }
      break;
    case pb::Request::kSubscribe:
      if (requests.subscription_limiter.try_consume(now, subscription_rate)) {
        return handle_subscribe(now, entry->first, requests, message.link, request.subscribe());
      }
      break;
    case pb::Request::kLookup:
      if (!lookups_.is_open(*message.request) &&
          requests.lookup_limiter.try_consume(now, lookup_rate)) {
        lookups_.start_lookup(now, *message.request, UserId{request.lookup()});
      }
      break;
    default:
      ++context_.drops.malformed;
  }
  return std::nullopt;
}

// The link has authenticated the session, and the group verifies the signatures.
bool ClientService::handle_publication(TimePoint now, const link::SessionId& session,
                                       ByteView batch) {
  const auto updates = parse_updates(batch);
  if (!updates || updates->size() != 1 || updates->front().kind != UpdateKind::complete) {
    ++context_.drops.malformed;
    return false;
  }
  const Record& record = updates->front().record;
  if (link::SessionId{record.get_user(), record.version.epoch} != session ||
      record.version.is_detached()) {
    ++context_.drops.unauthenticated;
    return false;
  }
  sessions_.publish_record(now, record);
  return true;
}

pb::Response ClientService::handle_subscribe(TimePoint now, UserId user, RequestState& requests,
                                             link::LinkId link, const pb::Subscribe& request) {
  if (const StreamId stream{request.stream_id()};
      request.sequence() == 0 && stream != requests.stream) {
    // A late copy must not reopen a stream: the feed would not know what it has reported missing.
    if (std::ranges::count(requests.replaced_streams, stream) > 0) {
      return make_refusal();
    }
    std::shift_right(requests.replaced_streams.begin(), requests.replaced_streams.end(), 1);
    requests.replaced_streams.front() = requests.stream;
    feed_.close_stream(std::exchange(requests.stream, stream));
  }
  return feed_.handle_subscribe(now, link, request, user);
}

void ClientService::handle_user_added(TimePoint now, UserId user) {
  sessions_.mark_watch_changed(now, user);
}

void ClientService::handle_user_removed(TimePoint /*now*/, UserId user) {
  watches_.erase_record(user);
  sessions_.mark_watch_removed(user);
}

void ClientService::handle_stream_failed(TimePoint now, StreamId stream) {
  for (auto& [user, client] : clients_) {
    if (client.requests->stream == stream) {
      client.requests.get_mutable().stream = {};
      client.registration = ++registration_count_;
      scheduled_greetings_.emplace(now, Greeting{user, client.registration});
    }
  }
}

void ClientService::handle_newer_ticket(TimePoint now, const std::string& encoded_ticket) {
  if (!ticket_limiter_.try_consume(now, ticket_rate)) {
    return;
  }
  const auto session = verify_encoded_ticket(context_, as_byte_view(encoded_ticket));
  if (!session) {
    return;
  }
  const auto entry = clients_.find(session->user);
  const bool is_attached = entry != clients_.end() && entry->second.epoch < session->epoch;
  if (is_attached) {
    replaced_links_[session->user] = entry->second.link;
  }
  if (const auto replaced = replaced_links_.extract(session->user)) {
    pb::Request request;
    request.set_newer_ticket(encoded_ticket);
    messenger_.send_request(now, replaced.mapped(), link::Channel::presence_client, request, {});
  }
  if (is_attached) {
    host_.detach_superseded(now, *session);
  }
}

void ClientService::run_maintenance(TimePoint now) {
  while (!scheduled_detachments_.empty() && scheduled_detachments_.begin()->first <= now) {
    const link::SessionId session = scheduled_detachments_.begin()->second;
    scheduled_detachments_.erase(scheduled_detachments_.begin());
    replaced_links_.erase(session.user);
    const auto entry = clients_.find(session.user);
    if (entry == clients_.end() || entry->second.epoch != session.epoch) {
      sessions_.report_detachment(now, session);
    }
  }
  if (now >= lease_check_time_) {
    lease_check_time_ = now + lease_check_interval;
    for (const UserId user : watches_.check_records(now, membership_.take_ended_leases())) {
      sessions_.mark_watch_changed(now, user);
    }
  }
}

}  // namespace cedarline::presence
