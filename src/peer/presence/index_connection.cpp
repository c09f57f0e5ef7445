#include "peer/presence/index_connection.hpp"

#include <algorithm>

#include "base/backoff.hpp"

namespace cedarline::presence {
namespace {

/// How long a record waits for the remaining attachments and the presence key, so that it need not
/// be published again at once.
constexpr Duration incomplete_record_delay = 1s;
constexpr Backoff failover_backoff{500ms, 4s};
/// After a refusal for a quota. Each retry may send the whole contact list.
constexpr Backoff quota_backoff{500ms, 30s};
/// A new server confirms nothing in its first Check, and its second could come after the expiry.
constexpr Duration early_poll_interval = 3s;
constexpr int early_polls_max = client_check_interval / early_poll_interval - 1;
/// Behind a long queue on the client's own uplink, every other server would be as late. The
/// keepalives find a dead one sooner.
constexpr Duration request_timeout_max = 2 * client_check_interval;
constexpr int incomplete_servers_max = 2;

}  // namespace

void IndexConnection::start_session(TimePoint now) {
  state_ = {.version = {directory_.get_session()->ticket.claims.epoch},
            .expiry_time = now + unconfirmed_duration_max};
  schedule_send(now);
}

void IndexConnection::handle_attachments_changed(TimePoint now) {
  // A restarted server is attached again before handle_timeout() runs, but has lost the stream and
  // the record. The regular poll could come after that record has lapsed.
  if (state_.poll_time != no_deadline &&
      std::ranges::count(attachments_.get_attachments(), state_.server) == 0) {
    state_.poll_time = now;
  }
  schedule_send(now);
}

void IndexConnection::mark_record_changed(TimePoint now, Granularity change) {
  if (state_.version.revision != 0) {
    mark_changed(now, change);
  }
  schedule_send(now);
}

void IndexConnection::mark_changed(TimePoint now, Granularity change) {
  state_.change = std::max(state_.change, std::optional(change));
  state_.change_time = std::min(state_.change_time, now);
}

void IndexConnection::mark_subscription_changed(TimePoint now, UserId user) {
  if (state_.server != Address{} && !is_subscription_suspended()) {
    state_.subscription.mark_changed(user);
    schedule_send(now);
  }
}

bool IndexConnection::is_current_stream(const Address& supernode, StreamId stream) const {
  return supernode == state_.server && state_.subscription.get_id() == stream;
}

overlay::AddressList IndexConnection::list_servers() const {
  overlay::AddressList servers = attachments_.get_attachments();
  std::ranges::rotate(servers, std::ranges::find(servers, state_.server));
  return servers;
}

void IndexConnection::handle_check(TimePoint now, const Address& supernode,
                                   const pb::Check& check) {
  if (const StreamId stream{check.stream_id()}; !is_current_stream(supernode, stream)) {
    send_stream_closure(now, supernode, stream);
    return;
  }
  // The wait keeps a client whose attachments are all unsuitable from cycling through them.
  if (check.unconfirmed_ranges() == 0) {
    state_.unconfirmed_server_count = 0;
  }
  if (now >= state_.selection_time + client_check_interval / 2 &&
      attachments_.get_attachments().size() > 1 &&
      (check.is_unsuitable() || try_leave_unconfirmed_server(check))) {
    leave_server(now);
    schedule_send(now);
    return;
  }
  const bool was_backlogged =
      std::exchange(state_.is_index_backlogged, check.delay_ms() * 1ms > service_delay_max / 2);
  if (state_.has_unpublished_standby && !state_.is_index_backlogged) {
    mark_changed(now, Granularity::leases);
  }
  const Lease lease = make_lease(supernode, check.incarnation());
  if (std::exchange(state_.server_lease, lease) != lease) {
    state_.incomplete_server_count =
        std::min(state_.incomplete_server_count + 1, incomplete_servers_max);
  }
  if (!check.is_incomplete()) {
    state_.incomplete_server_count = 0;
  }
  state_.poll_time = now + client_check_interval + check_delay_max;
  if (state_.publications_in_flight_count == 0 &&
      (check.published_revision() != state_.version.revision ||
       state_.server_lease != state_.published_leases.front())) {
    mark_changed(now, Granularity::leases);
  }
  if (state_.change || was_backlogged) {
    schedule_send(now);
  }
  if (!is_subscription_suspended() && state_.subscription.is_comparable(check) &&
      check.digest() != owner_.compute_subscription_digest()) {
    open_stream(now);
  } else if (!is_subscription_suspended() && state_.subscription.is_loaded()) {
    confirm_versions(now, check);
  }
  state_.subscription.limit_round(check);
}

// If the fault is the group's, every server has it, so each other attachment is tried only once.
bool IndexConnection::try_leave_unconfirmed_server(const pb::Check& check) {
  const auto is_unconfirmed = [&](UserId user) {
    return (get_range_bit(user) & check.unconfirmed_ranges()) != 0;
  };
  const bool should_leave =
      check.unconfirmed_ranges() != 0 &&
      state_.unconfirmed_server_count + 1U < attachments_.get_attachments().size() &&
      std::ranges::any_of(owner_.list_watched_users(), is_unconfirmed);
  state_.unconfirmed_server_count += should_leave ? 1 : 0;
  return should_leave;
}

void IndexConnection::confirm_versions(TimePoint now, const pb::Check& check) {
  const TimePoint expiry_time = get_confirmation_time(now, check) + unconfirmed_duration_max;
  // One that would not last until the next Check would make the display alternate.
  if (expiry_time > state_.poll_time) {
    state_.expiry_time = std::exchange(state_.is_expired, false)
                             ? expiry_time
                             : std::max(state_.expiry_time, expiry_time);
    state_.early_poll_count = 0;
    owner_.handle_uncertainty(now, {check.unconfirmed_ranges(), check.is_pool_split()});
  } else if ((state_.is_expired || state_.expiry_time <= state_.poll_time) &&
             state_.early_poll_count < early_polls_max) {
    ++state_.early_poll_count;
    state_.poll_time = now + early_poll_interval;
  }
}

void IndexConnection::handle_stream_closed(TimePoint now, const Address& supernode,
                                           StreamId stream) {
  if (is_current_stream(supernode, stream)) {
    open_stream(now);
  }
}

void IndexConnection::handle_timeout(TimePoint now) {
  state_.send_time = no_deadline;
  if (now >= state_.expiry_time) {
    // A change that arrives meanwhile is shown, until the next expiry.
    state_.expiry_time = now + unconfirmed_duration_max;
    state_.is_expired = true;
    owner_.handle_uncertainty(now, {.unconfirmed_ranges = Uncertainty::all_ranges});
    // This server has had two Checks to confirm the versions. Another may be able to.
    if (state_.server != Address{} && now >= state_.selection_time + 2 * client_check_interval &&
        attachments_.get_attachments().size() > 1) {
      leave_server(now);
    }
  }
  if (now >= state_.resume_time) {
    resume_subscription(now);
  }
  const overlay::SessionInfo* session = directory_.get_session();
  const overlay::AddressList& attachments = attachments_.get_attachments();
  if (session == nullptr || session->ticket.claims.epoch != state_.version.epoch ||
      attachments.empty()) {
    leave_server(now);
    state_.failed_server = {};
    return;
  }
  // Following the primary keeps a supernode from serving more clients than its capacity.
  if (std::ranges::count(attachments, state_.server) == 0 ||
      (!state_.is_index_backlogged && attachments.front() != state_.primary &&
       attachments.front() != state_.server)) {
    select_server(now);
  }
  update_record(now, session->ticket);
  bool is_poll_due = now >= state_.poll_time;
  state_.poll_time = is_poll_due ? no_deadline : state_.poll_time;
  Subscription& subscription = state_.subscription;
  while ((std::exchange(is_poll_due, false) || subscription.has_changes()) &&
         subscription.can_send()) {
    pb::Request request =
        subscription.take_request([this](UserId user) { return owner_.get_held_version(user); });
    request.mutable_subscribe()->set_is_overdue(request.subscribe().sequence() == 0 &&
                                                state_.incomplete_server_count ==
                                                    incomplete_servers_max);
    send_request(now, request);
  }
}

void IndexConnection::select_server(TimePoint now) {
  const overlay::AddressList& attachments = attachments_.get_attachments();
  Address server = attachments.front();
  for (std::size_t index = 1; index < attachments.size(); ++index) {
    server = attachments[index - 1] == state_.failed_server ? attachments[index] : server;
  }
  leave_server(now);
  state_.failed_server = {};
  state_.server = server;
  state_.primary = attachments.front();
  state_.selection_time = now;
  open_stream(now);
}

void IndexConnection::open_stream(TimePoint now) {
  state_.subscription = {StreamId{++stream_count_}, is_subscription_suspended()
                                                        ? std::vector<UserId>()
                                                        : owner_.list_watched_users()};
  state_.publications_in_flight_count = 0;
  state_.early_poll_count = 0;
  state_.poll_time = now;
}

void IndexConnection::suspend_subscription(TimePoint now) {
  state_.resume_time =
      now + quota_backoff.draw_delay(context_.random, state_.quota_refusal_count, 0.5);
  state_.quota_refusal_count = std::min(state_.quota_refusal_count + 1, UINT8_MAX);
  open_stream(now);
}

void IndexConnection::resume_subscription(TimePoint now) {
  state_.resume_time = no_deadline;
  if (state_.server == Address{}) {
    return;
  }
  if (attachments_.get_attachments().size() > 1) {
    leave_server(now);
  } else {
    open_stream(now);
  }
}

void IndexConnection::leave_server(TimePoint now) {
  if (std::ranges::count(attachments_.get_attachments(), state_.server) > 0) {
    send_stream_closure(now, state_.server, state_.subscription.get_id());
  }
  state_.failed_server = std::exchange(state_.server, {});
  state_.server_lease = {};
  state_.subscription = {};
  state_.poll_time = no_deadline;
}

void IndexConnection::update_record(TimePoint now, const crypto::Ticket& ticket) {
  if (state_.server_lease == Lease{}) {
    return;
  }
  const overlay::AddressList servers = list_servers();
  Leases leases{};
  std::size_t published_count = 0;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    leases[index] = index == 0 ? state_.server_lease : make_lease(servers[index], 0);
    published_count += std::ranges::count(state_.published_leases, leases[index]);
  }
  // The loss of a standby is not worth a record, and a second standby waits for a Check.
  state_.has_unpublished_standby = published_count < servers.size();
  if (leases.front() != state_.published_leases.front() ||
      (state_.has_unpublished_standby && published_count < 2)) {
    mark_changed(now, Granularity::leases);
  }
  if (!state_.change) {
    return;
  }
  const bool is_complete =
      owner_.has_presence_key() &&
      servers.size() >
          std::min<std::size_t>(context_.config.policy.standby_count, attachments_max - 1);
  // After a total loss, callers may have no other way to find this client.
  const bool is_unlocatable = state_.version.revision != 0 &&
                              std::ranges::none_of(state_.published_leases, [&](Lease lease) {
                                return std::ranges::count(servers, get_address(lease)) > 0;
                              });
  const bool is_urgent = is_complete || is_unlocatable || state_.change == Granularity::content;
  const TimePoint due_time =
      std::max(state_.publication_time + publication_interval_min,
               is_urgent ? now : state_.change_time + incomplete_record_delay);
  if (now >= due_time) {
    publish_record(now, ticket, leases);
  } else {
    schedule_send(due_time);
  }
}

