#include "peer/session/directory_client.hpp"

#include "link/link_table.hpp"
#include "link/uplink_scheduler.hpp"
#include "peer/session/errors.hpp"
#include "protocol/directory/history_request.hpp"

namespace cedarline::peer {
namespace {

using directory::DatagramType;

/// A retry slot is awaited within the request only if this much of its time remains afterwards.
constexpr Duration time_after_slot_min = 1500ms;
/// Bounds a request that is refused again and again with short waits.
constexpr std::uint8_t refusal_count_max = 2;
/// A refusal is not authenticated, and a tunnel's supernode could have forged it.
constexpr Duration tunnelled_retry_after_max = 30s;
constexpr Duration direct_retry_after_max = 11min;
/// What a request takes longer than a probe: it waits for the next log entry.
constexpr Duration commit_delay = 20ms;
constexpr Duration batch_delay_max = 60ms;
/// A replica grants a sign-in without a slot after at most 100 ms in its socket and one batch.
constexpr Duration sign_in_retransmit_timeout_min = 220ms;
/// The same with a token, whose queue holds about 200 ms.
constexpr Duration booked_retransmit_timeout_min = 300ms;
/// From a proposal notice to the next transmission. In between, it is the age of the request.
constexpr Duration proposal_poll_delay_min = 300ms;
constexpr Duration proposal_poll_delay_max = 1s;
/// For the tunnels of background requests through a random supernode. Each may take several hellos.
constexpr Rate drawn_tunnel_rate{.units_per_second = 1.0 / 15, .burst_units = 2};
/// The directory may have returned for this device alone.
constexpr Duration outage_evidence_lifetime = 4min;
constexpr Duration reported_silence_min = 1s;
constexpr Duration replica_search_timeout = 2s;
/// A flooded replica drops the probes that have no cookie. It verifies none, so any value serves.
constexpr std::uint64_t udp_probe_cookie = UINT64_MAX;

/// A replica that has a host name stays the same replica when the name is resolved.
std::uint64_t hash_replicas(const overlay::NetworkConfig& network) {
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < network.replicas.size(); ++index) {
    const Address& address = network.replicas[index];
    const std::string_view host = network.get_replica_host(index);
    hash = hash_integers(hash, host.empty() ? address.to_integer()
                                            : std::hash<std::string_view>()(host) + address.port);
  }
  return hash;
}

}  // namespace

tl::unexpected<Error> DirectoryAnswer::get_error() const {
  if (is_unsent) {
    return make_error(ErrorCode::unavailable, "the request could not be sent", default_retry_after);
  }
  return make_directory_error(
      failure->is_outcome_unknown ? ErrorCode::outcome_unknown : failure->code,
      failure->retry_after);
}

DirectoryClient::DirectoryClient(overlay::Context& context, SupernodeSampler sample_supernodes)
    : context_(context),
      sample_supernodes_(std::move(sample_supernodes)),
      port_(context.links, link::Channel::tunnel_client, *this),
      replica_rtts_(context.config.network.replicas.size()),
      replica_list_hash_(hash_replicas(context.config.network)),
      preferred_replica_index_(context.random.draw_below(replica_rtts_.size())) {
  CEDARLINE_CHECK(!replica_rtts_.empty() && replica_rtts_.size() <= UINT8_MAX);
}

bool DirectoryClient::update_replicas(TimePoint now) {
  const std::vector<Address>& replicas = context_.config.network.replicas;
  if (const auto hash = hash_replicas(context_.config.network);
      std::exchange(replica_list_hash_, hash) == hash) {
    return false;
  }
  replica_rtts_.assign(replicas.size(), {});
  preferred_replica_index_ = context_.random.draw_below(replicas.size());
  for (auto& [id, exchange] : exchanges_) {
    exchange.first_replica_index = wrap_index(exchange.first_replica_index);
    exchange.replica_index = wrap_index(exchange.replica_index);
    for (Transmission& transmission : exchange.transmissions) {
      transmission.path.replica_index = wrap_index(transmission.path.replica_index);
    }
  }
  restart_requests(now);
  return true;
}

