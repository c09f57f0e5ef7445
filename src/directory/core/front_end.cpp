#include "directory/core/front_end.hpp"

#include "directory/core/inbox_requests.hpp"
#include "protocol/directory/network_request.hpp"

namespace cedarline::directory {
namespace {

/// The client of an older request has tried every other replica, or has ended its attempt.
constexpr Duration queue_delay_max = 2s;
/// Bounds the memory of the arrival queue to about 100 MB.
constexpr std::size_t arrival_queue_size_max = 200'000;

/// Returns whether `request` continues a read that has been admitted.
bool is_later_page(const proto::SessionRequest& request) {
  return request.get_page().offset() > 0 || request.get_page().is_block_list() ||
         request.has_get_display_names();
}

/// Returns whether `request` yields to sign-ins.
bool is_sheddable(const proto::SessionRequest& request) {
  return request.has_get_page() || request.has_get_access() || request.has_read_inbox() ||
         request.has_get_display_names() || request.has_report_missed_calls();
}

/// Replaces the device's id with the one that the session's resume gives it.
void identify_restored_session(const Authority& authority, PendingSessionRequest& pending) {
  const proto::RestoredSession& restored = pending.request.restored_session();
  pending.restored_device_id = pending.session.id;
  pending.restored_owner_id =
      authority.derive_owner_id(pending.session.id, restored.resume_token());
  pending.session.id = authority.derive_session_id(
      pending.restored_owner_id, get_process_counter(Epoch{pending.request.epoch()}),
      wire::parse_fixed_field<SessionPublicKeys>(restored.public_keys())
          .value_or(SessionPublicKeys()));
}

/// The rows of both ends of a call have left the cache while its permit waited for the log.
void prefetch_permit_rows(const ReplicatedState& state,
                          std::span<const PendingSessionRequest> requests) {
  std::vector<UserId> users;
  for (const PendingSessionRequest& pending : requests) {
    if (pending.request.has_get_permit()) {
      users.insert(users.end(),
                   {pending.session.user, UserId{pending.request.get_permit().caller()}});
    }
  }
  if (!users.empty()) {
    const auto lock = state.lock_for_reading();
    state.get_sessions().prefetch_rows(users);
  }
}

}  // namespace

FrontEnd::FrontEnd(DirectoryCore& core, std::uint32_t index, const Policy& policy,
                   Transport& transport, Random& random)
    : core_(core),
      policy_(policy),
      transport_(transport),
      sampling_random_(random()),
      sender_(transport, core.suite, random, statistics_),
      sign_in_service_(create_service_context(index, random), core.guess_limiter),
      session_service_(create_service_context(index, random), core.session_limiters,
                       core.telemetry),
      admin_service_(create_service_context(index, random)) {}

ServiceContext FrontEnd::create_service_context(std::uint32_t index, Random& random) {
  return {.front_end_index = index,
          .suite = core_.suite,
          .authority = core_.authority,
          .state = core_.state,
          .admission = core_.admission,
          .proposer = core_.proposer,
          .notifier = core_.notifier,
          .rosters = core_.rosters,
          .sender = sender_,
          .secure_random = random,
          .sampling_random = sampling_random_,
          .statistics = statistics_,
          .host = core_.host};
}

void FrontEnd::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  ++statistics_.datagram_count;
  statistics_.expired_request_count += socket_queue_.drop_count;
  if (const auto nonce = parse_status_request(datagram)) {
    transport_.send(source, append_status_tag(core_.suite, core_.root_secret,
                                              encode_status_reply(*nonce, core_.get_status(now))));
    return;
  }
  if (const auto nonce = parse_notice_acknowledgement(datagram)) {
    core_.notifier.handle_acknowledgement(*nonce);
    return;
  }
  if (core_.rosters.try_handle_datagram(now, source, datagram, transport_)) {
    return;
  }
  if (core_.proposer.is_full()) {
    ++statistics_.expired_request_count;
    return;
  }
  dispatch_datagram(now, source, datagram, false);
  serve_arrival_queue(now);
}

