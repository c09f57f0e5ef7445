#include "peer/witness/witness_client.hpp"

#include <algorithm>

#include "base/backoff.hpp"
#include "base/retry_after.hpp"
#include "link/link_table.hpp"
#include "protocol/witness/evidence_part.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

using overlay::WitnessPermit;
using witness::Verdict;

constexpr Duration retransmit_interval_min = 100ms;
constexpr Duration retransmit_interval_max = 1s;
/// Witnesses sync a confirmation, and each transmission costs a supernode five times a permit's.
constexpr Duration confirmation_interval_min = 1500ms;
constexpr Backoff repetition_backoff{20s, 30min};

Result<WitnessPermit> convert_verdict(Verdict verdict, witness::Purpose purpose,
                                      TimePoint first_send_time) {
  switch (verdict) {
    case Verdict::granted:
      return WitnessPermit{first_send_time + witness::permit_lifetime};
    case Verdict::callee_superseded:
      return make_error(
          purpose == witness::Purpose::ring ? ErrorCode::superseded : ErrorCode::stale_state,
          "the witnesses hold a later session of this user");
    case Verdict::taken_over:
      return make_error(ErrorCode::superseded,
                        "the witnesses hold a later login of another device");
    case Verdict::caller_superseded:
      return make_error(ErrorCode::cancelled, "the witnesses hold a later session of the caller");
    case Verdict::presence_outdated:
      return make_error(ErrorCode::cancelled, "the witnesses hold a later invisibility version");
    case Verdict::list_outdated:
      break;
  }
  return make_error(ErrorCode::blocked, "the witnesses hold a later version of the block list");
}

}  // namespace

void WitnessClient::request_permit(TimePoint now, const link::SessionId& caller,
                                   const link::SessionId& callee, std::uint32_t list_version,
                                   overlay::Callback<WitnessPermit> callback) {
  const witness::Question question{witness::Purpose::ring,
                                   context_.random.draw_bytes<sizeof(witness::Nonce)>(), caller,
                                   callee, list_version};
  add_request(now, {.inquiry = {question}, .callback = std::move(callback)});
}

void WitnessClient::confirm_ticket(TimePoint now, const crypto::Ticket& ticket,
                                   const overlay::DeviceState& device,
                                   overlay::Callback<> callback) {
  start_confirmation(now, make_confirmation(ticket, device), std::move(callback));
}

void WitnessClient::confirm_ticket_if_idle(TimePoint now, const crypto::Ticket& ticket,
                                           const overlay::DeviceState& device,
                                           overlay::Callback<> callback) {
  start_confirmation(now, make_confirmation(ticket, device, /*is_deferrable=*/true),
                     std::move(callback));
}

void WitnessClient::start_confirmation(TimePoint now, const witness::Inquiry& inquiry,
                                       overlay::Callback<> callback) {
  stop_repetitions();
  const std::vector<Address> cached_supernodes =
      is_superseded_ ? attachments_.sample_supernodes(attachments_max) : std::vector<Address>();
  add_request(now, {.inquiry = inquiry,
                    .callback =
                        [callback = std::move(callback)](TimePoint now,
                                                         const Result<WitnessPermit>& result) {
                          callback(now, result.map([](const WitnessPermit& /*permit*/) {}));
                        },
                    .repetition_count = is_superseded_ ? std::nullopt : std::optional(0),
                    .cached_supernodes = {cached_supernodes.begin(), cached_supernodes.end()}});
}

const overlay::AddressList& WitnessClient::list_supernodes(const Request& request) const {
  return request.cached_supernodes.empty() ? attachments_.get_attachments()
                                           : request.cached_supernodes;
}