void DirectoryClient::refill_budget() {
  budget_.refill();
  outage_limiter_.refill();
}

void DirectoryClient::set_route(TimePoint now, const overlay::NoticeRoute& route) {
  const bool was_intact = get_route_state() == overlay::NoticeRoute::State::intact;
  outage_limiter_.set_route(route);
  if (was_intact || route.state != overlay::NoticeRoute::State::intact) {
    return;
  }
  budget_.renew_exemption();
  for (auto& [id, exchange] : exchanges_) {
    if (std::exchange(exchange.is_limited, false) &&
        exchange.request.key.type != DatagramType::probe_request) {
      restart_request(now, id);
    }
  }
}

void DirectoryClient::restart_requests(TimePoint now) {
  refill_budget();
  for (const auto& [id, exchange] : exchanges_) {
    if (exchange.request.key.type != DatagramType::probe_request) {
      restart_request(now, id);
    }
  }
}

bool DirectoryClient::is_outage_confirmed(TimePoint now) const {
  return context_.config.policy.jittered_backoff &&
         get_route_state() == overlay::NoticeRoute::State::directory_silent &&
         timeout_time_ > now - outage_evidence_lifetime;
}

void DirectoryClient::refresh_keys(TimePoint now) {
  for (auto& [id, exchange] : exchanges_) {
    refresh_key(now, id, exchange);
  }
}

void DirectoryClient::refresh_key(TimePoint now, RequestId id, Exchange& exchange) {
  if (!exchange.is_key_rejected || !exchange.request.refresh_key) {
    return;
  }
  if (const auto key = exchange.request.refresh_key(); key.key != exchange.request.key.key) {
    exchange.request.key = key;
    exchange.is_key_rejected = false;
    restart_request(now, id);
  }
}

DirectoryClient::RequestId DirectoryClient::send_request(TimePoint now, DirectoryRequest request,
                                                         Callback callback) {
  Exchange& exchange = exchanges_[++request_count_];
  exchange.request = std::move(request);
  exchange.callback = std::move(callback);
  exchange.replica_rotation = exchange.request.replica_rotation.value_or(request_count_);
  if (exchange.request.is_write) {
    exchange.routed_send_count = context_.observer.count_routed_sends();
  }
  run_step(now, exchange);
  update_timeout();
  return request_count_;
}

void DirectoryClient::restart_request(TimePoint now, RequestId id,
                                      std::optional<std::uint8_t> replica_index) {
  Exchange& exchange = exchanges_.at(id);
  if (exchange.failure.code == ErrorCode::unavailable) {
    exchange.request.schedule = urgent_schedule;
    exchange.request.first_replica_index = replica_index;
    exchange.step_index = 0;
    exchange.proposal_path.reset();
    next_timeout_ = exchange.next_step_time = now;
  }
}

void DirectoryClient::probe_supernode(TimePoint now, const Address& supernode,
                                      const ProbeCallback& callback) {
  // A handshake and a request, each with one retransmission.
  const Duration timeout = 4 * context_.links.get_typical_rtt().get_retransmit_timeout();
  port_.send_request(now, port_.connect(now, supernode), link::Channel::tunnel_server, {}, timeout,
                     [=, this](TimePoint now, std::optional<ByteView> response) {
                       if (response) {
                         wire::Reader reader(*response);
                         const bool reaches_directory = reader.read<std::uint8_t>() != 0;
                         if (const auto serial = reader.read<std::uint32_t>();
                             serial > context_.config.network.serial) {
                           context_.broadcast.handle_network_serial(now, serial, supernode);
                         }
                         callback(now, reaches_directory ? ProbeAnswer::reaches_directory
                                                         : ProbeAnswer::lacks_directory);
                       }
                     });
  handshake_callback_ = std::make_unique<ProbeCallback>(callback);
}