void FrontEnd::dispatch_datagram(TimePoint now, const Endpoint& source, ByteView datagram,
                                 bool is_admitted) {
  const auto tunnelled = parse_tunnelled_datagram(datagram, TunnelDirection::to_replica);
  const auto envelope = parse_request(tunnelled ? tunnelled->datagram : datagram);
  if (!envelope) {
    if (!core_.history_fence->try_handle_request(now, source, datagram, transport_)) {
      handle_unparsed_datagram(source, datagram);
    }
    return;
  }
  const auto history_version = core_.history_fence->get_serving_version();
  if (!history_version) {
    return;
  }
  if (policy_.booked_retries && socket_queue_.delay > queue_delay_max) {
    if (envelope->type < DatagramType::session_request) {
      core_.admission.record_expired_sign_in(now, queue_delay_max);
    }
    ++statistics_.expired_request_count;
    return;
  }
  if (source.protocol != Protocol::udp && envelope->type != DatagramType::session_request &&
      envelope->header.cookie == 0 && envelope->header.token.tag == 0 &&
      !core_.admission.try_pass_tcp_request(now)) {
    is_connection_rejected_ = true;
    ++statistics_.expired_request_count;
    return;
  }
  const std::size_t answer_size_max =
      source.protocol == Protocol::udp ? datagram.size() : datagram_size_max;
  Input input{
      .datagram = datagram,
      .envelope = *envelope,
      .requester = {.source = source,
                    .tunnel_route = tunnelled ? std::optional(tunnelled->route) : std::nullopt,
                    .answer_size_max = static_cast<std::uint16_t>(answer_size_max),
                    .history_version = *history_version,
                    .nonce = envelope->header.nonce},
      .is_admitted = is_admitted};
  switch (envelope->type) {
    case DatagramType::password_request:
      handle_password_request(now, input);
      break;
    case DatagramType::resume_request:
      handle_resume_request(now, input);
      break;
    case DatagramType::session_request:
      handle_session_request(now, input);
      break;
    case DatagramType::admin_request:
      handle_admin_request(now, input);
      break;
    default:
      handle_probe_request(now, input);
  }
}

void FrontEnd::handle_admin_request(TimePoint now, Input& input) {
  const AdminKey* key = admin_service_.find_admin_key(input.envelope);
  if (key == nullptr) {
    ++statistics_.drops.unauthenticated;
    sender_.send_rejection(input.requester, DatagramType::unknown_admin_key, 0);
  } else if (const auto plaintext = authenticate_request(input);
             plaintext && !admin_service_.handle_request(
                              now, input.requester, *key,
                              std::get<ExchangeId>(input.envelope.key_id), *plaintext)) {
    ++statistics_.drops.unauthenticated;
  }
}

// A client whose probe with a cookie is dropped takes UDP for blocked.
void FrontEnd::handle_probe_request(TimePoint now, const Input& input) {
  if (input.envelope.header.cookie != 0 || !policy_.booked_retries ||
      core_.admission.try_admit_probe(now, socket_queue_)) {
    send_cookie(now, input.requester);
  } else {
    ++statistics_.expired_request_count;
  }
}

void FrontEnd::handle_unparsed_datagram(const Endpoint& source, ByteView datagram) {
  wire::Writer answer;
  if (const auto request = parse_network_datagram(DatagramType::network_request, datagram)) {
    answer = encode_network_datagram(DatagramType::network_reply,
                                     {request->nonce, core_.authority.get_keys().signed_network});
  } else {
    ++statistics_.drops.malformed;
    if (!write_version_notice(answer, datagram)) {
      return;
    }
  }
  if (answer.size() <= datagram.size()) {
    transport_.send(source, answer.get_view());
  }
}

// Admission precedes authentication, which takes public-key work.
void FrontEnd::handle_password_request(TimePoint now, Input& input) {
  const auto& exchange = std::get<ExchangeId>(input.envelope.key_id);
  const std::uint64_t device_id = core_.authority.derive_device_id(exchange);
  if (!try_admit(now, input, device_id)) {
    return;
  }
  const auto plaintext = authenticate_request(input);
  if (plaintext && !sign_in_service_.handle_password_request(now, input.requester, exchange,
                                                             device_id, *plaintext)) {
    ++statistics_.drops.malformed;
  }
}