void IndexConnection::publish_record(TimePoint now, const crypto::Ticket& ticket,
                                     const Leases& leases) {
  state_.version = state_.version.to_next(*std::exchange(state_.change, std::nullopt));
  state_.change_time = no_deadline;
  state_.published_leases = leases;
  state_.has_unpublished_standby = false;
  state_.publication_time = now;
  ++state_.publications_in_flight_count;
  Record record{.version = state_.version, .ticket = ticket};
  record.body.leases = leases;
  owner_.fill_record_body(record.version, record.body);
  record.signature =
      sign_body(context_.suite, {record.get_signing_key(), directory_.get_session()->device_seed},
                record.get_user(), record.version, record.body);
  Bytes batch;
  append_update(batch, record, {});
  pb::Request request;
  request.set_publication(batch.data(), batch.size());
  send_request(now, request);
}

void IndexConnection::send_request(TimePoint now, const pb::Request& request) {
  const link::LinkId link = port_.connect(now, state_.server);
  port_.send_request(
      now, link, link::Channel::presence_server, wire::serialize_message(request),
      compute_request_timeout(port_.get_rtt_estimator(link).get_retransmit_timeout(),
                              request_timeout_max),
      [this, stream = state_.subscription.get_id(), is_subscription = request.has_subscribe()](
          TimePoint time, std::optional<ByteView> payload) {
        if (stream == state_.subscription.get_id()) {
          handle_response(time, is_subscription, parse_response(payload));
        }
      });
}