void DirectoryClient::handle_handshake(TimePoint now) {
  if (const auto callback = std::move(handshake_callback_)) {
    (*callback)(now, ProbeAnswer::handshake);
  }
}

void DirectoryClient::probe_replica(TimePoint now, std::uint8_t replica_index, Duration timeout,
                                    Callback callback, bool uses_both_protocols) {
  DirectoryRequest probe = create_probe_request(now + timeout, single_step_schedule);
  probe.unanswered_duration = uses_both_protocols ? command_timeout : Duration{};
  probe.first_replica_index = replica_index;
  send_request(now, std::move(probe), std::move(callback));
}

void DirectoryClient::find_nearest_replica(TimePoint now, Callback callback) {
  send_request(now, create_probe_request(now + replica_search_timeout, replica_search_schedule),
               std::move(callback));
}

void DirectoryClient::prefer_replica(const ReplicaChoice& choice) {
  if (choice.rtt_ms != 0 && choice.replica_index < replica_rtts_.size()) {
    preferred_replica_index_ = choice.replica_index;
    context_.links.add_typical_rtt_sample(choice.rtt_ms * 1ms);
    replica_rtts_[choice.replica_index].add_sample(choice.rtt_ms * 1ms + commit_delay);
  }
  if (choice.fallback_rtt_ms != 0 && choice.fallback_index < replica_rtts_.size()) {
    replica_rtts_[choice.fallback_index].add_sample(choice.fallback_rtt_ms * 1ms + commit_delay);
  }
}

DirectoryRequest DirectoryClient::create_probe_request(TimePoint deadline,
                                                       TransmissionSchedule schedule) const {
  return {.key = {.type = DatagramType::probe_request,
                  .key = context_.random.draw_bytes<sizeof(crypto::Key)>()},
          .reply_size_max = 0,
          .deadline = deadline,
          .schedule = schedule,
          .is_background = true};
}

TransmissionSchedule DirectoryClient::get_schedule(const Exchange& exchange) const {
  return context_.config.policy.jittered_backoff ? exchange.request.schedule : fixed_schedule;
}

// The steps cycle through the first replica and then the others, the nearest first.
std::uint8_t DirectoryClient::select_replica(const Exchange& exchange,
                                             std::size_t step_index) const {
  std::size_t rank = step_index % replica_rtts_.size();
  // The last step stands for all that a schedule lacks, so that retries reach every replica.
  if (step_index + 1 == get_schedule(exchange).size() && step_index + 1 < replica_rtts_.size() &&
      !exchange.request.first_replica_index) {
    rank += exchange.replica_rotation % (replica_rtts_.size() - step_index);
  }
  if (rank == 0) {
    return exchange.first_replica_index;
  }
  std::vector<std::uint8_t> others;
  for (std::size_t offset = 1; offset < replica_rtts_.size(); ++offset) {
    others.push_back((exchange.first_replica_index + offset) % replica_rtts_.size());
  }
  std::ranges::stable_sort(others, {}, [&](std::uint8_t index) { return get_distance(index); });
  return others[rank - 1];
}

std::int64_t DirectoryClient::get_distance(std::uint8_t replica_index) const {
  return replica_rtts_[replica_index].get_rtt() / equal_rtt_margin;
}

// A busy replica's grant takes much longer than the probe or refusal whose round trip was measured,
// and retransmitting meanwhile would multiply its load.
Duration DirectoryClient::get_step_timeout(const Exchange& exchange) const {
  const bool is_first_step = exchange.step_index == 1;
  Duration timeout = get_retransmit_timeout({exchange.replica_index});
  if (exchange.request.is_rtt_current && is_first_step && exchange.refusal_count == 0) {
    timeout = replica_rtts_[exchange.replica_index].get_rtt() + batch_delay_max;
  } else if (exchange.request.token.tag != 0) {
    timeout = std::max(get_retransmit_timeout_max(), booked_retransmit_timeout_min);
  } else if (exchange.request.attempt_kind && is_first_step) {
    timeout = std::max(timeout, sign_in_retransmit_timeout_min);
  }
  return (is_first_step ? std::min(timeout, directory_hedge_delay_max) : timeout) +
         exchange.request.hold_duration;
}

