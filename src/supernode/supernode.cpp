#include "supernode/supernode.hpp"

#include "link/link_table.hpp"
#include "link/uplink_scheduler.hpp"
#include "protocol/directory/dial_back.hpp"
#include "supernode/mass_failure.hpp"
#include "supernode/pool/quota.hpp"
#include "supernode/pool/timeout.hpp"
#include "supernode/service.hpp"
#include "wire/datagram.hpp"

namespace cedarline::supernode {
namespace {

/// Each draws a token to the advertised address, so this many are not all lost.
constexpr std::uint32_t unproven_reports_max = 5;
/// The resolution of client timeouts, and the pace of a candidate during a shortage.
constexpr Duration tick_interval = 1s;
/// Supernodes that start together have heard of each other by then.
constexpr Duration self_attachment_delay = 700ms;
constexpr Duration idle_tick_interval = 5s;
constexpr Duration handover_tick_interval = 100ms;
constexpr Duration supernode_gossip_interval = 2s;
/// Above this deficit, candidates and supernodes gossip at every tick.
constexpr double urgent_deficit = 0.1;
/// The share of gossip partners taken from the directory's sample. It joins pools that have formed
/// apart, as in a cold start or a partition.
constexpr double directory_partner_share = 0.25;
/// The directory may list dead supernodes, so this long without an answer also means an empty pool.
constexpr Duration pool_silence_timeout = 7s;
/// The same, for a peer that has neither an attachment nor news of any supernode.
constexpr Duration first_answer_timeout_min = 1500ms;
constexpr Duration contact_lifetime = 3s;
constexpr std::uint32_t pool_silence_unanswered_count = 3;
/// About 10 s of unanswered gossip. While the directory answers, a mass failure is the likelier
/// cause, and the count is that of 20 s, after which its sample lists only survivors.
constexpr std::uint32_t isolation_unanswered_count = 16;
constexpr std::uint32_t partial_isolation_unanswered_count = 40;
/// The uplink that is set aside for each handshake, five times what its cookie and a refusal take.
/// Without this limit, the answers to new clients crowd out the keepalives of attached clients.
constexpr float handshake_kbits = 8;
constexpr float hello_rate_min = 10;
/// Beyond this wait for the uplink, newcomers would displace the keepalives of attached clients.
constexpr Duration attachment_queue_delay_max = 60ms;
/// Outlasts a short upload of the owner, and the recovery of the estimate.
constexpr Duration uplink_shortage_timeout = 8s;
/// Assumed by a peer that must serve before it has measured.
constexpr double unmeasured_uplink_kbps = 1000;
/// Above this demand, the pool has too few slots for the clients of a congested supernode.
constexpr double shedding_demand_max = 1.6;
constexpr Duration surplus_drain_timeout = 5min;
constexpr Duration unreachable_drain_timeout = 30s;
/// The owner is waiting for the process to exit.
constexpr Duration handover_timeout = 2500ms;

}  // namespace

Supernode::Supernode(overlay::Context& context, overlay::DirectoryService& directory,
                     overlay::AttachmentService& attachments)
    : context_(context),
      directory_(directory),
      attachments_(attachments),
      attachment_port_(context.links, link::Channel::attachment_server, *this),
      tunnel_(context),
      election_(context.config, context.random, context.state_store),
      reachability_(context),
      gossip_(context, std::bind_front(&Supernode::handle_gossip_answer, this),
              [this](TimePoint now, const PoolObservation& observation) {
                handle_observation(now, observation);
              }),
      reporter_(directory, context.random, [this](TimePoint now) { handle_sample(now); }),
      fallback_(attachments, reachability_, reporter_) {
  if (context.uplink != nullptr) {
    const double cap_kbps = context.config.supernode.uplink_kbps;
    estimator_.emplace(
        *context.uplink, context.random, context.drops, [this] { return sample_reflectors(); },
        cap_kbps, is_operator_run() ? cap_kbps : unmeasured_uplink_kbps);
  }
}

Supernode::~Supernode() = default;

std::uint32_t Supernode::get_primary_client_count() const {
  return service_ ? service_->get_host().get_clients().get_primary_count() : 0;
}

const overlay::AttachedClient* Supernode::find_client(UserId user) const {
  return service_ ? service_->get_host().find_client(user) : nullptr;
}

void Supernode::prefetch_state(int depth, std::optional<UserId> sender,
                               PrefetchBatch& batch) const {
  if (depth == 0) {
    batch.add_bytes(this, cache_line_size);
    batch.add_bytes(&service_, cache_line_size);
  } else if (depth == 1) {
    batch.add_object(service_.get());
  } else if (service_) {
    service_->prefetch_state(depth - 2, sender, batch);
  }
}

void Supernode::set_queue_delay(TimePoint now, Duration delay) {
  context_.links.set_queue_delay(now, delay);
  stall_detector_.add_delay(now, delay);
  if (witness_host_) {
    witness_host_->set_queue_delay(delay);
  }
  if (estimator_) {
    estimator_->set_socket_delay(delay);
  }
  if (service_ && context_.config.policy.refuse_when_full) {
    service_->get_host().get_queue_delay_meter().add_sample(now, delay);
  }
}

bool Supernode::admit_link_datagram(TimePoint now, std::uint8_t type) const {
  if (type == to_underlying(link::DatagramType::hello) && context_.config.policy.refuse_when_full &&
      is_attachment_queue_long()) {
    return false;
  }
  const bool is_handshake = type == to_underlying(link::DatagramType::hello) ||
                            type == to_underlying(link::DatagramType::open);
  return !is_handshake || !service_ ||
         !service_->get_host().get_queue_delay_meter().should_drop_handshake(now);
}

void Supernode::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  const auto header = wire::parse_header(datagram);
  if (WitnessHost::is_own_datagram(datagram)) {
    witness_host_->handle_datagram(now, source, datagram);
  } else if (header && header->family == wire::Family::reachability) {
    handle_reachability_datagram(now, source, datagram);
  } else if (header && header->family == wire::Family::tunnel) {
    tunnel_.handle_datagram(now, source, datagram);
  } else if (header && header->family == wire::Family::uplink && estimator_) {
    const std::uint32_t previous_kbps = context_.get_uplink_kbps();
    estimator_->handle_datagram(now, source, datagram);
    if (service_ && context_.get_uplink_kbps() < previous_kbps) {
      service_->get_host().pause_rebalancing(now);
      expedite_tick(now);
    }
  } else if (service_) {
    service_->handle_datagram(now, source, datagram);
  } else {
    ++context_.drops.unauthenticated;
  }
}

