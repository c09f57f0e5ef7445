#include "supernode/roster/evidence_gatherer.hpp"

#include "link/link_table.hpp"
#include "protocol/witness/evidence_part.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

using witness::Purpose;

constexpr Duration poll_lifetime = reply_deadline;
constexpr std::size_t polls_max = 1024;
constexpr int rounds_max = 4;
constexpr Duration refresh_interval = 1s;

/// Limits on the bytes that are sent to witnesses. A round takes about 3 kB for a permit, and 16 kB
/// for a confirmation. No call waits for a confirmation, so a storm of them gets little.
constexpr double permit_uplink_share = 0.25;
constexpr double confirmation_uplink_share = 0.1;
constexpr double burst_size = 200'000;
/// Twice what 200 clients need if 30% of them restart in 20 minutes. That is 13 kbit/s.
constexpr Rate deferrable_rate{.units_per_second = 0.1, .burst_units = 8};

bool is_confirmation(const witness::Inquiry& inquiry) {
  return inquiry.question.purpose == Purpose::confirmation;
}

}  // namespace

EvidenceGatherer::EvidenceGatherer(overlay::Context& context, const RosterCache& cache,
                                   RosterGossip& gossip)
    : context_(context),
      cache_(cache),
      gossip_(gossip),
      port_(context.links, link::Channel::witness_server, *this),
      token_key_(wire::Reader(context.suite.derive_key(context.keys.signing.seed, "poll token", {}))
                     .read<crypto::ShortKey>()) {}

void EvidenceGatherer::handle_message(TimePoint now, const link::Message& message) {
  wire::Reader reader(message.payload);
  const auto inquiry = witness::read_inquiry(reader);
  if (!inquiry || !reader.is_complete() || !message.session ||
      message.session->user != inquiry->question.callee.user) {
    ++context_.drops.malformed;
    return;
  }
  const witness::Question& question = inquiry->question;
  const auto callee_roster = cache_.get_rosters().find_roster(question.callee.user);
  const auto caller_roster = cache_.get_rosters().find_roster(question.caller.user);
  witness::proto::EvidencePart acknowledgement = witness::make_empty_part(question.nonce);
  acknowledgement.set_has_no_roster(!callee_roster || !caller_roster);
  acknowledgement.set_is_deferred(
      callee_roster && witness::is_deferrable(*inquiry) &&
      !polls_.contains(compute_token(message.link, question, callee_roster->id)) &&
      !deferrable_limiter_.try_consume(now, deferrable_rate));
  send_part(now, message.link, acknowledgement);
  if (acknowledgement.has_no_roster()) {
    gossip_.exchange_summaries(now, refresh_interval);
  } else if (!acknowledgement.is_deferred() && !context_.drops_forwarded_traffic) {
    erase_expired_polls(now);
    advance_poll(now, message, *inquiry, callee_roster);
    if (caller_roster != callee_roster) {
      advance_poll(now, message, *inquiry, caller_roster);
    }
  }
}

std::uint64_t EvidenceGatherer::compute_token(link::LinkId link, const witness::Question& question,
                                              const witness::RosterId& roster) const {
  wire::Writer name;
  witness::write_question(name.write(link), question);
  witness::write_roster_id(name, roster);
  return crypto::compute_short_tag(token_key_, name.get_view());
}

void EvidenceGatherer::advance_poll(TimePoint now, const link::Message& message,
                                    const witness::Inquiry& inquiry,
                                    const witness::RosterMap::RosterPointer& roster) {
  const std::uint64_t token = compute_token(message.link, inquiry.question, roster->id);
  if (const auto known = polls_.find(token); known != polls_.end()) {
    known->second.sent_count = 0;
    send_new_evidence(now, known->second);
    ask_silent_members(now, message, token, known->second);
  } else if (polls_.size() < polls_max) {
    Poll poll{message.link, inquiry, roster};
    ask_silent_members(now, message, token, poll);
    if (poll.round_count > 0) {
      polls_.emplace(token, std::move(poll));
      expiries_.emplace_back(now + poll_lifetime, token);
    }
  }
}