void DirectoryClient::run_step(TimePoint now, Exchange& exchange) {
  if (const auto path = std::exchange(exchange.proposal_path, std::nullopt)) {
    exchange.next_step_time = now + get_retransmit_timeout(*path);
    transmit_request(now, exchange, *path, exchange.request.requires_direct_udp ? udp_cookie_ : 0);
    return;
  }
  const TransmissionSchedule schedule = get_schedule(exchange);
  const std::size_t step_index = exchange.step_index++;
  if (step_index >= schedule.size()) {
    exchange.next_step_time = no_deadline;
    return;
  }
  const TransmissionStep& step = schedule[step_index];
  if (step_index == 0) {
    exchange.unanswered_since = now - exchange.request.unanswered_duration;
    exchange.first_replica_index =
        wrap_index(exchange.request.first_replica_index.value_or(preferred_replica_index_));
  }
  exchange.replica_index = select_replica(exchange, step_index);
  exchange.next_step_time =
      now +
      std::max(step.delay_min, step.uses_all_replicas ? Duration{} : get_step_timeout(exchange));
  const bool is_background = exchange.request.is_background;
  if (step_index == 1 && exchange.request.key.type != DatagramType::probe_request) {
    exchange.is_exempt = budget_.try_take_exemption(now);
  }
  // Each request's own back-off bounds its first transmissions.
  if (step_index > 0 && context_.config.policy.jittered_backoff && !exchange.is_exempt &&
      !budget_.has_units(now, is_background)) {
    return;
  }
  for (const Path& path : list_paths(now, exchange, step)) {
    if (!try_pass_outage_limiter(now, path)) {
      exchange.is_limited = true;
      continue;
    }
    // A sign-in proves with a new cookie that it is still waiting.
    transmit_request(now, exchange, path, exchange.request.requires_direct_udp ? udp_cookie_ : 0);
    budget_.consume_unit(now, is_background);
  }
}

bool DirectoryClient::try_pass_outage_limiter(TimePoint now, const Path& path) {
  if (!context_.config.policy.jittered_backoff) {
    return true;
  }
  const bool is_tcp_fallback =
      path.protocol == Protocol::tcp && context_.links.get_preferred_protocol() == Protocol::udp;
  return (!is_tcp_fallback || outage_limiter_.try_consume_tcp_fallback(now)) &&
         outage_limiter_.try_consume_datagram(now);
}

std::vector<DirectoryClient::Path> DirectoryClient::list_paths(TimePoint now, Exchange& exchange,
                                                               const TransmissionStep& step) {
  if (exchange.request.requires_direct_udp) {
    return {{exchange.replica_index}};
  }
  std::vector<Path> paths;
  const Protocol preferred_protocol = context_.links.get_preferred_protocol();
  const auto protocols = context_.links.get_protocol_selector().select_protocols(
      now, link::ServerKind::replica, preferred_protocol,
      step.allows_fallback ? now - exchange.unanswered_since : Duration{});
  const std::size_t replica_count = step.uses_all_replicas ? replica_rtts_.size() : 1;
  for (std::size_t offset = 0; offset < replica_count; ++offset) {
    for (const Protocol protocol : protocols) {
      // A filter may leave one replica over one protocol, and the steps give each rank only some.
      const bool rotates = protocol != preferred_protocol && step.rotates_fallback;
      const std::size_t index =
          rotates ? preferred_replica_index_ + fallback_count_++ : exchange.replica_index + offset;
      paths.push_back({wrap_index(index), protocol});
    }
  }
  if (step.uses_tunnel) {
    const std::uint8_t tunnel_index = wrap_index(
        exchange.first_replica_index + exchange.replica_rotation + exchange.tunnel_step_count++);
    for (const Address& supernode : select_tunnels(now, exchange)) {
      paths.push_back({.replica_index = tunnel_index, .tunnel = supernode});
    }
  } else if (preferred_tunnel_) {
    paths.push_back({.replica_index = exchange.replica_index, .tunnel = preferred_tunnel_});
  }
  return paths;
}