void Supernode::handle_reachability_datagram(TimePoint now, const Endpoint& source,
                                             ByteView bytes) {
  const auto datagram = directory::parse_reachability_datagram(bytes);
  if (!datagram) {
    ++context_.drops.malformed;
  } else if (datagram->type == directory::ReachabilityType::address_challenge) {
    address_token_ = is_address_pending() ? datagram->token : address_token_;
  } else if (is_operator_run() && datagram->token == directory::operator_dial_back_nonce) {
    has_operator_dial_back_ = true;
  } else {
    const bool was_reachable = reachability_.is_reachable();
    reachability_.handle_dial_back(source, datagram->token);
    if (reachability_.is_reachable() != was_reachable) {
      expedite_tick(now);
    }
  }
}

void Supernode::handle_message(TimePoint now, const link::Message& message) {
  const auto body = wire::parse_message<attachment::ServerMessage>(message.payload);
  if (body && auditor_.handle_message(now, message, *body)) {
    return;
  }
  if (!body || !message.request || !message.session) {
    ++context_.drops.malformed;
    return;
  }
  // Its link is old, so it does not show that this peer's own datagrams arrive.
  if (body->has_cold_registration()) {
    register_cold_client(now, message);
    return;
  }
  if (!service_ && message.source.protocol == Protocol::udp &&
      message.source.address != gossip_.get_own_address()) {
    handle_contact(now);
  }
  if (service_) {
    reachability_.handle_inbound_request(message);
    service_->get_host().handle_request(now, message, *body);
  } else {
    refuse_request(now, message, *body);
  }
}

Bytes Supernode::handle_preview(TimePoint now, ByteView preview) {
  const auto request = wire::parse_message<attachment::AttachRequest>(preview);
  if (!request) {
    ++context_.drops.malformed;
    return {};
  }
  if (service_) {
    return service_->get_host().handle_preview(now, *request);
  }
  // Only a complete handshake then shows that this peer's own network works.
  if (reporter_.is_directory_silent(now)) {
    return {};
  }
  waiting_meter_.add_request(*request);
  fallback_.add_refused_preview(now);
  return encode_early_refusal(build_idle_refusal(now, gossip_.get_view(), *request));
}

attachment::AttachResponse Supernode::build_idle_refusal(TimePoint now, const PoolView& view,
                                                         const attachment::AttachRequest& request) {
  attachment::AttachResponse refusal = build_refusal(context_.random, view, request);
  if (gossip_.get_view().count_live_entries() == 0) {
    refusal.set_retry_after_ms(fallback_.scale_retry_after_ms(now, refusal.retry_after_ms()));
  }
  return refusal;
}