void EvidenceGatherer::ask_silent_members(TimePoint now, const link::Message& message,
                                          std::uint64_t token, Poll& poll) {
  const bool is_confirming = is_confirmation(poll.inquiry);
  if (poll.round_count > 0 &&
      (poll.round_count == rounds_max ||
       poll.sent_count >= (is_confirming ? witness::fence_quorum : witness::permit_quorum) ||
       now - poll.request_time < context_.links.get_typical_rtt().get_rtt())) {
    return;
  }
  if (poll.round_count > 1) {
    gossip_.exchange_summaries(now, refresh_interval);  // The roster may have been retired.
  }
  std::vector<Address> addresses;
  for (std::size_t index = 0; index < witness::roster_size; ++index) {
    if (!poll.tally.has_member(index)) {
      addresses.push_back(cache_.get_address(poll.roster->members.at(index)));
    }
  }
  const wire::Writer request =
      witness::encode_witness_request({token, poll.roster->id, poll.inquiry});
  const double uplink_share = is_confirming ? confirmation_uplink_share : permit_uplink_share;
  if (!(is_confirming ? confirmation_limiter_ : permit_limiter_)
           .try_consume(now, {uplink_share * context_.get_uplink_kbps() * 1000 / 8, burst_size},
                        to_underlying(poll.inquiry.question.callee.user),
                        static_cast<double>(request.size() * addresses.size()),
                        message.source.address.ip)) {
    return;
  }
  ++poll.round_count;
  poll.request_time = now;
  // If the uplink's queue drops the last ones, they are other members in each round.
  std::shuffle(addresses.begin(), addresses.end(), context_.random);
  for (const Address& address : addresses) {
    context_.transport.send_in_class(
        {address}, request.get_view(),
        is_confirming ? TrafficClass::presence : TrafficClass::call_setup);
  }
}

void EvidenceGatherer::handle_answer(TimePoint now, ByteView datagram) {
  const auto answer = witness::parse_witness_answer(datagram);
  if (!answer) {
    ++context_.drops.malformed;
    return;
  }
  const auto found = polls_.find(answer->token);
  if (found == polls_.end()) {
    return;
  }
  Poll& poll = found->second;
  const std::size_t needed_count =
      is_confirmation(poll.inquiry) ? witness::fence_quorum : witness::permit_quorum;
  if (poll.sent_count < needed_count &&
      poll.tally.add_attestation(context_.suite, poll.inquiry.question, *poll.roster,
                                 answer->attestation)) {
    send_new_evidence(now, poll);
  }
}

void EvidenceGatherer::send_new_evidence(TimePoint now, Poll& poll) {
  const auto verdict = poll.tally.get_verdict();
  if (!verdict) {
    return;
  }
  const std::size_t count = is_confirmation(poll.inquiry) &&
                                    poll.tally.count_attestations(*verdict) >= witness::fence_quorum
                                ? witness::fence_quorum
                                : poll.tally.compute_quorum(*verdict);
  if (std::exchange(poll.sent_count, count) >= count) {
    return;
  }
  for (const witness::proto::EvidencePart& part :
       witness::split_evidence(poll.inquiry.question.nonce,
                               {*poll.roster, poll.tally.select_attestations(*verdict, count)})) {
    send_part(now, poll.link, part);
  }
}

void EvidenceGatherer::send_part(TimePoint now, link::LinkId link,
                                 const witness::proto::EvidencePart& part) {
  port_.send_message(now, link, link::Channel::witness_client, wire::serialize_message(part));
}

void EvidenceGatherer::erase_expired_polls(TimePoint now) {
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    polls_.erase(expiries_.front().second);
  }
}

}  // namespace cedarline::supernode