// Any supernode but an attachment needs a handshake, which an overloaded pool cannot afford.
std::vector<Address> DirectoryClient::select_tunnels(TimePoint now, const Exchange& exchange) {
  if (!exchange.request.tunnels.empty()) {
    return exchange.request.tunnels;
  }
  if (attachments_ == nullptr || !context_.config.policy.jittered_backoff) {
    return sample_supernodes_(1);
  }
  if (const overlay::AddressList& attachments = attachments_->get_attachments();
      get_route_state() == overlay::NoticeRoute::State::intact && !attachments.empty()) {
    return {attachments[(exchange.tunnel_step_count - 1) % attachments.size()]};
  }
  if (!exchange.request.is_background ||
      (timeout_time_ != TimePoint::min() && tunnel_limiter_.try_consume(now, drawn_tunnel_rate))) {
    return sample_supernodes_(1);
  }
  return preferred_tunnel_ ? std::vector{*preferred_tunnel_} : std::vector<Address>();
}

void DirectoryClient::transmit_request(TimePoint now, Exchange& exchange, const Path& path,
                                       std::uint64_t cookie) {
  DirectoryRequest& request = exchange.request;
  if (request.encode_plaintext) {
    request.plaintext = request.encode_plaintext(now);
  }
  if (request.requires_direct_udp && request.key.type == DatagramType::probe_request) {
    cookie = udp_probe_cookie;
  }
  const std::uint64_t nonce = context_.random();
  exchange.transmissions.push_back({nonce, now, path});
  wire::Writer datagram =
      directory::encode_request(context_.suite, request.key, {nonce, cookie, request.token},
                                request.plaintext, context_.config.network.history.get_version());
  if (path.protocol == Protocol::udp) {
    datagram.pad_to(directory::reply_overhead + request.reply_size_max);
  }
  if (request.attempt_kind || request.key.type == DatagramType::probe_request) {
    context_.observer.handle_trace(overlay::DirectoryDatagramSent{});
  }
  send_datagram(now, path, datagram, request.deadline);
}

void DirectoryClient::send_datagram(TimePoint now, const Path& path, const wire::Writer& datagram,
                                    TimePoint deadline) {
  if (path.tunnel) {
    wire::Writer payload;
    payload.write(path.replica_index).write_bytes(datagram.get_view());
    port_.send_message(now, port_.connect(now, *path.tunnel), link::Channel::tunnel_server,
                       payload.get_view(), deadline);
  } else {
    context_.transport.send({context_.config.network.replicas[path.replica_index], path.protocol},
                            datagram.get_view());
  }
}

Duration DirectoryClient::get_retransmit_timeout(const Path& path) const {
  return std::min(replica_rtts_[path.replica_index].get_retransmit_timeout(),
                  get_retransmit_timeout_max());
}

// A replica's samples include waits for the log, so the network's round trip bounds its timeout.
Duration DirectoryClient::get_retransmit_timeout_max() const {
  return context_.links.get_typical_rtt().get_rtt() + commit_delay + batch_delay_max;
}

// A link drops its queued copies at the request's deadline, but the uplink's queue may hold one.
bool DirectoryClient::is_provably_unsent(const Exchange& exchange) const {
  return exchange.routed_send_count &&
         exchange.routed_send_count == context_.observer.count_routed_sends() &&
         (context_.uplink == nullptr || context_.uplink->is_idle());
}