witness::Inquiry WitnessClient::make_confirmation(const crypto::Ticket& ticket,
                                                  const overlay::DeviceState& device,
                                                  bool is_deferrable) {
  const link::SessionId session{ticket.claims.user, ticket.claims.epoch};
  witness::Nonce nonce = context_.random.draw_bytes<sizeof(witness::Nonce)>();
  if (is_deferrable) {
    std::ranges::copy(witness::deferrable_nonce_prefix, nonce.begin());
  }
  if (device.has_unstored_choice) {
    std::ranges::copy_backward(witness::unstored_choice_nonce_suffix, nonce.end());
  }
  const witness::Question question{witness::Purpose::confirmation,
                                   nonce,
                                   session,
                                   session,
                                   device.list_version,
                                   device.installation_tag,
                                   device.invisibility_version};
  return {question,
          witness::sign_ticket_proof(context_.suite, context_.keys.signing, ticket, question)};
}

void WitnessClient::add_request(TimePoint now, Request request) {
  if (!port_) {
    port_.emplace(context_.links, link::Channel::witness_client, static_cast<Handler&>(*this));
  }
  request.deadline = now + command_timeout;
  send_inquiry(now, requests_.emplace_back(std::move(request)));
  update_timeout();
}

void WitnessClient::stop_repetitions() {
  requests_.remove_if([](const Request& request) { return !request.callback; });
  for (Request& request : requests_) {
    request.repetition_count.reset();
  }
}

void WitnessClient::handle_change(TimePoint now, overlay::Change change) {
  if (change == overlay::Change::signed_out || change == overlay::Change::superseded) {
    is_superseded_ = change == overlay::Change::superseded;
    stop_repetitions();
  } else if (change == overlay::Change::signed_in) {
    is_superseded_ = false;
  } else if (change == overlay::Change::attachments_changed) {
    for (Request& request : requests_) {
      if (request.send_time == no_deadline) {
        request.send_time = now;
      }
    }
  }
  update_timeout();
}

// Each transmission goes to the attachments that have been asked, and to one more.
void WitnessClient::send_inquiry(TimePoint now, Request& request) {
  wire::Writer payload;
  witness::write_inquiry(payload, request.inquiry);
  bool has_new_source = false;
  for (const Address& supernode : list_supernodes(request)) {
    if (std::ranges::count(request.sources, supernode, &Source::supernode) == 0) {
      if (std::exchange(has_new_source, true)) {
        continue;
      }
      request.sources.push_back({supernode});
    }
    request.first_send_time = request.first_send_time.value_or(now);
    port_->send_message(now, port_->connect(now, supernode), link::Channel::witness_server,
                        payload.get_view(), request.deadline);
  }
  request.last_send_time = now;
  request.send_count += list_supernodes(request).empty() ? 0 : 1;
  request.send_time = list_supernodes(request).empty()
                          ? no_deadline
                          : now + compute_retransmit_interval(now, request);
}

// A supernode acknowledges at once, and then needs a round trip to the witnesses.
Duration WitnessClient::compute_retransmit_interval(TimePoint now, const Request& request) {
  const Source& latest = request.sources.back();
  Duration interval =
      port_->get_rtt_estimator(port_->connect(now, latest.supernode)).get_retransmit_timeout();
  if (std::ranges::any_of(request.sources, [](const Source& source) {
        return source.has_answered && !source.has_no_roster;
      })) {
    interval = std::max(interval + context_.links.get_typical_rtt().get_rtt(),
                        request.inquiry.proof ? confirmation_interval_min : Duration{});
  }
  // Once every attachment has been asked, a further copy has no new path to gain.
  interval = std::max(interval, retransmit_interval_min);
  return Backoff{interval, std::max(interval, retransmit_interval_max)}.get_limit(
      std::max(request.send_count - int{attachments_max}, 0));
}

void WitnessClient::handle_message(TimePoint now, const link::Message& message) {
  const auto part = wire::parse_message<witness::proto::EvidencePart>(message.payload);
  const auto nonce = part ? wire::parse_fixed_field<witness::Nonce>(part->nonce()) : std::nullopt;
  if (!nonce) {
    ++context_.drops.malformed;
    return;
  }
  const auto request = std::ranges::find(
      requests_, *nonce, [](const Request& other) { return other.inquiry.question.nonce; });
  if (request == requests_.end()) {
    return;
  }
  const auto source =
      std::ranges::find(request->sources, message.source.address, &Source::supernode);
  if (source != request->sources.end()) {
    handle_part(now, request, *source, *part);
    update_timeout();
  }
}