// Authentication is cheap and precedes admission, so that a forged resume books no slot.
void FrontEnd::handle_resume_request(TimePoint now, Input& input) {
  const auto plaintext = authenticate_request(input);
  if (!plaintext) {
    return;
  }
  const auto request = wire::parse_fixed_field<ResumeRequest>(as_string_view(*plaintext));
  if (!request) {
    ++statistics_.drops.malformed;
    return;
  }
  if (request->counter >= process_counter_max) {
    sender_.send_failure(input.requester, {ErrorCode::not_signed_in});
    return;
  }
  const SignInCommand command =
      sign_in_service_.prepare_resume(std::get<CredentialId>(input.envelope.key_id), *request);
  if (try_admit(now, input, command.session_id)) {
    sign_in_service_.propose_resume(now, input.requester, command, *request);
  }
}

// Other peers will send to the address of a role report.
bool FrontEnd::needs_cookie(TimePoint now, const Input& input,
                            const proto::SessionRequest& request) {
  return request.has_report_role() || (input.requester.source.protocol == Protocol::udp &&
                                       !core_.session_limiters.requests_without_cookie.try_consume(
                                           now, std::get<CredentialId>(input.envelope.key_id).id));
}

void FrontEnd::handle_session_request(TimePoint now, Input& input) {
  const auto plaintext = authenticate_request(input);
  if (!plaintext) {
    return;
  }
  const Requester& requester = input.requester;
  const auto& session = std::get<CredentialId>(input.envelope.key_id);
  auto request = wire::parse_message<proto::SessionRequest>(*plaintext);
  const bool is_direct_udp = requester.source.protocol == Protocol::udp && !requester.tunnel_route;
  if (!request || !is_session_request_valid(session.user, *request) ||
      (request->has_report_role() && !is_direct_udp) ||
      (input.envelope.is_restored && !is_served_before_grant(*request))) {
    ++statistics_.drops.malformed;
  } else if (needs_cookie(now, input, *request) && !has_valid_cookie(now, input)) {
    send_cookie(now, requester);
  } else if (is_sheddable(*request) && policy_.booked_retries &&
             ((is_deferrable(*request) &&
               !has_idle_capacity(now, core_.admission, core_.proposer)) ||
              !core_.admission.try_admit_list_read(now, socket_queue_.delay.value_or(0s),
                                                   is_later_page(*request)))) {
    sender_.send_refusal(requester, sampling_random_.draw_duration(1s, 10s), {});
  } else {
    PendingSessionRequest pending{requester, session, std::move(*request)};
    if (input.envelope.is_restored) {
      identify_restored_session(core_.authority, pending);
    }
    session_service_.handle_request(now, std::move(pending));
  }
}

std::optional<crypto::Key> FrontEnd::find_request_key(const KeyGeneration& generation,
                                                      const RequestEnvelope& request) const {
  const auto* exchange = std::get_if<ExchangeId>(&request.key_id);
  if (exchange != nullptr && exchange->directory_key_prefix != generation.id) {
    return std::nullopt;
  }
  const auto cached_key = exchange != nullptr ? exchange_cache_.find_key(*exchange) : std::nullopt;
  return cached_key ? cached_key : core_.authority.derive_request_key(generation, request);
}

std::optional<ByteView> FrontEnd::authenticate_request(Input& input) {
  const DirectoryKeys& keys = core_.authority.get_keys();
  for (const KeyGeneration& generation : keys.generations) {
    const auto key = find_request_key(generation, input.envelope);
    if (const auto plaintext =
            key ? decrypt_request(core_.suite, *key, input.envelope, plaintext_buffer_)
                : std::nullopt) {
      if (input.envelope.history_version > input.requester.history_version) {
        sender_.send_rejection(input.requester, DatagramType::history_demand, keys.network_serial);
        return std::nullopt;
      }
      input.requester.key = *key;
      input.requester.generation = &generation;
      if (const auto* exchange = std::get_if<ExchangeId>(&input.envelope.key_id)) {
        exchange_cache_.put_key(*exchange, *key);
      }
      return plaintext;
    }
  }
  ++statistics_.drops.unauthenticated;
  // Before the first signed configuration, no key has been retired. But this replica may have been
  // rolled back to that time, and the client then answers with its history.
  if (keys.network_serial != 0 ||
      (keys.signing_key != crypto::PublicKey{} &&
       input.envelope.history_version > input.requester.history_version)) {
    sender_.send_rejection(input.requester, DatagramType::unknown_key, keys.network_serial);
  }
  return std::nullopt;
}