void DirectoryClient::finish_exchange(TimePoint now, RequestId id, DirectoryAnswer answer) {
  const Exchange exchange = std::move(exchanges_.extract(id).mapped());
  if (answer.failure && exchange.request.is_write) {
    const ErrorCode code = answer.failure->code;
    // Admission refuses one copy of a request, and the network may have made another.
    answer.failure->is_outcome_unknown |=
        code == ErrorCode::unavailable || code == ErrorCode::overloaded ||
        (code == ErrorCode::upgrade_required && !exchange.transmissions.empty());
    answer.is_unsent = now >= exchange.request.deadline && is_provably_unsent(exchange);
  }
  answer.token = exchange.request.token;
  exchange.callback(now, answer);
}

void DirectoryClient::update_timeout() {
  next_timeout_ = no_deadline;
  for (const auto& [id, exchange] : exchanges_) {
    next_timeout_ = std::min({next_timeout_, exchange.next_step_time, exchange.request.deadline});
  }
}

void DirectoryClient::handle_timeout(TimePoint now) {
  // A callback may add and remove exchanges.
  for (auto next = exchanges_.begin(); next != exchanges_.end();) {
    const RequestId id = next->first;
    Exchange& exchange = next->second;
    if (exchange.failure.code == ErrorCode::unavailable &&
        now - exchange.unanswered_since >= reported_silence_min) {
      context_.observer.handle_silent_directory();
    }
    if (exchange.request.deadline <= now) {
      if (exchange.failure.code == ErrorCode::unavailable &&
          exchange.request.key.type != DatagramType::probe_request) {
        timeout_time_ = now;
      }
      finish_exchange(now, id, {exchange.failure});
    } else if (exchange.next_step_time <= now) {
      run_step(now, exchange);
    }
    next = exchanges_.upper_bound(id);
  }
  update_timeout();
}

void DirectoryClient::handle_message(TimePoint now, const link::Message& message) {
  handle_answer(now, message.payload);
}

// Only those on a transmission's path know its nonce, so the source address proves nothing more. An
// unknown nonce is normal: it is of a hedged transmission whose request has been answered.
void DirectoryClient::handle_answer(TimePoint now, ByteView datagram) {
  const auto answer = directory::parse_answer(datagram);
  if (!answer) {
    ++context_.drops.malformed;
    return;
  }
  for (auto& [id, exchange] : exchanges_) {
    const auto match =
        std::ranges::find(exchange.transmissions, answer->request_nonce, &Transmission::nonce);
    if (match == exchange.transmissions.end()) {
      continue;
    }
    if (answer->type == DatagramType::unknown_key) {
      if (!std::exchange(exchange.is_key_rejected, true)) {
        // The replica may have been rolled back to before a rotation.
        offer_history(now, exchange, match->path);
        refresh_key(now, id, exchange);
      }
      context_.broadcast.handle_network_serial(now, answer->network_serial, match->path.tunnel);
      return;
    }
    if (answer->type == DatagramType::proposal_notice) {
      handle_proposal_notice(now, exchange, match->path);
      update_timeout();
      return;
    }
    const Transmission transmission = *match;
    // A supernode that forges an answer must not void the true one.
    if (transmission.path.tunnel) {
      match->accepts_cookie = false;
    } else {
      exchange.transmissions.erase(match);
    }
    if (answer->type == DatagramType::reply) {
      handle_reply(now, id, transmission, *answer);
    } else if (answer->type == DatagramType::cookie) {
      handle_cookie(now, id, transmission, answer->cookie);
    } else if (answer->type == DatagramType::redirect) {
      handle_redirect(now, exchange, transmission.path, answer->replica_index);
    } else if (answer->type == DatagramType::history_demand) {
      handle_history_demand(now, exchange, transmission.path, answer->network_serial);
    } else if (answer->type == DatagramType::version_notice) {
      handle_version_notice(exchange, transmission.path, answer->replica_wire_version);
    } else {
      handle_refusal(now, id, transmission, *answer);
    }
    update_timeout();
    return;
  }
}