void Supernode::refuse_request(TimePoint now, const link::Message& message,
                               const attachment::ServerMessage& body) {
  waiting_meter_.add_request(*message.request, body.attach());
  fallback_.add_refused_request(now, message.session->user, body,
                                message.source.address == gossip_.get_own_address());
  PoolView view = gossip_.get_view();
  const Duration loss_age = body.attach().total_loss_age_ms() * 1ms;
  if (loss_age > Duration{}) {
    view.erase_entries([&](const PoolView::Entry& entry) {
      return entry.update_time < now - loss_age - total_loss_delay_min;
    });
    // This peer's own attachments may have failed too, which it would notice a second later.
    if (now >= probe_time_ + tick_interval) {
      probe_time_ = now;
      for (const Address& address : attachments_.get_attachments()) {
        attachments_.report_unresponsive(now, address);
      }
    }
  }
  const attachment::AttachResponse refusal = build_idle_refusal(now, view, body.attach());
  attachment_port_.send_response(now, *message.request, wire::serialize_message(refusal));
}

void Supernode::handle_change(TimePoint now, overlay::Change change) {
  using enum overlay::Change;
  if (service_ && change != started) {
    service_->handle_change(now, change);
  }
  if (change == started) {
    election_.get_uptime_tracker().start_run(now);
    start_time_ = previous_tick_time_ = now;
    fallback_.start_run(now);
    witness_host_ = std::make_unique<WitnessHost>(
        now, context_, std::bind_front(&Supernode::sample_roster_partner, this));
    // After a mass restart, the tests of all the peers behind a NAT would add to the storm.
    if (!is_operator_run() && election_.get_uptime_tracker().get_history().is_unreachable) {
      reachability_.set_unreachable(now);
    }
  } else if (change == shutdown_requested) {
    is_shutting_down_ = true;
    election_.get_uptime_tracker().finish_run(now);
  } else if (change == attachments_silent && !service_ && reachability_.is_reachable()) {
    handle_attachments_silent(now);
  }
  // Roles change only in ticks, because a broadcast may come from a component of the service.
  if (change != attachments_changed) {
    expedite_tick(now);
  }
}

void Supernode::handle_session_seen(TimePoint now, const overlay::SeenSession& session) {
  if (service_) {
    service_->handle_session_seen(now, session);
  }
}

void Supernode::handle_timeout(TimePoint now) {
  if (estimator_) {
    estimator_->handle_timeout(now);
  }
  if (service_) {
    service_->handle_timeout(now);
  }
  if (now >= self_attachment_time_) {
    self_attachment_time_ = no_deadline;
    if (service_ && get_pool_size(now) <= 1) {
      attachments_.report_own_service(now, gossip_.get_own_address());
    }
  }
  if (now >= tick_time_) {
    handle_tick(now);
  }
}

TimePoint Supernode::poll_timeout() const {
  return std::min({tick_time_, self_attachment_time_,
                   service_ ? service_->poll_timeout() : no_deadline,
                   estimator_ ? estimator_->poll_timeout() : no_deadline});
}

// A datagram or another component's timer may precede the overdue tick.
bool Supernode::is_recovering_from_stall(TimePoint now) {
  stall_detector_.add_delay(now, now - std::min(tick_time_, now));
  return stall_detector_.is_recovering(now);
}

void Supernode::handle_tick(TimePoint now) {
  const Duration elapsed = now - std::exchange(previous_tick_time_, now);
  const bool is_recovering = is_recovering_from_stall(now);
  gossip_.set_recovering_from_stall(is_recovering);
  if (is_recovering) {
    waiting_meter_ = {};
  }
  waiting_meter_.update_average(elapsed);
  election_.get_uptime_tracker().store_if_due(now);
  reachability_.handle_tick(now);
  auditor_.handle_tick(now);
  if (eviction_end_time_ && now >= *eviction_end_time_) {
    eviction_end_time_.reset();
  }
  fallback_.handle_tick(now, may_serve());
  replace_sample(now);
  update_candidate_count();
  if (reachability_.is_reachable()) {
    election_.get_uptime_tracker().set_reachable_address(
        now, gossip_.get_own_address(),
        estimator_ ? static_cast<std::uint32_t>(estimator_->get_capacity_kbps()) : 0);
  } else if (reachability_.is_unreachable()) {
    election_.get_uptime_tracker().set_reachable_address(now, {}, 0);
  }
  update_uplink(now);
  gossip_.erase_expired_entries(now);
  cold_clients_.erase_expired_clients(now);
  attachments_.set_fast_detection(now, !service_ && cold_clients_.get_client_count() > 0);
  if (service_) {
    update_service(now);
  } else {
    update_candidacy(now, elapsed);
  }
  update_role(now);
  witness_host_->handle_tick(now, reachability_.is_reachable(), gossip_.get_own_address());
  report_role(now);

  if (service_) {
    const bool is_handing_over = drain_deadline_ <= now + handover_timeout;
    const bool is_short_of_uplink = sufficient_uplink_time_ < now && role_ == Role::supernode &&
                                    now - sufficient_uplink_time_ < uplink_shortage_timeout;
    tick_time_ =
        now + (is_handing_over || is_short_of_uplink ? handover_tick_interval : tick_interval);
    if (is_bootstrapping_pool(now)) {
      tick_time_ = std::min(tick_time_, now + bootstrap_tick_interval);
    }
    return;
  }
  const bool is_urgent = (may_serve() || is_address_pending()) && !reachability_.is_unreachable() &&
                         (!reachability_.is_reachable() || gossip_.get_unanswered_count() > 0 ||
                          is_replacing_pool(now) || election_.get_deficit() > urgent_deficit ||
                          gossip_.get_view().count_live_entries() == 0);
  const Duration interval = is_urgent ? tick_interval : idle_tick_interval;
  tick_time_ = now + context_.random.draw_duration(interval * 3 / 4, interval * 5 / 4);
}