void IndexConnection::handle_response(TimePoint now, bool is_subscription,
                                      const std::optional<pb::Response>& response) {
  const bool is_accepted = response && !response->is_refused();
  if (is_accepted && is_subscription) {
    state_.subscription.acknowledge_request();
    if (!is_subscription_suspended() && !state_.subscription.has_changes() &&
        !state_.subscription.is_request_in_flight()) {
      state_.quota_refusal_count = 0;
    }
    schedule_send(state_.subscription.has_changes() ? now : no_deadline);
    state_.poll_time = now + client_check_interval + check_delay_max;
    handle_check(now, Address(state_.server), response->check());
  } else if (is_accepted) {
    --state_.publications_in_flight_count;
    state_.failure_count = 0;
  } else if (response && response->is_over_quota() && !is_subscription_suspended()) {
    suspend_subscription(now);
  } else if (response && is_subscription && state_.subscription.is_open() &&
             state_.failure_count++ == 0) {
    open_stream(now);  // The server has closed the stream.
  } else {
    leave_server(now);
    schedule_send(now + failover_backoff.draw_delay(context_.random, state_.failure_count++));
    attachments_.report_unresponsive(now, state_.failed_server);
  }
}

void IndexConnection::send_stream_closure(TimePoint now, const Address& supernode,
                                          StreamId stream) {
  pb::Request request;
  request.set_closed_stream_id(to_underlying(stream));
  port_.send_message(now, port_.connect(now, supernode), link::Channel::presence_server,
                     wire::serialize_message(request));
}

}  // namespace cedarline::presence