void DirectoryClient::handle_reply(TimePoint now, RequestId id, const Transmission& transmission,
                                   const directory::AnswerEnvelope& reply) {
  directory::PlaintextBuffer buffer;
  const auto plaintext =
      directory::decrypt_reply(context_.suite, exchanges_.at(id).request.key.key, reply, buffer);
  if (!plaintext) {
    ++context_.drops.unauthenticated;
    return;
  }
  const std::uint32_t history_version = context_.config.network.history.get_version();
  if (reply.history_version < history_version) {
    // The history arrived after the request had left, and the replica may lack it.
    Exchange& exchange = exchanges_.at(id);
    transmit_request(now, exchange, transmission.path,
                     exchange.request.requires_direct_udp ? udp_cookie_ : 0);
    return;
  }
  if (reply.history_version > history_version) {
    context_.broadcast.handle_history_version(now, transmission.path.tunnel);
  }
  prefer_path(now, transmission);
  wire::Reader reader(*plaintext);
  finish_exchange(now, id,
                  {.failure = directory::read_reply_status(reader),
                   .body = reader.read_remaining(),
                   .round_trip = now - transmission.time});
}

void DirectoryClient::handle_cookie(TimePoint now, RequestId id, const Transmission& transmission,
                                    std::uint64_t cookie) {
  const Path& path = transmission.path;
  Exchange& exchange = exchanges_.at(id);
  if (!path.tunnel) {
    learn_protocol(now, path.protocol);
    udp_cookie_ = path.protocol == Protocol::udp ? cookie : udp_cookie_;
  }
  if (exchange.request.key.type == DatagramType::probe_request) {
    // The first probe over TCP includes the connection's handshake.
    if (path.protocol == Protocol::udp) {
      replica_rtts_[path.replica_index].add_sample(now - transmission.time + commit_delay);
      context_.links.add_typical_rtt_sample(now - transmission.time);
    }
    budget_.handle_answer(now);
    finish_exchange(now, id, {.replica_index = path.replica_index});
    return;
  }
  if (!transmission.accepts_cookie) {
    return;
  }
  transmit_request(now, exchange, path, cookie);
  exchange.transmissions.back().accepts_cookie = false;
  if (!path.tunnel) {
    // Returning the cookies of the other replicas too would book a slot at each.
    for (Transmission& other : exchange.transmissions) {
      other.accepts_cookie = false;
    }
    exchange.next_step_time = now + get_retransmit_timeout(path);
  }
}

// Another replica would add a second command to the slow log. This one shares the first among all
// copies, which so only repair a lost reply, and show that it still runs.
void DirectoryClient::handle_proposal_notice(TimePoint now, Exchange& exchange, const Path& path) {
  // A tunnel's supernode could have forged it.
  if (!path.tunnel && !exchange.proposal_path) {
    proposal_notice_time_ = now;
    exchange.proposal_path = path;
    exchange.next_step_time = now + std::clamp(now - exchange.unanswered_since,
                                               proposal_poll_delay_min, proposal_poll_delay_max);
  }
}

// The schedule is unchanged, so a forged or outdated redirect costs one datagram.
void DirectoryClient::handle_redirect(TimePoint now, Exchange& exchange, Path path,
                                      std::uint8_t replica_index) {
  if (replica_index < context_.config.network.replicas.size() &&
      !std::exchange(exchange.is_redirected, true)) {
    path.replica_index = replica_index;
    transmit_request(now, exchange, path, exchange.request.requires_direct_udp ? udp_cookie_ : 0);
  }
}

void DirectoryClient::offer_history(TimePoint now, const Exchange& exchange, const Path& path) {
  if (const Bytes& signed_form = context_.config.network.history.signed_form;
      !signed_form.empty()) {
    send_datagram(now, path, directory::encode_history_request(0, signed_form, 0),
                  exchange.request.deadline);
  }
}