void Supernode::update_uplink(TimePoint now) {
  const std::uint32_t uplink_kbps = context_.get_uplink_kbps();
  context_.links.set_hello_rate(
      std::max(static_cast<float>(uplink_kbps) / handshake_kbits, hello_rate_min));
  election_.set_uplink(uplink_kbps, !estimator_ || estimator_->get_capacity_kbps() > 0);
  if (estimator_) {
    context_.uplink->set_pacing(service_ != nullptr);
    using enum uplink::Estimator::Mode;
    const auto client_mode = may_serve() && reachability_.is_reachable() ? idle : off;
    estimator_->set_mode(now, service_ ? serving : client_mode);
  }
}

std::vector<Address> Supernode::sample_reflectors() {
  constexpr std::size_t count = uplink::QueueMonitor::reflectors_max;
  std::vector<Address> addresses = gossip_.get_view().sample_addresses(context_.random, count);
  const auto append_shuffled = [&](std::vector<Address> others) {
    std::shuffle(others.begin(), others.end(), context_.random);
    addresses.insert(addresses.end(), others.begin(), others.end());
  };
  append_shuffled(reporter_.get_sample().supernodes);
  append_shuffled(reporter_.get_sample().partners);
  if (service_ && addresses.size() < count) {
    std::vector<Address> clients;
    for (const overlay::AttachedClient& client :
         service_->get_host().get_clients().select_clients([](const auto&) { return true; })) {
      clients.push_back(client.address);
    }
    append_shuffled(std::move(clients));
  }
  std::erase(addresses, gossip_.get_own_address());
  return addresses;
}

void Supernode::update_candidacy(TimePoint now, Duration elapsed) {
  if (is_operator_run()) {
    if (may_serve() &&
        (reporter_.is_directory_reachable() ||
         (reporter_.is_directory_silent(now) && gossip_.get_own_address() != Address{}))) {
      start_serving(now);
    }
    return;
  }
  if (may_serve() && fallback_.is_needed_by_small_pool(now)) {
    election_.shorten_backoff();
  }
  if (may_serve() && election_.is_usable(now) &&
      fallback_.evaluate_starvation(now, context_.random)) {
    start_serving(now);
    return;
  }
  if (!may_serve() || !(reachability_.is_reachable() || fallback_.may_serve_untested(now))) {
    observation_time_ = now;
    return;
  }
  if (contact_time_ >= now - silence_duration_min) {
    evaluate_mass_failure(now);
  }
  if (service_) {
    return;
  }
  exchange_gossip(now);
  if (stall_detector_.is_recovering(now)) {
    observation_time_ = now;
    return;
  }
  if (is_pool_empty(now) && (lacks_sample(now) || reporter_.get_sample().supernodes.empty())) {
    election_.cancel_backoff();  // It leaves the role to others, and none has taken it.
  }
  const double waiting_load = waiting_meter_.get_load(context_.config.supernode);
  const bool is_loss_confirmed =
      reporter_.has_recent_sample(now) && election_.get_replacement_budget().is_loss_confirmed();
  if ((is_pool_empty(now) &&
       election_.evaluate_empty_pool(now, is_loss_confirmed, fallback_.is_asked_by_clients(now))) ||
      election_.evaluate_own_demand(now, waiting_load, elapsed)) {
    start_serving(now);
  }
}

bool Supernode::is_untested_and_unused(TimePoint now) const {
  const std::size_t own_count =
      find_client(directory_.get_session()->ticket.claims.user) != nullptr ? 1 : 0;
  return !is_operator_run() && service_->get_host().get_clients().get_client_count() == own_count &&
         fallback_.should_end_unused_term(now - election_.get_term_start_time());
}