bool FrontEnd::try_admit(TimePoint now, const Input& input, std::uint64_t client_id) {
  if (input.is_admitted) {
    return true;
  }
  const AdmissionDecision decision = core_.admission.decide_admission(
      now, policy_,
      {.client_id = client_id,
       .token = input.envelope.header.token,
       .has_cookie = has_valid_cookie(now, input),
       .is_resume = input.envelope.type == DatagramType::resume_request,
       .socket_queue = socket_queue_,
       .log_queue_delay = core_.proposer.get_queue_delay(now)});
  switch (decision.verdict) {
    case AdmissionDecision::Verdict::admit:
      return true;
    case AdmissionDecision::Verdict::demand_cookie:
      send_cookie(now, input.requester);
      break;
    case AdmissionDecision::Verdict::refuse:
      sender_.send_refusal(input.requester, decision.retry_after, decision.token);
      break;
    case AdmissionDecision::Verdict::drop:
      ++statistics_.expired_request_count;
      break;
    case AdmissionDecision::Verdict::enqueue:
      if (arrival_queue_.size() < arrival_queue_size_max) {
        arrival_queue_.push_back({input.requester.source, to_bytes(input.datagram)});
      } else {
        ++statistics_.expired_request_count;
      }
  }
  return false;
}

bool FrontEnd::has_valid_cookie(TimePoint now, const Input& input) const {
  return core_.authority.is_cookie_valid(core_.state.get_log_time(now), input.requester.source,
                                         input.envelope.header.cookie);
}

void FrontEnd::send_cookie(TimePoint now, const Requester& requester) {
  sender_.send_cookie(
      requester, core_.authority.compute_cookie(core_.state.get_log_time(now), requester.source));
}

void FrontEnd::serve_arrival_queue(TimePoint now) {
  if (policy_.booked_retries && !arrival_queue_.empty()) {
    statistics_.expired_request_count += arrival_queue_.size();
    arrival_queue_.clear();
  }
  while (!arrival_queue_.empty() && core_.admission.try_consume_capacity(now)) {
    dispatch_datagram(now, arrival_queue_.front().source, arrival_queue_.front().datagram, true);
    arrival_queue_.pop_front();
  }
}

void FrontEnd::answer_requests(TimePoint now, PendingRequests requests) {
  prefetch_permit_rows(core_.state, requests.session_requests);
  // Permits are among the session requests, and outrank sign-ins.
  for (const PendingSessionRequest& pending : requests.session_requests) {
    session_service_.answer_request(now, pending);
  }
  // A prompt challenge lets the second step of its sign-in join the next entry.
  for (const PendingAccountRequest& pending : requests.account_requests) {
    sign_in_service_.answer_account_request(now, pending);
  }
  for (const PendingAnswer& answer : requests.answers) {
    answer(now);
  }
  sign_in_service_.answer_sign_ins(now, std::move(requests.sign_ins));
}

void FrontEnd::handle_timeout(TimePoint now) {
  serve_arrival_queue(now);
  sign_in_service_.handle_timeout(now);
  session_service_.handle_timeout(now);
  core_.rosters.handle_timeout(now, transport_,
                               core_.history_fence->get_serving_version().has_value());
  core_.proposer.handle_timeout(now, core_.admission.is_saturated(now));
  statistics_.takeover_notice_count +=
      core_.notifier.send_due_notices(now, transport_, sampling_random_);
}

TimePoint FrontEnd::poll_timeout() const {
  return std::min({core_.proposer.poll_timeout(), sign_in_service_.poll_timeout(),
                   session_service_.poll_timeout(), core_.notifier.poll_timeout(),
                   core_.rosters.poll_timeout(),
                   arrival_queue_.empty() ? no_deadline : core_.admission.get_service_time()});
}

}  // namespace cedarline::directory