// The replica either has the history in its log, and then serves the repeated request, or stops.
void DirectoryClient::handle_history_demand(TimePoint now, Exchange& exchange, const Path& path,
                                            std::uint32_t network_serial) {
  const overlay::NetworkConfig& network = context_.config.network;
  offer_history(now, exchange, path);
  if (!std::exchange(exchange.is_history_offered, true)) {
    transmit_request(now, exchange, path, exchange.request.requires_direct_udp ? udp_cookie_ : 0);
  }
  // The key that signed the history may have been replaced.
  if (network_serial > network.serial) {
    context_.broadcast.handle_network_serial(now, network_serial, path.tunnel);
  }
}

// The notice is not authenticated, and another replica may not be upgraded yet, so it only names
// the cause of a request that stays unanswered.
void DirectoryClient::handle_version_notice(Exchange& exchange, const Path& path,
                                            std::uint8_t replica_wire_version) {
  if (!path.tunnel && replica_wire_version > wire_version &&
      exchange.failure.code == ErrorCode::unavailable) {
    exchange.failure.code = ErrorCode::upgrade_required;
  }
}

void DirectoryClient::handle_refusal(TimePoint now, RequestId id, const Transmission& transmission,
                                     const directory::AnswerEnvelope& refusal) {
  Exchange& exchange = exchanges_.at(id);
  const bool is_tunnelled = transmission.path.tunnel.has_value();
  exchange.request.token = refusal.token;
  exchange.failure = {
      ErrorCode::overloaded,
      std::clamp<Duration>(refusal.retry_after, 1ms,
                           is_tunnelled ? tunnelled_retry_after_max : direct_retry_after_max)};
  if (is_tunnelled) {
    return;
  }
  prefer_path(now, transmission);
  refusal_time_ = now;
  const TimePoint slot = now + exchange.failure.retry_after;
  if (slot + time_after_slot_min > exchange.request.deadline ||
      ++exchange.refusal_count > refusal_count_max) {
    finish_exchange(now, id, {exchange.failure});
    return;
  }
  exchange.step_index = 0;
  exchange.next_step_time = slot;
}

void DirectoryClient::prefer_path(TimePoint now, const Transmission& transmission) {
  const Path& path = transmission.path;
  const std::uint8_t previous_index = std::exchange(preferred_replica_index_, path.replica_index);
  preferred_tunnel_ = path.tunnel;
  timeout_time_ = TimePoint::min();
  budget_.handle_answer(now);
  outage_limiter_.refill();
  if (!path.tunnel) {
    replica_rtts_[path.replica_index].add_sample(now - transmission.time);
    learn_protocol(now, path.protocol);
    probe_abandoned_replica(now, previous_index);
  }
}

// One lost datagram must not leave a device at a distant replica for the rest of its session.
void DirectoryClient::probe_abandoned_replica(TimePoint now, std::uint8_t replica_index) {
  const RttEstimator& rtt = replica_rtts_[replica_index];
  if (!std::exchange(is_preference_from_probe_, false) && rtt.has_sample() &&
      rtt.get_rtt() + equal_rtt_margin < replica_rtts_[preferred_replica_index_].get_rtt()) {
    probe_replica(now, replica_index, replica_search_timeout,
                  [this, replica_index](TimePoint /*now*/, const DirectoryAnswer& answer) {
                    if (!answer.failure && answer.replica_index == replica_index) {
                      preferred_replica_index_ = replica_index;
                      is_preference_from_probe_ = true;
                    }
                  });
  }
}

void DirectoryClient::learn_protocol(TimePoint now, Protocol answered_protocol) {
  if (!context_.links.get_protocol_selector().handle_replica_answer(now, answered_protocol)) {
    return;
  }
  DirectoryRequest probe = create_probe_request(now + command_timeout, background_schedule);
  probe.requires_direct_udp = true;
  send_request(now, std::move(probe), [this](TimePoint /*now*/, const DirectoryAnswer& answer) {
    if (answer.failure) {
      context_.links.get_protocol_selector().handle_udp_probe_timeout();
    }
  });
}

}  // namespace cedarline::peer