void Supernode::update_service(TimePoint now) {
  AttachmentHost& host = service_->get_host();
  const overlay::PeerConfig& config = context_.config;
  host.handle_tick(now);
  host.set_directory_silent(now, reporter_.is_directory_silent(now));
  const PoolLoad others_load = gossip_.get_view().compute_mean_load(std::nullopt);
  service_->set_pool_utilization(get_pool_size(now) > 1 ? others_load.uplink_utilization : 1);
  const bool should_shed_clients = evaluate_uplink_shortage(now, others_load);
  host.set_isolated(is_isolated() || should_shed_clients);
  if (!config.policy.refuse_when_full && get_primary_client_count() > config.supernode.capacity) {
    context_.observer.handle_trace(overlay::OverloadExit{});
    drain_deadline_ = now;
  } else if (host.get_public_address() != reporter_.get_sample().observed_address ||
             (is_isolated() && !is_operator_run() && service_->is_ready_to_exit())) {
    reachability_.reset_verdict(now, false);
    drain_deadline_ = now;
  } else if (is_shutting_down_ || eviction_end_time_ ||
             !(may_serve() || directory_.is_signing_in())) {
    start_draining(now, handover_timeout);
  } else if (reachability_.is_unreachable() || (may_serve() && is_untested_and_unused(now))) {
    start_draining(now, unreachable_drain_timeout);
  } else if ((evaluate_surplus(now) || should_shed_clients) && !is_operator_run()) {
    start_draining(now, surplus_drain_timeout);
  }
  if (now >= drain_deadline_ || (host.is_draining() && service_->is_ready_to_exit())) {
    stop_serving(now);
  } else if (may_serve() && is_gossip_due(now)) {
    exchange_gossip(now);
  }
}

// Any account can gossip false loads, so this supernode's own must agree.
bool Supernode::evaluate_surplus(TimePoint now) {
  return election_.evaluate_surplus(now, gossip_.compute_mean_load(), get_pool_size(now)) &&
         gossip_.get_own_load().value_or(PoolLoad{}).slot_load < surplus_demand;
}

bool Supernode::is_gossip_due(TimePoint now) const {
  const bool is_urgent = gossip_.get_unanswered_count() > 0 || is_replacing_pool(now) ||
                         (election_.get_deficit() > urgent_deficit &&
                          (context_.uplink == nullptr || context_.uplink->is_idle()));
  return now + (is_urgent ? tick_interval : Duration{}) >= gossip_time_ ||
         is_bootstrapping_pool(now);
}

void Supernode::exchange_gossip(TimePoint now) {
  gossip_time_ = now + supernode_gossip_interval - tick_interval / 2;
  const auto start_exchange = [&](std::span<const Address> partners) {
    if (!partners.empty()) {
      const Address partner = partners[context_.random.draw_below(partners.size())];
      reachability_.get_contact_log().add_contact(now, partner);
      gossip_.start_exchange(now, partner, evaluate_candidacy(now));
    }
  };
  if (const auto unconfirmed = gossip_.get_filter().take_unconfirmed_address()) {
    start_exchange({&*unconfirmed, 1});
  }
  const std::vector<Address> known = gossip_.sample_partner(now);
  const std::vector<Address> listed =
      lacks_sample(now) ? attachments_.list_candidates() : reporter_.get_sample().supernodes;
  if (known.empty() || gossip_.get_unanswered_count() > 0 || is_replacing_pool(now)) {
    start_exchange(known.empty() ? attachments_.sample_supernodes(1) : known);
    start_exchange(listed);
  } else {
    const bool uses_directory =
        service_ && !listed.empty() && context_.random.draw_bernoulli(directory_partner_share);
    start_exchange(uses_directory ? listed : known);
  }
}

// An attachment costs no handshake, but the attachments alone may not connect the pool.
std::optional<Address> Supernode::sample_roster_partner(TimePoint now) {
  std::vector<Address> partners = gossip_.sample_partner(now);
  std::ranges::remove_copy(attachments_.get_attachments(), std::back_inserter(partners),
                           gossip_.get_own_address());
  if (partners.empty() || directory_.get_session() == nullptr) {
    return std::nullopt;
  }
  const Address partner = partners[context_.random.draw_below(partners.size())];
  reachability_.get_contact_log().add_contact(now, partner);
  return partner;
}

void Supernode::report_role(TimePoint now) {
  const bool is_round_due = !is_operator_run() && reachability_.is_round_due(now);
  if (directory_.get_session() == nullptr ||
      (reachability_.is_unreachable() && !reporter_.has_reported() && !is_round_due)) {
    return;
  }
  const bool is_searching =
      !service_ && !eviction_end_time_ && gossip_.get_view().count_live_entries() == 0 &&
      (reachability_.is_reachable() ||
       (reachability_.is_untestable() && attachments_.get_attachments().empty()));
  const bool is_polled = service_ && service_->get_host().is_pool_polled();
  const auto& audit = auditor_.get_result();
  const bool has_failed_audit =
      service_ && audit && audit->outcome != directory::AuditOutcome::forwards;
  // A detached peer learns that its eviction is suspended only from the directory.
  const bool is_evicted_and_detached = eviction_end_time_ && attachments_.get_attachments().empty();
  const bool has_new_witness_key = reported_witness_key_ != witness_host_->get_offered_key();
  if (reporter_.is_report_due(now, role_,
                              is_searching || is_polled || now < mass_failure_deadline_ ||
                                  is_round_due || has_failed_audit || is_evicted_and_detached ||
                                  is_address_pending() || has_new_witness_key)) {
    reported_witness_key_ = witness_host_->get_offered_key();
    reporter_.send_report(now, build_report(now));
    auditor_.clear_result();
  }
}

