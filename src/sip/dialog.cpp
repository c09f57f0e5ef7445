#include "sip/dialog.hpp"

#include <sofia-sip/sip_header.h>
#include <sofia-sip/sip_status.h>

#include <fmt/format.h>

#include "crypto/secure_random.hpp"
#include "runtime/clock.hpp"

namespace cedarline::sip {
namespace {

/// Longer than the 32 s after which a transaction times out.
constexpr Duration closing_timeout = 40s;
/// After a provisional response, the transaction of an INVITE no longer times out.
constexpr Duration reinvite_timeout = 32s;
/// How long a BYE waits for the response to a re-INVITE, which needs its ACK.
constexpr Duration closing_reinvite_timeout = 1s;
/// It covers four transmissions.
constexpr Duration probe_timeout = 4s;
/// After a refusal of a re-INVITE other than 491.
constexpr Duration reinvite_delay = 2500ms;
/// After so many in a row the call ends, because the other end would never be heard again.
constexpr int refused_resume_count_max = 5;
constexpr const char* sdp_type = "application/sdp";

using Home = std::unique_ptr<su_home_t, Deleter<su_home_unref>>;

Home create_home() { return Home(static_cast<su_home_t*>(su_home_new(sizeof(su_home_t)))); }

std::string format_route(const Address& address) {
  return fmt::format("sip:{};transport=udp", to_string(address));
}

/// After crossed re-INVITEs, the two ends draw from disjoint ranges (RFC 3261, section 14.1).
Duration draw_collision_delay(bool owns_call_id) {
  crypto::SecureRandom random;
  const auto step_count =
      static_cast<int>(owns_call_id ? 210 + random.draw_below(191) : random.draw_below(201));
  return step_count * 10ms;
}

}  // namespace

Dialog::Dialog(const Context& context, SdpNegotiator negotiator)
    : context_(context),
      contact_(fmt::format("<sip:gateway@{}>", to_string(context.local_address))),
      destination_(context.remote_address),
      negotiator_(std::move(negotiator)) {}

bool Dialog::create_leg(const tagi_t* tags) {
  const auto handle_leg_request = [](nta_leg_magic_t* self, nta_leg_t*, nta_incoming_t* transaction,
                                     const sip_t* request) {
    return reinterpret_cast<Dialog*>(self)->handle_request(transaction, *request);
  };
  leg_.reset(nta_leg_tcreate(context_.stack.get_agent(), handle_leg_request,
                             reinterpret_cast<nta_leg_magic_t*>(this), TAG_NEXT(tags)));
  return leg_ && nta_leg_tag(leg_.get(), nullptr) != nullptr;
}

void Dialog::receive_invite(Message request) {
  const sip_t& fields = *sip_object(request.get());
  call_id_ = fields.sip_call_id->i_id;
  const std::array<tagi_t, 5> tags{{{SIPTAG_CALL_ID(fields.sip_call_id)},
                                    {SIPTAG_FROM(fields.sip_to)},
                                    {SIPTAG_TO(fields.sip_from)},
                                    {NTATAG_REMOTE_CSEQ(fields.sip_cseq->cs_seq)},
                                    {TAG_END()}}};
  const bool has_leg = create_leg(tags.data());
  watch_invite(context_.stack.create_transaction(std::move(request), leg_.get()));
  if (!has_leg || !received_invite_) {
    close_dialog(500);
    return;
  }
  nta_leg_server_route(leg_.get(), fields.sip_record_route, fields.sip_contact);
  nta_incoming_treply(received_invite_.get(), SIP_100_TRYING, TAG_END());
  if (!prepare_description(fields)) {
    fail_call(488);
  }
}

void Dialog::send_invite(const std::string& from, const std::string& to,
                         const std::string& request_uri) {
  state_ = State::outgoing;
  request_uri_ = request_uri;
  const Home home = create_home();
  const sip_call_id_t* const call_id = sip_call_id_create(home.get(), nullptr);
  call_id_ = call_id->i_id;
  const std::array<tagi_t, 4> tags{{{SIPTAG_CALL_ID(call_id)},
                                    {SIPTAG_FROM_STR(from.c_str())},
                                    {SIPTAG_TO_STR(to.c_str())},
                                    {TAG_END()}}};
  if (!create_leg(tags.data())) {
    close_dialog(500);
    return;
  }
  description_ = negotiator_.create_offer(false);
  send_request(sip_method_invite);
}

void Dialog::report_ringing() {
  if (state_ == State::incoming) {
    nta_incoming_treply(received_invite_.get(), SIP_180_RINGING,
                        SIPTAG_CONTACT_STR(contact_.c_str()), TAG_END());
  }
}

void Dialog::accept_call() {
  if (state_ == State::incoming) {
    state_ = State::established;
    is_confirmed_ = true;
    send_acceptance();
  }
}

void Dialog::end_call(int status, const std::string& reason) {
  if (!is_active()) {
    return;
  }
  const State previous_state = std::exchange(state_, State::closing);
  closing_deadline_ = runtime::read_boot_clock() + closing_timeout;
  if (previous_state == State::incoming) {
    nta_incoming_treply(received_invite_.get(), status,
                        reason.empty() ? sip_status_phrase(status) : reason.c_str(), TAG_END());
    close_dialog(status);
  } else if (previous_state == State::outgoing) {
    // The stack delays it until a provisional response has come.
    nta_outgoing_destroy(nta_outgoing_tcancel(sent_request_.get(), nullptr, nullptr, TAG_END()));
  } else if (sent_request_ && nta_outgoing_method(sent_request_.get()) == sip_method_invite) {
    request_deadline_ = runtime::read_boot_clock() + closing_reinvite_timeout;
  } else {
    sent_request_.reset();
    send_due_request();
  }
}

void Dialog::set_hold(bool is_holding) {
  should_hold_ = is_holding;
  send_due_request();
}

// A user agent may accept OPTIONS without looking for its dialog, but must refuse such an INFO with
// 481 (RFC 2976, section 2.2).
void Dialog::send_probe(bool is_urgent) {
  if (state_ == State::established &&
      (!sent_request_ || (is_urgent && !is_probe_urgent_ &&
                          nta_outgoing_method(sent_request_.get()) != sip_method_invite))) {
    is_probe_urgent_ = is_urgent;
    send_request(sip_method_info);
  }
}

void Dialog::handle_tick(TimePoint now) {
  if (state_ == State::closing && now >= closing_deadline_) {
    close_dialog(408);
  }
  if (sent_request_ && now >= request_deadline_) {
    handle_request_timeout();
  }
  send_due_request();
}

void Dialog::handle_request_timeout() {
  const bool is_info = nta_outgoing_method(sent_request_.get()) == sip_method_info;
  sent_request_.reset();
  if (is_info) {
    // Some user agents and firewalls drop a method that they do not know.
    send_request(sip_method_options);
  } else {
    fail_call(408);
  }
}

void Dialog::update_route(const Address& source) {
  if (context_.user_agent.trunk_address || source.ip != context_.remote_address.ip ||
      std::exchange(destination_, source) == source) {
    return;
  }
  // A transaction repeats its request only to the old port.
  if (is_confirmed_ && sent_request_ && nta_outgoing_status(sent_request_.get()) == 0) {
    send_request(state_ == State::closing ? sip_method_bye
                                          : nta_outgoing_method(sent_request_.get()));
  }
}

int Dialog::handle_request(nta_incoming_t* transaction, const sip_t& request) {
  const sip_method_t method = request.sip_request->rq_method;
  if (!request_limiter_.try_consume(runtime::read_boot_clock(), request_rate)) {
    fail_call(503);
    close_dialog(503);
    return 503;
  }
  const Address source = get_source_address(Message(nta_incoming_getrequest(transaction)).get());
  if (source.ip != context_.remote_address.ip && !context_.user_agent.is_trunk_source(source.ip)) {
    return 403;
  }
  // The stack also matches a request without the gateway's tag, which anyone could have guessed.
  if (request.sip_to->a_tag == nullptr) {
    return 481;
  }
  const Address old_destination = destination_;
  update_route(source);
  if (is_active() && destination_ != old_destination) {
    context_.observer.handle_route_change(old_destination, destination_);
  }
  switch (method) {
    case sip_method_invite:
      return handle_reinvite(transaction, request);
    case sip_method_bye:
      if (state_ == State::incoming) {
        fail_call(487);
      } else if (is_confirmed_) {
        has_remote_ended_ = true;
        close_dialog(0);
      }
      return 200;
    case sip_method_ack:
    case sip_method_options:
      return 200;
    case sip_method_cancel:
      return 481;
    default:
      nta_incoming_treply(transaction, SIP_405_METHOD_NOT_ALLOWED,
                          SIPTAG_ALLOW_STR(allowed_methods), TAG_END());
      return 405;
  }
}

int Dialog::handle_reinvite(nta_incoming_t* transaction, const sip_t& request) {
  if (!is_active()) {
    return 481;
  }
  if (state_ != State::established || (received_invite_ && expects_answer_in_ack_) ||
      (sent_request_ && nta_outgoing_method(sent_request_.get()) == sip_method_invite)) {
    return 491;
  }
  if (request.sip_require != nullptr) {
    nta_incoming_treply(transaction, SIP_420_BAD_EXTENSION, SIPTAG_UNSUPPORTED(request.sip_require),
                        TAG_END());
    return 420;
  }
  if (!prepare_description(request)) {
    return 488;
  }
  nta_leg_server_route(leg_.get(), nullptr, request.sip_contact);
  watch_invite(ServerTransaction(transaction));
  send_acceptance();
  return 0;
}

bool Dialog::prepare_description(const sip_t& request) {
  const std::string_view offer = get_body(request);
  const std::optional<std::string> description = offer.empty()
                                                     ? negotiator_.create_full_offer(is_holding_)
                                                     : negotiator_.answer_offer(offer, is_holding_);
  if (description) {
    description_ = *description;
    expects_answer_in_ack_ = offer.empty();
  }
  return description.has_value();
}

void Dialog::watch_invite(ServerTransaction transaction) {
  received_invite_ = std::move(transaction);
  const auto handle_follow_up = [](nta_incoming_magic_t* self, nta_incoming_t*,
                                   const sip_t* request) {
    reinterpret_cast<Dialog*>(self)->handle_ack_or_cancel(request);
    return 0;
  };
  nta_incoming_bind(received_invite_.get(), handle_follow_up,
                    reinterpret_cast<nta_incoming_magic_t*>(this));
}

void Dialog::send_acceptance() {
  nta_incoming_treply(received_invite_.get(), SIP_200_OK, SIPTAG_CONTACT_STR(contact_.c_str()),
                      SIPTAG_ALLOW_STR(allowed_methods), SIPTAG_CONTENT_TYPE_STR(sdp_type),
                      SIPTAG_PAYLOAD_STR(description_.c_str()), TAG_END());
  if (!expects_answer_in_ack_) {
    report_media();
  }
}

void Dialog::handle_ack_or_cancel(const sip_t* request) {
  if (state_ == State::incoming) {
    fail_call(487);
    return;
  }
  received_invite_.reset();
  if (request == nullptr) {
    fail_call(408);
  } else if (std::exchange(expects_answer_in_ack_, false)) {
    if (negotiator_.apply_answer(get_body(*request))) {
      report_media();
    } else {
      fail_call(488);
    }
  }
  send_due_request();
}

void Dialog::send_request(sip_method_t method, bool is_challenged) {
  const Home home = create_home();
  const char* const method_name = sip_method_name(method, nullptr);
  const sip_contact_t* target = nullptr;
  nta_leg_get_route(leg_.get(), nullptr, &target);
  const char* const request_uri =
      target != nullptr ? url_as_string(home.get(), target->m_url) : request_uri_.c_str();
  const bool is_invite = method == sip_method_invite;
  std::array<msg_header_t*, 2> authorization{};
  if (is_challenged && digest_client_) {
    authorization = digest_client_->create_headers(method_name, request_uri,
                                                   is_invite ? description_ : std::string_view());
  } else {
    digest_client_.reset();
  }
  const auto handle_transaction_response = [](nta_outgoing_magic_t* self, nta_outgoing_t*,
                                              const sip_t* response) {
    reinterpret_cast<Dialog*>(self)->handle_response(response);
    return 0;
  };
  const std::string route = format_route(destination_);
  const auto create_transaction = [&] {
    return nta_outgoing_tcreate(
        leg_.get(), handle_transaction_response, reinterpret_cast<nta_outgoing_magic_t*>(this),
        URL_STRING_MAKE(route.c_str()), method, method_name,
        *request_uri != 0 ? URL_STRING_MAKE(request_uri) : nullptr,
        SIPTAG_HEADER(reinterpret_cast<const sip_header_t*>(authorization[0])),
        SIPTAG_HEADER(reinterpret_cast<const sip_header_t*>(authorization[1])),
        TAG_IF(is_invite, SIPTAG_CONTACT_STR(contact_.c_str())),
        TAG_IF(is_invite, SIPTAG_ALLOW_STR(allowed_methods)),
        TAG_IF(is_invite, SIPTAG_CONTENT_TYPE_STR(sdp_type)),
        TAG_IF(is_invite, SIPTAG_PAYLOAD_STR(description_.c_str())), TAG_END());
  };
  sent_request_ = is_invite ? context_.stack.start_invite(call_id_, route, create_transaction)
                            : ClientTransaction(create_transaction());
  request_deadline_ = no_deadline;
  if (method == sip_method_info || (method == sip_method_options && is_probe_urgent_) ||
      (is_invite && is_confirmed_)) {
    request_deadline_ = runtime::read_boot_clock() + (is_invite ? reinvite_timeout : probe_timeout);
  }
  if (!sent_request_) {
    close_dialog(500);
  }
}

void Dialog::handle_response(const sip_t* response) {
  const int status = nta_outgoing_status(sent_request_.get());
  has_rung_ |= status > 100 && status < 300;
  if (status < 200) {
    return;
  }
  // It owns `response`.
  const ClientTransaction transaction = std::move(sent_request_);
  const sip_method_t method = nta_outgoing_method(transaction.get());
  const bool is_challenge = (status == 401 || status == 407) && response != nullptr;
  if (is_challenge && (is_active() || method == sip_method_bye) &&
      (digest_client_ ? *digest_client_ : digest_client_.emplace(context_.user_agent))
          .add_challenges(*response)) {
    send_request(method, /*is_challenged=*/true);
  } else if (method == sip_method_invite && status < 300) {
    handle_invite_success(transaction.get(), *response);
  } else if (!is_confirmed_ || method == sip_method_bye || status == 481) {
    has_remote_ended_ = status < 300 || status == 481;
    close_dialog(status);
  } else if (status == 408 ||
             (status == 503 && (response == nullptr || nta_sip_is_internal(response) != 0))) {
    fail_call(status);
  } else if (method == sip_method_invite) {
    handle_reinvite_refusal(status);
  }
  send_due_request();
}

// A collision or a resume is repeated. A phone that refuses a hold gets silence.
void Dialog::handle_reinvite_refusal(int status) {
  reinvite_time_ = runtime::read_boot_clock() +
                   (status == 491 ? draw_collision_delay(!request_uri_.empty()) : reinvite_delay);
  if (status == 491 || should_hold_ != has_offered_hold_) {
    return;
  }
  if (should_hold_) {
    should_hold_ = is_holding_;
  } else if (++refused_resume_count_ == refused_resume_count_max) {
    fail_call(status);
  }
}

void Dialog::handle_invite_success(nta_outgoing_t* transaction, const sip_t& response) {
  const bool is_first = !std::exchange(is_confirmed_, true);
  if (is_first) {
    nta_leg_rtag(leg_.get(), response.sip_to->a_tag);
  }
  nta_leg_client_reroute(leg_.get(), response.sip_record_route, response.sip_contact, is_first);
  // The ACK repeats the INVITE's credentials (RFC 3261, section 13.2.2.4).
  const Message invite(nta_outgoing_getrequest(transaction));
  const sip_t* const request = sip_object(invite.get());
  // The stack keeps the ACK for repeated responses. Without its branch, the stack would search for
  // the INVITE, and abort if the response's headers differ.
  nta_outgoing_destroy(nta_outgoing_tcreate(
      leg_.get(), nullptr, nullptr, URL_STRING_MAKE(format_route(destination_).c_str()),
      SIP_METHOD_ACK, nullptr, SIPTAG_CSEQ(response.sip_cseq),
      TAG_IF(request != nullptr, SIPTAG_AUTHORIZATION(request->sip_authorization)),
      TAG_IF(request != nullptr, SIPTAG_PROXY_AUTHORIZATION(request->sip_proxy_authorization)),
      NTATAG_ACK_BRANCH(nta_outgoing_branch(transaction)), TAG_END()));
  if (is_active()) {
    state_ = State::established;
    is_holding_ = has_offered_hold_;
    refused_resume_count_ = 0;
    if (negotiator_.apply_answer(get_body(response))) {
      report_media();
    } else {
      fail_call(488);
    }
  }
  if (is_first && is_active()) {
    context_.observer.handle_answer();
  }
}

void Dialog::send_due_request() {
  // The other end may not have the dialog until it has sent its ACK.
  if (sent_request_ || received_invite_ || !is_confirmed_) {
    return;
  }
  if (state_ == State::closing) {
    send_request(sip_method_bye);
  } else if (state_ == State::established && should_hold_ != is_holding_ &&
             runtime::read_boot_clock() >= reinvite_time_) {
    has_offered_hold_ = should_hold_;
    description_ = negotiator_.create_offer(should_hold_);
    send_request(sip_method_invite);
  }
}

void Dialog::report_media() {
  if (!is_active()) {
    return;
  }
  MediaSettings settings = *negotiator_.get_settings();
  settings.host_ip = context_.user_agent.is_trunk_source(settings.remote_address.ip)
                         ? settings.remote_address.ip
                         : context_.remote_address.ip;
  context_.observer.handle_media(settings, negotiator_.is_held());
}

void Dialog::fail_call(int status) {
  if (is_active()) {
    end_call(status);
    context_.observer.handle_end(status);
  }
}

void Dialog::close_dialog(int status) {
  const bool was_active = is_active();
  state_ = State::closed;
  sent_request_.reset();
  received_invite_.reset();
  // The other end may use this Call-ID and tag again for its next attempt.
  leg_.reset();
  if (was_active) {
    context_.observer.handle_end(status);
  }
}

}  // namespace cedarline::sip