void WitnessClient::handle_part(TimePoint now, RequestIterator request, Source& source,
                                const witness::proto::EvidencePart& part) {
  if (part.is_deferred() && witness::is_deferrable(request->inquiry) && request->callback) {
    finish_request(now, request,
                   make_error(ErrorCode::overloaded, "a supernode has deferred the confirmation"));
    return;
  }
  const bool is_first_answer = !std::exchange(source.has_answered, true);
  source.has_no_roster = part.has_no_roster();
  if (source.has_no_roster) {
    if (std::ranges::all_of(list_supernodes(*request), [&](const Address& supernode) {
          return std::ranges::any_of(request->sources, [&](const Source& other) {
            return other.supernode == supernode && other.has_no_roster;
          });
        })) {
      finish_request(now, request,
                     make_error(ErrorCode::unavailable, "no attachment holds a roster of witnesses",
                                default_retry_after));
    } else if (is_first_answer) {
      request->send_time = now;
    }
    return;
  }
  if (is_first_answer) {
    request->send_time = request->last_send_time + compute_retransmit_interval(now, *request);
  }
  if (!witness::merge_evidence_part(source.evidence, part)) {
    return;
  }
  const auto decision = witness::verify_permit(context_.suite, context_.config.network.ticket_keys,
                                               request->inquiry.question, source.evidence);
  if (!decision) {
    return;
  }
  const auto result = convert_verdict(decision->verdict, request->inquiry.question.purpose,
                                      request->first_send_time.value());
  if (!result || !request->repetition_count || decision->signer_count >= witness::fence_quorum) {
    finish_request(now, request, result);
  } else if (const auto callback = std::exchange(request->callback, nullptr)) {
    callback(now, result);
  }
}

void WitnessClient::finish_request(TimePoint now, RequestIterator request,
                                   const Result<WitnessPermit>& result) {
  const auto callback = std::move(request->callback);
  requests_.erase(request);
  if (callback) {
    callback(now, result);
  }
}

void WitnessClient::handle_deadline(TimePoint now, RequestIterator request) {
  if (witness::is_deferrable(request->inquiry) &&
      std::ranges::none_of(request->sources, &Source::has_answered)) {
    finish_request(now, request,
                   make_error(ErrorCode::overloaded, "no supernode has answered in time"));
    return;
  }
  if (const auto count = request->repetition_count) {
    const TimePoint send_time = now + repetition_backoff.draw_delay(context_.random, *count, 0.5);
    const witness::Question& question = request->inquiry.question;
    requests_.push_back(
        {.inquiry = make_confirmation(
             request->inquiry.proof.value().ticket,
             {question.list_version, question.installation_tag, question.invisibility_version,
              witness::has_unstored_choice(question)}),
         .deadline = send_time + command_timeout,
         .send_time = send_time,
         .repetition_count = *count + 1});
  }
  finish_request(now, request,
                 make_error(ErrorCode::unavailable, "no quorum of witnesses has answered in time",
                            default_retry_after));
}

void WitnessClient::handle_timeout(TimePoint now) {
  // A callback may add and erase requests.
  for (auto request = requests_.begin(); request != requests_.end();) {
    if (request->deadline <= now) {
      handle_deadline(now, request);
      request = requests_.begin();
      continue;
    }
    if (request->send_time <= now) {
      send_inquiry(now, *request);
    }
    ++request;
  }
  update_timeout();
}

void WitnessClient::update_timeout() {
  timeout_ = no_deadline;
  for (const Request& request : requests_) {
    timeout_ = std::min({timeout_, request.deadline, request.send_time});
  }
}

}  // namespace cedarline::peer