// Other supernodes may share a private network with this one, so theirs prove no reachability.
void Supernode::describe_ordinary_clients(overlay::RoleReport& report) const {
  const ClientTable& clients = service_->get_host().get_clients();
  // With more clients than the view has entries twice over, the difference does not matter.
  if (clients.get_client_count() > 2 * PoolView::entries_max) {
    report.client_count = static_cast<std::uint32_t>(clients.get_client_count());
    return;
  }
  const UserId own_user = directory_.get_session()->ticket.claims.user;
  const auto is_ordinary = [&](const ClientTable::Entry& entry) {
    return entry.client.session.user != own_user &&
           !gossip_.get_view().contains_address(entry.client.address);
  };
  for (const overlay::AttachedClient& client : clients.select_clients(is_ordinary)) {
    ++report.client_count;
    report.client_distance =
        std::max(report.client_distance,
                 directory::get_client_distance(gossip_.get_own_address(), client.address));
  }
}

overlay::RoleReport Supernode::build_report(TimePoint now) const {
  overlay::RoleReport report{.role = role_,
                             .advertised_address = context_.config.advertised_address,
                             .address_token = address_token_,
                             .dial_back_nonce = reachability_.get_directory_nonce(),
                             .witness_key = witness_host_->get_offered_key(),
                             .uplink_kbps = context_.get_uplink_kbps()};
  if (!service_) {
    return report;
  }
  const AttachmentHost& host = service_->get_host();
  report.primary_client_count = get_primary_client_count();
  report.free_slot_count = is_isolated() ? 0 : host.get_free_slot_count();
  describe_ordinary_clients(report);
  if (is_operator_run() && report.client_count == 0 && !has_operator_dial_back_) {
    report.dial_back_nonce = directory::operator_dial_back_nonce;
  }
  report.audit_result = auditor_.get_result();
  report.listing_queries = gossip_.select_listing_queries(now);
  report.session_queries = service_->select_session_queries();
  return report;
}

void Supernode::handle_address_change(TimePoint now, const Address& address) {
  const bool is_first_address = gossip_.get_own_address() == Address{};
  gossip_.set_own_address(address);
  has_operator_dial_back_ = false;
  reachability_.set_own_address(address);
  // After a mass restart most dial-back partners are still down, so the last verdict stands.
  UptimeTracker& tracker = election_.get_uptime_tracker();
  const UptimeHistory& history = tracker.get_history();
  const bool is_known_address = history.reachable_address == address;
  if (!is_first_address || !reachability_.is_unreachable()) {
    reachability_.reset_verdict(now, is_known_address);
  }
  if (is_first_address && !is_known_address && tracker.may_have_used_address(address)) {
    reachability_.get_contact_log().add_unknown_contacts(start_time_);
    reachability_.get_contact_log().erase_expired_contacts(now);
  }
  if (estimator_) {
    estimator_->reset_capacity(now, is_known_address ? history.uplink_kbps : 0);
  }
  tracker.set_public_address(now, address);
  expedite_tick(now);
}

Reachability::Partners Supernode::list_dial_back_partners(TimePoint now) {
  const overlay::PoolSample& sample = reporter_.get_sample();
  Reachability::Partners partners{sample.supernodes, sample.partners};
  if (reporter_.is_directory_silent(now)) {
    partners = {gossip_.get_view().sample_addresses(context_.random, attachment::referrals_max),
                attachments_.list_candidates()};
    std::erase(partners.others, sample.observed_address);
  }
  // The contact log lacks what a reachable peer sends, and what a run without a stored address
  // sent.
  if (reachability_.is_reachable() || now - start_time_ <= ContactLog::contact_lifetime) {
    partners.contacted = attachments_.sample_supernodes(SIZE_MAX);
  }
  for (const Address& attachment : attachments_.get_attachments()) {
    partners.supernodes.push_back(attachment);
    partners.contacted.push_back(attachment);
  }
  std::erase(partners.supernodes, sample.observed_address);
  if (estimator_) {
    std::ranges::copy(estimator_->get_reflectors(now), std::back_inserter(partners.contacted));
  }
  return partners;
}

