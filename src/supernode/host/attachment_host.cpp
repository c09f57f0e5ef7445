#include "supernode/host/attachment_host.hpp"

#include "link/link_table.hpp"
#include "link/uplink_scheduler.hpp"
#include "supernode/pool/quota.hpp"

namespace cedarline::supernode {
namespace {

constexpr Duration refusal_retry_delay_min = 3s;
constexpr Duration refusal_retry_delay_max = 9s;
/// The uplink that is set aside for each admission: the handshake, the presence record and the
/// subscription take about a third of it. 5 Mbit/s admit 125 clients a second.
constexpr double admission_kbits = 40;
/// The uplink that is set aside for each ping or announcement of a suspect. They then take a
/// twentieth of it, however many supernodes die.
constexpr double suspect_datagram_kbits = 12;
/// While keepalives wait longer for the uplink, forwarding probes and suspects are ignored.
constexpr Duration optional_queue_delay_max = 20ms;
/// Standbys for each unit of capacity. Their keepalives take at most a tenth of the uplink.
constexpr std::size_t overflow_standby_factor = 4;
/// The transmissions that a suspect must leave unanswered.
constexpr int suspect_ping_count = 6;
/// A longer gap between ticks means that the process was suspended.
constexpr Duration tick_gap_max = 3s;
/// Reports of one suspect within this time are acted on once.
constexpr Duration suspect_interval = 10s;
constexpr std::size_t suspects_max = 256;
/// Every client of a new supernode checks it within seconds.
constexpr Rate probe_rate{.units_per_second = 200, .burst_units = 1000};
/// A supernode hands over clients while its load exceeds the pool's mean by this share of the
/// target. Each move costs a presence record and a subscription, so moves are slow.
constexpr double rebalance_margin = 0.12;
constexpr Rate rebalance_rate{.units_per_second = 2, .burst_units = 2};
/// The same for standbys, as a factor.
constexpr double standby_margin = 1.2;
/// Rebalancing pauses for this long after clients have waited for a slot or an admission, so that
/// the free slots and the uplink go to those that have no primary at all.
constexpr Duration rebalance_pause = 15s;
constexpr double shortage_waiting_load = 0.1;

void add_referrals(Random& random, const PoolView& view, const attachment::AttachRequest& request,
                   attachment::AttachResponse& response) {
  for (const PoolView::Entry& entry : view.select_referrals(random, attachment::referrals_max)) {
    // Refused clients would only add to the load of a supernode that must refuse them too. One that
    // has lost every attachment is admitted beyond the quota.
    if (entry.load->has_primary_slot || response.attachment_id() != 0 ||
        request.total_loss_age_ms() != 0) {
      response.add_referrals(entry.address.to_integer());
    }
  }
}

void add_candidates(Random& random, const PoolGossip& gossip,
                    attachment::AttachResponse& response) {
  const auto sample =
      gossip.get_candidates().sample_entries(random, attachment::candidates_max, gossip.get_view());
  for (const CandidateTable::Entry& entry : sample) {
    response.add_candidates(entry.address.to_integer());
  }
  response.set_has_cold_standby(!sample.empty() &&
                                sample.front().candidacy == Candidacy::cold_standby);
}

Duration get_client_timeout(bool is_primary) {
  return is_primary ? attachment::primary_client_timeout : attachment::standby_client_timeout;
}

Bytes encode_keepalive_request(const Address& target) {
  attachment::ClientMessage message;
  message.set_keepalive_target(target.to_integer());
  return wire::serialize_message(message);
}

void return_audit_probe(TimePoint now, const overlay::Context& context, link::Port& port,
                        link::LinkId link, std::uint64_t nonce) {
  if (!context.drops_forwarded_traffic) {
    attachment::ServerMessage message;
    message.set_audit_nonce(nonce);
    port.send_request(now, link, link::Channel::attachment_server, wire::serialize_message(message),
                      attachment::notice_timeout, {});
  }
}

}  // namespace

attachment::AttachResponse build_refusal(Random& random, const PoolView& view,
                                         const attachment::AttachRequest& request) {
  attachment::AttachResponse response;
  response.set_retry_after_ms(
      random.draw_duration(refusal_retry_delay_min, refusal_retry_delay_max) / 1ms);
  add_referrals(random, view, request, response);
  return response;
}

Bytes encode_early_refusal(attachment::AttachResponse refusal) {
  while (refusal.ByteSizeLong() > link::early_response_size_max) {
    refusal.mutable_referrals()->RemoveLast();
  }
  return wire::serialize_message(refusal);
}

AttachmentHost::AttachmentHost(overlay::Context& context, link::Port& port, PoolGossip& gossip,
                               Listener& listener, const Parameters& parameters)
    : context_(context),
      port_(port),
      gossip_(gossip),
      listener_(listener),
      parameters_(parameters),
      clients_(listener),
      tick_time_(parameters.start_time) {
  update_quota();
}

void AttachmentHost::handle_request(TimePoint now, const link::Message& message,
                                    const attachment::ServerMessage& body) {
  heartbeats_.record_request(now);
  if (body.has_attach()) {
    handle_attach(now, message, body.attach());
  } else if (body.has_detach()) {
    port_.send_response(now, *message.request, {});
    handle_detach(now, message, body.detach());
  } else if (body.has_ping()) {
    port_.send_response(now, *message.request, {});
  } else if (!body.has_probe()) {
    ++context_.drops.malformed;
  } else if (!is_uplink_congested() && probe_limiter_.try_consume(now, probe_rate)) {
    port_.send_response(now, *message.request, {});
    if (body.probe().is_audit()) {
      return_audit_probe(now, context_, port_, message.link, body.probe().nonce());
    } else {
      forward_probe(now, message.session->user, body.probe());
    }
  }
}

// A queue delay makes clients retransmit. A copy that arrived before the response left needs none.
bool AttachmentHost::is_answered(TimePoint now, const link::RequestHandle& request,
                                 const ClientTable::Entry& entry) const {
  const TimePoint response_time = entry.expiry - get_client_timeout(entry.client.is_primary);
  const Duration queue_delay = queue_delay_meter_.get_delay(now);
  return request.request_id < entry.request_id ||
         (request.request_id == entry.request_id && queue_delay > Duration{} &&
          now - queue_delay < response_time);
}

void AttachmentHost::handle_attach(TimePoint now, const link::Message& message,
                                   const attachment::AttachRequest& request) {
  if (clients_.is_superseded(*message.session)) {
    attachment::AttachResponse refusal;
    refusal.set_retry_after_ms(attachment::retry_after_max / 1ms);
    port_.send_response(now, *message.request, wire::serialize_message(refusal));
    request_validation(now, message.link);
    return;
  }
  detach_superseded(now, *message.session);
  const ClientTable::Entry* previous = clients_.find_entry(message.session->user);
  if (previous != nullptr && is_answered(now, *message.request, *previous)) {
    return;
  }
  const bool was_primary = previous != nullptr && previous->client.is_primary;
  const auto entry = admit_client(now, message, request);
  context_.observer.handle_trace(entry ? overlay::Activity::attach_accepted
                                       : overlay::Activity::attach_refused);
  if (!entry || (!was_primary && !has_primary_slot())) {
    waiting_meter_.add_request(*message.request, request);
  }
  if (!entry) {
    port_.send_response(
        now, *message.request,
        wire::serialize_message(build_refusal(context_.random, gossip_.get_view(), request)));
    return;
  }
  if (request.mapping_test_delay_ms() != 0) {
    mapping_tests_[message.session->user] =
        now + std::min<Duration>(request.mapping_test_delay_ms() * 1ms,
                                 attachment::standby_keepalive_interval);
  }
  if (request.suspect() != 0) {
    handle_suspect(now, wire::to_address(request.suspect()));
  }

  attachment::AttachResponse response;
  response.set_attachment_id(entry->attachment_id);
  response.set_has_address_changed(previous != nullptr &&
                                   previous->client.address != entry->client.address);
  response.set_network_serial(context_.config.network.serial);
  response.set_history_version(context_.config.network.history.get_version());
  response.set_epoch_floor(parameters_.epoch_floor);
  response.set_previous_floor(parameters_.loss_cut.previous_floor);
  response.set_first_lost_position(parameters_.loss_cut.first_lost_position);
  response.set_is_primary(entry->client.is_primary);
  response.set_load_permille(static_cast<std::uint32_t>(1000 * get_slot_load()));
  response.set_has_primary_slot(has_primary_slot());
  response.set_should_leave(is_draining_ || is_isolated_);
  response.set_is_surplus_standby(previous != nullptr && !request.is_primary() &&
                                  draw_is_surplus_standby(now));
  response.set_is_directory_silent(is_directory_silent_);
  response.set_primary_client_count(is_directory_silent_ ? clients_.get_primary_count() : 0);
  if (previous == nullptr || request.needs_referrals() || is_directory_silent_) {
    response.set_supernode_count(get_supernode_count());
  }
  if (request.needs_referrals() || response.should_leave() || response.is_surplus_standby() ||
      request.is_primary() != response.is_primary()) {
    add_referrals(context_.random, gossip_.get_view(), request, response);
  }
  if (request.needs_candidates()) {
    add_candidates(context_.random, gossip_, response);
  }
  if (was_primary && response.is_primary() && !response.should_leave()) {
    response.set_rebalance_target(select_rebalance_target(now).value_or(Address{}).to_integer());
  }
  if (request.needs_heartbeats() && response.is_primary()) {
    response.set_sends_heartbeats(true);
    heartbeats_.start_heartbeats(now, *entry);
  }
  // The response goes first, so that the client is attached before a component writes to it.
  port_.send_response(now, *message.request, wire::serialize_message(response));
  clients_.store_entry(now, *entry);
  publish_load();
}

std::optional<ClientTable::Entry> AttachmentHost::admit_client(
    TimePoint now, const link::Message& message, const attachment::AttachRequest& request) {
  const ClientTable::Entry* previous = clients_.find_entry(message.session->user);
  const bool was_primary = previous != nullptr && previous->client.is_primary;
  const bool is_primary = request.is_primary() && (was_primary || has_primary_slot());
  if (previous == nullptr && !has_slot(request)) {
    return std::nullopt;
  }
  if (previous == nullptr && !try_pace_admission(now, admission_limiter_, !request.is_callable())) {
    pause_rebalancing(now);
    return std::nullopt;
  }
  ClientTable::Entry entry{
      .client = {*message.session, message.link, is_primary, message.source.address,
                 request.is_invisible()},
      .attachment_id = previous != nullptr
                           ? previous->attachment_id
                           : static_cast<std::uint32_t>(1 + context_.random.draw_below(UINT32_MAX)),
      .request_id = message.request->request_id,
      .expiry = now + get_client_timeout(is_primary)};
  const int other_count =
      std::min<int>(request.other_attachments_size(), entry.other_attachments.size());
  std::transform(request.other_attachments().begin(),
                 request.other_attachments().begin() + other_count, entry.other_attachments.begin(),
                 wire::to_address);
  return entry;
}

bool AttachmentHost::has_slot(const attachment::AttachRequest& request) const {
  return (request.is_primary() && has_primary_slot()) ||
         (!(request.is_primary() && request.is_callable()) &&
          has_standby_slot(request.is_callable()));
}

Bytes AttachmentHost::handle_preview(TimePoint now, const attachment::AttachRequest& request) {
  // The source is not validated, so it takes no admission from real clients.
  RateLimiter limiter = admission_limiter_;
  if (has_slot(request)) {
    if (try_pace_admission(now, limiter, !request.is_callable())) {
      return {};
    }
    pause_rebalancing(now);
  }
  waiting_meter_.add_request(request);
  return encode_early_refusal(build_refusal(context_.random, gossip_.get_view(), request));
}

// Half of the burst is kept for clients that cannot be called until they are admitted.
bool AttachmentHost::try_pace_admission(TimePoint now, RateLimiter& limiter,
                                        bool is_detached) const {
  const double rate = std::max(context_.get_uplink_kbps() / admission_kbits, 1.0);
  return !context_.config.policy.refuse_when_full ||
         limiter.try_consume(
             now, {.units_per_second = rate, .burst_units = (is_detached ? 2 : 1) * rate});
}

void AttachmentHost::handle_detach(TimePoint now, const link::Message& message,
                                   const attachment::Detach& detach) {
  const ClientTable::Entry* entry = clients_.find_entry(message.session->user);
  if (entry != nullptr && entry->client.session == message.session &&
      entry->request_id < message.request->request_id) {
    clients_.detach_client(
        now, message.session->user,
        detach.is_signing_out() ? overlay::DetachReason::signed_out : overlay::DetachReason::moved);
  }
}

void AttachmentHost::forward_probe(TimePoint now, UserId sender,
                                   const attachment::ForwardingProbe& probe) {
  const overlay::AttachedClient* client =
      find_client(probe.has_user() ? UserId{probe.user()} : sender);
  if (client == nullptr || context_.drops_forwarded_traffic) {
    return;
  }
  if (probe.has_user() || probe.next_hop() == 0) {
    attachment::ClientMessage message;
    message.set_probe_nonce(probe.nonce());
    port_.send_request(now, client->link, link::Channel::attachment_client,
                       wire::serialize_message(message), attachment::notice_timeout, {});
    return;
  }
  attachment::ServerMessage message;
  message.mutable_probe()->set_nonce(probe.nonce());
  message.mutable_probe()->set_user(to_underlying(sender));
  port_.send_request(now, port_.connect(now, wire::to_address(probe.next_hop())),
                     link::Channel::attachment_server, wire::serialize_message(message),
                     attachment::notice_timeout, {});
}

bool AttachmentHost::try_charge_suspect_traffic(TimePoint now, int datagram_count) {
  const double rate = context_.get_uplink_kbps() / suspect_datagram_kbits;
  return !is_uplink_congested() && suspect_limiter_.try_consume(now, {rate, rate}, datagram_count);
}

// A congested supernode is reported too, and probes from all of its clients would make it worse. So
// the report is verified first.
void AttachmentHost::handle_suspect(TimePoint now, const Address& suspect) {
  if (suspect == get_public_address() || queue_delay_meter_.is_recently_late() ||
      suspects_.size() >= suspects_max || suspects_.contains(suspect) ||
      !try_charge_suspect_traffic(now, suspect_ping_count)) {
    return;
  }
  suspects_.emplace(suspect, now);
  attachment::ServerMessage ping;
  ping.mutable_ping();
  port_.send_request(
      now, port_.connect(now, suspect), link::Channel::attachment_server,
      wire::serialize_message(ping),
      suspect_ping_count * context_.links.get_typical_rtt().get_retransmit_timeout(),
      [host = std::weak_ptr(self_), suspect](TimePoint now, std::optional<ByteView> response) {
        if (const auto self = host.lock(); self && !response) {
          (*self)->announce_suspect(now, suspect);
        }
      });
}

// The clients that share the suspect probe it ahead of their keepalives, and decide for themselves.
void AttachmentHost::announce_suspect(TimePoint now, const Address& suspect) {
  if (queue_delay_meter_.is_recently_late()) {
    return;  // The answer to the ping may be waiting in this supernode's own queue.
  }
  gossip_.suspect_supernode(now, suspect);
  listener_.handle_supernode_suspected(now, suspect);
  const Bytes payload = encode_keepalive_request(suspect);
  const auto holds_suspect = [&](const ClientTable::Entry& entry) {
    return std::ranges::count(entry.other_attachments, suspect) > 0;
  };
  // A lost announcement only leaves the client to its next keepalive, so none is retransmitted.
  for (const overlay::AttachedClient& client : clients_.select_clients(holds_suspect)) {
    if (try_charge_suspect_traffic(now, 1)) {
      port_.send_message(now, client.link, link::Channel::attachment_client, payload);
    }
  }
}

// The clients of a larger pool poll so slowly that their next keepalive is early enough.
void AttachmentHost::set_directory_silent(TimePoint now, bool is_silent) {
  if (std::exchange(is_directory_silent_, is_silent) != is_silent && is_pool_polled()) {
    request_keepalives(now, /*includes_standbys=*/false);
  }
}

void AttachmentHost::request_keepalives(TimePoint now, bool includes_standbys) {
  const Bytes payload = encode_keepalive_request(get_public_address());
  for (const overlay::AttachedClient& client : clients_.select_clients(
           [&](const auto& entry) { return includes_standbys || entry.client.is_primary; })) {
    port_.send_request(now, client.link, link::Channel::attachment_client, payload,
                       attachment::notice_timeout, {});
  }
}

void AttachmentHost::pause_rebalancing(TimePoint now) {
  rebalance_start_time_ = now + rebalance_pause;
}

std::optional<Address> AttachmentHost::select_rebalance_target(TimePoint now) {
  if (!redirection_targets_.empty()) {
    return redirection_targets_[context_.random.draw_below(redirection_targets_.size())];
  }
  if (get_slot_load() <= mean_slot_load_ + rebalance_margin || now < rebalance_start_time_ ||
      !rebalance_limiter_.try_consume(now, rebalance_rate)) {
    return std::nullopt;
  }
  // The difference of two clients keeps very small supernodes from passing one back and forth.
  const double load_limit = std::min(
      mean_slot_load_, get_slot_load() - 2 / compute_target_count(get_current_limits(context_)));
  const auto referrals = gossip_.get_view().select_referrals(context_.random, 2);
  if (referrals.empty() || !referrals.front().load->has_primary_slot ||
      referrals.front().load->slot_load > load_limit) {
    return std::nullopt;
  }
  return referrals.front().address;
}

// The first supernodes of a cold start, and the survivors of a mass failure, admit standbys far
// beyond their share. Half of the excess moves in each keepalive interval.
bool AttachmentHost::draw_is_surplus_standby(TimePoint now) {
  const auto standby_count =
      static_cast<double>(clients_.get_client_count() - clients_.get_primary_count());
  const double share = (attachments_max - 1) * std::max(mean_slot_load_, 1.0) *
                       compute_target_count(get_current_limits(context_));
  return standby_count > standby_margin * share && now >= rebalance_start_time_ &&
         gossip_.get_view().count_live_entries() >= attachments_max &&
         context_.random.draw_bernoulli((1 - share / standby_count) / 2);
}

bool AttachmentHost::is_uplink_congested() const {
  return context_.uplink != nullptr &&
         context_.uplink->get_queue_delay(TrafficClass::attachment) > optional_queue_delay_max;
}

void AttachmentHost::handle_tick(TimePoint now) {
  const Duration elapsed = now - std::exchange(tick_time_, now);
  if (elapsed > tick_gap_max) {
    clients_.postpone_expiries(std::min(elapsed, attachment::request_timeout));
  }
  clients_.detach_expired_clients(now);
  send_mapping_tests(now);
  absl::erase_if(suspects_,
                 [&](const auto& suspect) { return now - suspect.second >= suspect_interval; });
  queue_delay_meter_.handle_tick();
  waiting_meter_.update_average(elapsed);
  if (waiting_meter_.get_load(get_current_limits(context_)) > shortage_waiting_load) {
    pause_rebalancing(now);
  }
  update_quota();
  mean_slot_load_ = gossip_.compute_mean_load().slot_load;
}

void AttachmentHost::send_mapping_tests(TimePoint now) {
  absl::erase_if(mapping_tests_, [&](const auto& test) {
    const auto& [user, due_time] = test;
    if (const overlay::AttachedClient* client = due_time <= now ? find_client(user) : nullptr) {
      attachment::ClientMessage message;
      message.mutable_mapping_test();
      port_.send_request(now, client->link, link::Channel::attachment_client,
                         wire::serialize_message(message), attachment::notice_timeout, {});
    }
    return due_time <= now;
  });
}

// One standby makes a client callable, so a client without any is admitted beyond the quota. The
// survivors of a mass failure then hold everyone while the pool refills.
bool AttachmentHost::has_standby_slot(bool is_callable) const {
  const std::size_t standby_count = clients_.get_client_count() - clients_.get_primary_count();
  return standby_count < (attachments_max - 1) * primary_quota_ ||
         (!is_callable && !is_draining_ &&
          standby_count < overflow_standby_factor * compute_capacity(get_current_limits(context_)));
}

void AttachmentHost::start_draining() {
  is_draining_ = true;
  update_quota();
}

void AttachmentHost::update_quota() {
  const overlay::PeerConfig& config = context_.config;
  if (is_draining_ || queue_delay_meter_.is_overloaded()) {
    primary_quota_ = 0;
  } else if (!config.policy.refuse_when_full) {
    primary_quota_ = UINT32_MAX;
  } else {
    primary_quota_ = compute_capacity(get_current_limits(context_));
  }
  publish_load();
}

void AttachmentHost::publish_load() {
  const PoolLoad load{
      get_slot_load(), relay_utilization_,
      has_primary_slot() && waiting_meter_.get_load(get_current_limits(context_)) < 1,
      context_.get_uplink_kbps(), compute_target_count(get_current_limits(context_))};
  gossip_.set_own_load(is_draining_ ? std::nullopt : std::optional(load),
                       waiting_meter_.get_load(get_current_limits(context_)));
}

std::uint32_t AttachmentHost::get_free_slot_count() const {
  const std::uint32_t slot_count =
      std::min(primary_quota_, compute_capacity(get_current_limits(context_)));
  return slot_count - std::min(slot_count, clients_.get_primary_count());
}

bool AttachmentHost::has_primary_slot() const {
  return clients_.get_primary_count() < primary_quota_;
}

double AttachmentHost::get_slot_load() const {
  return clients_.get_primary_count() / compute_target_count(get_current_limits(context_));
}

const overlay::AttachedClient* AttachmentHost::find_client(UserId user) const {
  const ClientTable::Entry* entry = clients_.find_entry(user);
  return entry == nullptr ? nullptr : &entry->client;
}

void AttachmentHost::detach_superseded(TimePoint now, const link::SessionId& current) {
  if (const overlay::AttachedClient* client = find_client(current.user);
      client != nullptr && client->session.epoch < current.epoch) {
    request_validation(now, client->link);
  }
  clients_.detach_superseded(now, current);
}

void AttachmentHost::request_validation(TimePoint now, link::LinkId link) {
  port_.send_request(now, link, link::Channel::takeover, {}, attachment::request_timeout, {});
}

std::vector<Address> AttachmentHost::sample_supernodes(std::size_t count) {
  return gossip_.get_view().sample_addresses(context_.random, count);
}

std::optional<Address> AttachmentHost::select_other_relay() {
  return gossip_.get_view().select_relay(context_.random);
}

std::uint32_t AttachmentHost::get_supernode_count() const {
  return std::max<std::uint32_t>(parameters_.supernode_count, 1);
}

}  // namespace cedarline::supernode
