#include "peer/presence/index_connection.hpp"

#include <algorithm>

namespace cedarline::presence {
namespace {

/// How long a record waits for the remaining attachments and the presence key, so that it need not
/// be published again at once.
constexpr Duration incomplete_record_delay = 1s;
/// A record that has not come back through the subscription by then is published again.
constexpr Duration confirmation_timeout = 30s;
static_assert(confirmation_timeout > gossip_delay_max + poll_cycle_max + request_timeout);
/// The timeout doubles each time, or an index with a backlog would never clear it.
constexpr std::uint8_t confirmation_backoff_exponent_max = 4;
constexpr Duration failover_delay_min = 100ms;
constexpr Duration failover_delay_max = 1s;

}  // namespace

void IndexConnection::start_session(TimePoint now) {
  state_ = {.version = {directory_.get_session()->ticket.claims.epoch}};
  handle_attachments_changed(now);
}

void IndexConnection::handle_attachments_changed(TimePoint now) {
  const Leases leases = list_leases();
  const std::size_t last_index =
      std::min<std::size_t>(context_.config.policy.standby_count, attachments_max - 1);
  if (leases.front() != Lease{}) {
    const bool is_complete = leases[last_index] != Lease{} && owner_.has_presence_key();
    schedule_send(is_complete ? now : now + incomplete_record_delay);
  }
}

void IndexConnection::handle_greeting(TimePoint now, const Address& supernode,
                                      const pb::Greeting& greeting) {
  const Grant grant{make_lease(supernode, greeting.incarnation()), greeting.registration()};
  std::vector<Grant>& grants = state_.grants;
  const auto known = std::ranges::find(grants, grant.lease, &Grant::lease);
  if (known != grants.end() && known->registration >= grant.registration) {
    return;
  }
  std::erase_if(grants, [&](const Grant& other) { return get_address(other.lease) == supernode; });
  if (grants.size() >= 2 * attachments_max) {
    grants.erase(std::ranges::find_if(grants, [this](const Grant& other) {
      return std::ranges::count(attachments_.get_attachments(), get_address(other.lease)) == 0;
    }));
  }
  grants.push_back(grant);
  if (get_address(state_.server) == supernode) {
    state_.server = {};  // It has lost the subscription.
    state_.subscription = {};
  }
  handle_attachments_changed(now);
}

void IndexConnection::handle_own_update(TimePoint now, const Update& update) {
  const Version& version = update.record.version;
  if (!version.has_same_body(state_.version)) {
    return;
  }
  if (update.is_absence()) {
    // The index gets a third of the time to repair the record, and a new one the rest to arrive.
    state_.confirmation_deadline =
        std::min(state_.confirmation_deadline,
                 now + (update.kind == UpdateKind::missing ? missing_record_timeout
                                                           : lapsed_record_timeout) /
                           3);
  } else if (version.is_detached()) {
    mark_record_changed(now);
  } else {
    state_.confirmation_deadline = no_deadline;
    state_.unconfirmed_count = 0;
  }
}

void IndexConnection::mark_record_changed(TimePoint now) {
  state_.is_record_changed = true;
  state_.is_content_changed = state_.version.revision != 0;
  if (state_.server != Lease{}) {
    schedule_send(now);
  } else if (state_.version.revision == 0) {
    handle_attachments_changed(now);
  }
}

void IndexConnection::mark_subscription_changed(TimePoint now, UserId user) {
  if (state_.server != Lease{}) {
    state_.subscription.mark_changed(user);
    schedule_send(now);
  }
}

bool IndexConnection::is_current_stream(StreamId stream) const {
  return state_.server != Lease{} && state_.subscription.get_id() == stream;
}

overlay::AddressList IndexConnection::list_servers() const {
  overlay::AddressList servers = attachments_.get_attachments();
  std::ranges::rotate(servers, std::ranges::find(servers, get_address(state_.server)));
  return servers;
}

IndexConnection::Leases IndexConnection::list_leases() const {
  Leases leases{};
  std::size_t count = 0;
  for (const Address& attachment : attachments_.get_attachments()) {
    for (const Grant& grant : state_.grants) {
      if (get_address(grant.lease) == attachment && count < leases.size()) {
        leases[count++] = grant.lease;
      }
    }
  }
  return leases;
}

void IndexConnection::schedule_send(TimePoint time) {
  state_.send_time = std::min(state_.send_time, time);
}

void IndexConnection::handle_timeout(TimePoint now) {
  state_.send_time = no_deadline;
  if (now >= state_.confirmation_deadline) {
    state_.unconfirmed_count +=
        state_.unconfirmed_count < confirmation_backoff_exponent_max ? 1 : 0;
    state_.confirmation_deadline = no_deadline;
    state_.is_record_changed = true;
  }
  const overlay::SessionInfo* session = directory_.get_session();
  const Leases leases = list_leases();
  if (session == nullptr || session->ticket.claims.epoch != state_.version.epoch ||
      leases.front() == Lease{}) {
    return;
  }
  // Following the primary keeps a supernode from serving more clients than its capacity.
  if (state_.server == Lease{} || std::ranges::count(leases, state_.server) == 0 ||
      (leases.front() != state_.primary && leases.front() != state_.server)) {
    select_server(leases, session->ticket.claims.user);
  }
  if (state_.is_record_changed || !std::ranges::is_permutation(leases, state_.published_leases)) {
    if (now >= state_.publication_time + publication_interval_min) {
      publish_record(now, session->ticket, leases);
    } else {
      schedule_send(state_.publication_time + publication_interval_min);
    }
  }
  if (state_.subscription.has_changes() && !state_.subscription.is_request_in_flight()) {
    send_subscription(now, session->ticket.claims.user);
  }
}

void IndexConnection::select_server(const Leases& leases, UserId own_user) {
  state_.server = state_.primary = leases.front();
  for (std::size_t index = 1; index < leases.size(); ++index) {
    if (leases[index - 1] == state_.failed_server && leases[index] != Lease{}) {
      state_.server = leases[index];
    }
  }
  state_.is_record_changed = true;
  state_.subscription = Subscription(context_.random);
  state_.subscription.mark_changed(own_user);
  for (const UserId user : owner_.list_watched_users()) {
    state_.subscription.mark_changed(user);
  }
}

void IndexConnection::publish_record(TimePoint now, const crypto::Ticket& ticket,
                                     const Leases& leases) {
  state_.version = state_.version.to_next(std::exchange(state_.is_content_changed, false));
  state_.published_leases = leases;
  state_.is_record_changed = false;
  state_.publication_time = now;
  state_.confirmation_deadline = now + confirmation_timeout * (1 << state_.unconfirmed_count);
  Record record{.version = state_.version, .ticket = ticket};
  record.body.leases = leases;
  owner_.fill_record_body(record.version, record.body);
  record.signature = sign_body(context_.suite, context_.keys.signing, record.get_user(),
                               record.version, record.body);
  Bytes batch;
  append_update(batch, record, {});
  pb::Request request;
  request.set_publication(batch.data(), batch.size());
  send_request(now, request);
}

void IndexConnection::send_subscription(TimePoint now, UserId own_user) {
  send_request(now, state_.subscription.take_request([&](UserId user) {
    // This version precedes the session's first record, and spares the echo of its ticket.
    return user == own_user ? Version{state_.version.epoch}.to_detached()
                            : owner_.get_held_version(user);
  }));
}

void IndexConnection::send_request(TimePoint now, const pb::Request& request) {
  port_.send_request(
      now, port_.connect(now, get_address(state_.server)), link::Channel::presence_server,
      wire::serialize_message(request), request_timeout,
      [this, stream = state_.subscription.get_id(), is_subscription = request.has_subscribe()](
          TimePoint time, std::optional<ByteView> payload) {
        if (!is_current_stream(stream)) {
          return;
        }
        const auto response = parse_response(payload);
        if (!response || response->is_refused()) {
          handle_failure(time);
        } else if (is_subscription) {
          state_.subscription.acknowledge_request();
          schedule_send(state_.subscription.has_changes() ? time : no_deadline);
        }
      });
}

void IndexConnection::handle_failure(TimePoint now) {
  state_.failed_server = std::exchange(state_.server, {});
  state_.subscription = {};
  schedule_send(now + context_.random.draw_duration(failover_delay_min, failover_delay_max));
  attachments_.report_unresponsive(now, get_address(state_.failed_server));
}

}  // namespace cedarline::presence