void Supernode::handle_sample(TimePoint now) {
  const overlay::PoolSample& sample = reporter_.get_sample();
  if (gossip_.get_own_address() != sample.observed_address) {
    handle_address_change(now, sample.observed_address);
  }
  witness_host_->handle_sample(now, sample);
  handle_first_datagram(now);
  election_.get_replacement_budget().add_sample(sample,
                                                compute_target_count(get_current_limits(context_)));
  update_candidate_count();
  unproven_report_count_ = is_address_pending() ? unproven_report_count_ + 1 : 0;
  if (unproven_report_count_ == unproven_reports_max) {
    context_.observer.handle_trace(
        overlay::ServiceRefused{overlay::ServiceRefused::Cause::unproven_address});
  }
  if (!sample.is_evicted) {
    eviction_end_time_.reset();
  } else if (!eviction_end_time_) {
    eviction_end_time_ = now + directory::eviction_duration;
    context_.observer.handle_trace(
        overlay::ServiceRefused{overlay::ServiceRefused::Cause::evicted});
    expedite_tick(now);
  }
  if (sample.supernodes.empty()) {
    gossip_.reset_unanswered_count();
  }
  if (service_) {
    service_->get_host().set_supernode_count(sample.supernode_count);
    service_->get_host().set_directory_silent(now, false);
    service_->get_host().set_epoch_floor(sample.epoch_floor, sample.loss_cut);
    // The only supernode has no other whose calls it would have to take.
    service_->set_pool_exhausted(sample.supernode_count > 1 &&
                                 sample.candidate_count < sample.supernode_count);
    gossip_.get_filter().set_directory_sample(now, sample.supernode_count, sample.supernodes);
    gossip_.add_listings(now, reporter_.get_listing_queries(), sample.listings);
    service_->handle_session_answer(now, sample.signed_notice);
    if (sample.audit_order && context_.config.policy.forwarding_checks) {
      auditor_.start_audit(now, *sample.audit_order);
    }
  }
  // A NAT still admits the supernodes of the previous process. If that one has stored none, only
  // the resume's grant names them.
  const overlay::SessionInfo* session = directory_.get_session();
  const auto lacks_previous_contacts = [&] {
    return session != nullptr && session->confirmation != overlay::Confirmation::directory &&
           attachments_.sample_supernodes(1).empty();
  };
  if (!is_operator_run() && reachability_.is_round_due(now) && !lacks_previous_contacts()) {
    reachability_.start_round(now, list_dial_back_partners(now));
  }
  evaluate_mass_failure(now);
}

void Supernode::replace_sample(TimePoint now) {
  const overlay::PoolSample& sample = reporter_.get_sample();
  const bool is_silent = reporter_.is_directory_silent(now);
  gossip_.set_directory_state(is_silent, {sample.supernode_count, sample.candidate_count});
  if (!is_silent) {
    return;
  }
  if (sample.observed_address == Address{}) {
    adopt_address(now, election_.get_uptime_tracker().get_history().public_address);
  }
  if (is_replacing_pool(now)) {
    gossip_.discard_entries_before(mass_failure_time_ - total_loss_delay_min);
  }
  if (!is_operator_run() && may_serve() && sample.observed_address != Address{} &&
      reachability_.is_round_due(now)) {
    reachability_.start_round(now, list_dial_back_partners(now));
  }
}

void Supernode::adopt_address(TimePoint now, const Address& address) {
  if (address != gossip_.get_own_address()) {
    reporter_.set_observed_address(address);
    handle_address_change(now, address);
  }
}

void Supernode::handle_gossip_answer(TimePoint now, const GossipAnswer& answer) {
  if (reporter_.is_directory_silent(now) && answer.observed_address != Address{}) {
    if (reporter_.get_sample().supernode_count == 0) {
      reporter_.set_counts(answer.counts.supernode_count, answer.counts.candidate_count);
      if (service_) {
        service_->get_host().set_supernode_count(answer.counts.supernode_count);
      }
    }
    const auto address =
        address_observer_.add_observation(answer.responder, answer.observed_address);
    if (address && context_.config.advertised_address == Address{}) {
      adopt_address(now, *address);
    }
  }
  handle_contact(now);
}

void Supernode::handle_observation(TimePoint now, const PoolObservation& observation) {
  observation_time_ = now;
  if (service_ || !may_serve() || !reachability_.is_reachable()) {
    return;
  }
  // The view's entries have expired during a stall, so it understates the pool.
  const std::size_t pool_size =
      std::max(get_pool_size(now), stall_detector_.is_recovering(now) ? pool_size_min : 0);
  if (election_.evaluate_observation(now, observation, pool_size)) {
    start_serving(now);
  } else if (election_.get_deficit() > urgent_deficit) {
    tick_time_ = std::min(tick_time_, now + tick_interval);
  }
}

void Supernode::start_serving(TimePoint now) {
  const overlay::PoolSample& sample = reporter_.get_sample();
  service_ = std::make_unique<Service>(
      context_, attachment_port_, gossip_,
      AttachmentHost::Parameters{
          .public_address = sample.observed_address,
          .start_time = now,
          .supernode_count = sample.supernode_count,
          .epoch_floor = sample.epoch_floor,
          .loss_cut = sample.loss_cut,
          .replacement_end_time = mass_failure_time_ + pool_replacement_duration});
  election_.start_term(now);
  fallback_.start_term();
  gossip_.reset_unanswered_count();
  drain_deadline_ = no_deadline;
  sufficient_uplink_time_ = now;
  tick_time_ = now + tick_interval;
  service_->handle_change(now, overlay::Change::started);
  update_uplink(now);
  update_role(now);
  report_role(now);
  // An operator-run peer serves before its first attach requests can have been answered.
  if (!is_operator_run()) {
    attachments_.report_own_service(now, gossip_.get_own_address());
  } else if (get_pool_size(now) <= 1) {
    self_attachment_time_ = now + self_attachment_delay;
  }
  start_replacement(now);
  // Until the pool knows of the new capacity, other candidates promote themselves for the same
  // deficit, so the announcement does not wait for the next rounds of gossip.
  constexpr int announcement_count = 3;
  for (int index = 0; index < announcement_count; ++index) {
    exchange_gossip(now);
  }
}

void Supernode::start_draining(TimePoint now, Duration timeout) {
  if (!context_.config.policy.draining) {
    drain_deadline_ = now;
  }
  if (drain_deadline_ <= now + timeout) {
    return;
  }
  drain_deadline_ = now + timeout;
  if (!service_->get_host().is_draining()) {
    service_->start_draining(now);
    update_role(now);
  }
  if (timeout < attachment::standby_keepalive_interval) {
    service_->get_host().request_keepalives(now);
  }
}

void Supernode::stop_serving(TimePoint now) {
  service_.reset();
  gossip_.get_filter().clear_directory_sample();
  gossip_.set_own_load(std::nullopt, 0);
  observation_time_ = now;
  if (!is_shutting_down_) {
    election_.finish_term(now);
  }
}

void Supernode::update_role(TimePoint now) {
  witness_host_->set_serving(service_ != nullptr);
  tunnel_.set_forwarding(service_ != nullptr);
  tunnel_.set_directory_reachable(reporter_.is_directory_reachable());
  Role role = Role::client;
  if (service_) {
    role = service_->get_host().is_draining() ? Role::draining : Role::supernode;
  } else if (may_serve() && reachability_.is_reachable() && election_.is_proven(now)) {
    role = Role::candidate;
  }
  if (std::exchange(role_, role) != role) {
    context_.emit_event(now, {.kind = EventKind::role_changed, .role = role});
  }
}

bool Supernode::is_operator_run() const {
  return context_.config.supernode.mode == overlay::SupernodeMode::always;
}

bool Supernode::may_serve() const {
  return !is_shutting_down_ && directory_.get_session() != nullptr && !eviction_end_time_ &&
         !is_address_pending();
}

bool Supernode::is_address_pending() const {
  const Address& advertised = context_.config.advertised_address;
  return advertised != Address{} && advertised != gossip_.get_own_address();
}

bool Supernode::is_isolated() const {
  return gossip_.get_unanswered_count() >= (reporter_.is_directory_reachable()
                                                ? partial_isolation_unanswered_count
                                                : isolation_unanswered_count);
}

bool Supernode::evaluate_uplink_shortage(TimePoint now, const PoolLoad& others_load) {
  if (context_.get_uplink_kbps() >= std::min(compute_serving_kbps_min(others_load.uplink_kbps),
                                             context_.config.supernode.uplink_kbps)) {
    sufficient_uplink_time_ = now;
    return false;
  }
  return (is_attachment_queue_long() || now - sufficient_uplink_time_ >= uplink_shortage_timeout) &&
         get_pool_size(now) > pool_size_min &&
         compute_shortage_demand(others_load) < shedding_demand_max;
}

bool Supernode::is_attachment_queue_long() const {
  return context_.uplink != nullptr &&
         context_.uplink->get_queue_delay(TrafficClass::attachment) > attachment_queue_delay_max;
}

bool Supernode::is_pool_empty(TimePoint now) const {
  const bool is_none_known =
      gossip_.get_view().count_live_entries() == 0 &&
      ((reporter_.has_recent_sample(now) && reporter_.get_sample().supernodes.empty()) ||
       (attachments_.get_attachments().empty() &&
        now - observation_time_ >= compute_timeout(context_, 3, first_answer_timeout_min)));
  const bool is_silent = now - observation_time_ >= pool_silence_timeout &&
                         gossip_.get_unanswered_count() >= pool_silence_unanswered_count;
  // Without a recent answer from anyone, this peer may be the one that is cut off.
  const bool is_connected =
      reporter_.has_recent_sample(now) ||
      (reporter_.is_directory_silent(now) && now <= contact_time_ + contact_lifetime);
  return is_connected && (is_none_known || is_silent);
}

std::size_t Supernode::get_pool_size(TimePoint now) const {
  return std::max<std::size_t>(gossip_.get_view().count_live_entries(),
                               service_ ? 0 : reporter_.count_listed_supernodes(now)) +
         (service_ ? 1 : 0);
}

}  // namespace cedarline::supernode
