#include "witness/witness.hpp"

#include "protocol/directory/datagram_type.hpp"
#include "protocol/witness/datagram_type.hpp"

namespace cedarline::witness {
namespace {

using directory::proto::Directive;

/// A full shard asks about 28 times a second.
constexpr Rate permit_rate_max{.units_per_second = 400, .burst_units = 800};
/// A storm that restarts 30% of a full shard in 20 minutes needs 25 a second. Each takes three
/// signature operations, and every 2,048 take a snapshot of the table.
constexpr Rate confirmation_rate_max{.units_per_second = 1000, .burst_units = 800};
// No entry leaves the log before its wait has ended.
static_assert(2 * (permit_rate_max.burst_units +
                   permit_rate_max.units_per_second * to_seconds(witness_wait)) <
              PermitLog::generation_size);
/// Of the uplink, for the answers of each of the two kinds.
constexpr double uplink_share = 0.45;
/// With its IP and UDP headers.
constexpr double answer_kbits = 1.1;
/// Covers a full shard's rings, also while the estimate of the uplink is too low.
constexpr double answers_per_second_min = 100;
/// Between these waits in the socket, a rising share of the confirmations is dropped.
constexpr Duration shedding_delay_min = 100ms;
constexpr Duration shedding_delay_max = 1s;

/// Between two contacts that are further apart, the directory may have been down.
constexpr Duration contact_gap_max = 2min;

/// Every replica sends a directive every 5 s. After this silence, every call needs the witnesses.
constexpr Duration directive_gap_max = 12s;

/// The nonce decides how much of the burst a request may use. So overloaded witnesses all drop the
/// same requests, and the others still get a quorum.
Rate scale_burst(const Rate& rate, const Nonce& nonce) {
  const double share = 0.25 + 0.75 * (UINT8_MAX - nonce.front()) / UINT8_MAX;
  return {rate.units_per_second, rate.burst_units * share};
}

/// As in scale_burst, the highest nonces go first.
bool is_shed(Duration queue_delay, const Nonce& nonce) {
  return queue_delay >
         shedding_delay_max - (shedding_delay_max - shedding_delay_min) * nonce.front() / UINT8_MAX;
}

void describe_unstored_choices(const FloorTable& table, const UserRange& range,
                               const Directive& directive,
                               directory::proto::WitnessReport& report) {
  const auto& choices = table.get_unstored_choices();
  const auto end = choices.upper_bound(range.last);
  report.set_has_unstored_choices(choices.lower_bound(range.first) != end);
  const UserId first_user{directive.first_choice_user()};
  if (!directive.has_first_choice_user() || !range.contains(first_user)) {
    return;
  }
  for (auto entry = choices.lower_bound(first_user);
       entry != end && std::cmp_less(report.unstored_choices_size(), directory::report_choices_max);
       ++entry) {
    directory::proto::UnstoredChoice& choice = *report.add_unstored_choices();
    choice.set_user(to_underlying(entry->first));
    choice.set_invisibility_version(to_underlying(entry->second));
  }
}

}  // namespace

Witness::Witness(TimePoint start_time, const overlay::Environment& environment,
                 const overlay::NetworkConfig& network, DropCounters& drops,
                 const crypto::Key& new_seed)
    : environment_(environment),
      network_(network),
      drops_(drops),
      store_(environment, new_seed),
      start_time_(start_time) {}

std::optional<crypto::PublicKey> Witness::offer_key(TimePoint now) {
  if (!store_.is_writable()) {
    store_.sync_changes(now, [] {});
  }
  return store_.is_writable() ? std::optional(get_keys().public_key) : std::nullopt;
}

void Witness::handle_directory_contact(TimePoint now) {
  const Duration gap = now - std::exchange(directory_contact_time_, now).value_or(now);
  if (store_.get_state().add_silence(std::min(gap, contact_gap_max))) {
    store_.mark_changed();
    store_.sync_changes(now, [] {});
  }
}

std::optional<MemberNotice::Kind> Witness::find_due_notice(TimePoint now) {
  if (is_member()) {
    return directive_time_ + directive_gap_max < now
               ? std::optional(MemberNotice::Kind::directive_request)
               : std::nullopt;
  }
  return store_.get_erased_seed() && now < start_time_ + lease_wait
             ? std::optional(MemberNotice::Kind::erasure)
             : std::nullopt;
}

Bytes Witness::sign_notice(MemberNotice::Kind kind) const {
  const crypto::Suite& suite = environment_.suite;
  return sign_member_notice(suite,
                            kind == MemberNotice::Kind::erasure
                                ? suite.derive_signing_keys(store_.get_erased_seed().value())
                                : get_keys(),
                            kind);
}

bool Witness::is_request(ByteView datagram) {
  return directory::has_type(datagram, directory::DatagramType::directive) ||
         open_datagram(datagram, DatagramType::permit_request) ||
         open_datagram(datagram, DatagramType::confirmation_request);
}

void Witness::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  if (const auto request = parse_witness_request(datagram)) {
    handle_request(now, source, *request);
  } else if (!directory::has_type(datagram, directory::DatagramType::directive)) {
    ++drops_.malformed;
  } else if (const auto directive = directory::verify_directive(
                 environment_.suite, network_.ticket_keys, get_keys().public_key, datagram)) {
    handle_directive(now, source, datagram.size(), *directive);
  } else {
    ++drops_.unauthenticated;
  }
}

void Witness::handle_directive(TimePoint now, const Endpoint& source, std::size_t datagram_size,
                               const Directive& directive) {
  WitnessState& state = store_.get_state();
  const RosterId id{directive.history_number(), directive.roster_position()};
  Membership* membership = state.find_membership(id);
  if (membership == nullptr) {
    membership =
        state.add_membership(id, {UserId{directive.first_user()}, UserId{directive.last_user()}});
    if (membership == nullptr) {
      return;
    }
    store_.mark_changed();
  }
  apply_flags(*membership, directive);
  directive_time_ = now;
  if (state.get_marks().clear_expired_marks(now, start_time_)) {
    store_.mark_changed();
  }
  if (state.is_active(id, *membership)) {
    const bool was_loaded = state.is_loaded(id, *membership);
    membership->lease.handle_renewal(directive.lease_nonce(), directive.is_provisional());
    if (membership->lease.get_expiry() && !std::exchange(membership->was_leased, true)) {
      store_.mark_changed();
    }
    raise_floors(directive.fences());
    if (directive.has_page()) {
      apply_page(*membership, directive.page());
    } else if (directive.has_update()) {
      apply_update(*membership, directive.update());
    }
    const directory::proto::Resumes& resumes = directive.resumes();
    for (int index = 0; index < resumes.users_size(); ++index) {
      if (state.get_table().record_resume(
              {UserId{resumes.users(index)}, Epoch{resumes.epochs(index)}})) {
        store_.mark_changed();
      }
    }
    // A page may have raised the floor of a fence already, and pages are not synced one by one.
    if (directive.has_fences() || state.is_loaded(id, *membership) != was_loaded) {
      store_.mark_changed();
    }
  }
  const wire::Writer report = directory::encode_witness_report(
      environment_.suite, get_keys(), build_report(now, id, *membership, directive));
  // Anyone who has seen the directive can repeat it from a forged source.
  if (report.size() <= datagram_size) {
    store_.sync_changes(now, [this, source, datagram = to_bytes(report.get_view())] {
      environment_.transport.send_in_class(source, datagram, TrafficClass::call_setup);
    });
  }
}

void Witness::apply_flags(Membership& membership, const Directive& directive) {
  membership.silence_duration = {};
  if (directive.has_successor() && !std::exchange(membership.has_successor, true)) {
    store_.mark_changed();
  }
  if (directive.retirement_mark() != 0 && membership.retirement_mark == 0) {
    store_.get_state().retire_membership(membership, directive.retirement_mark());
    store_.mark_changed();
  }
}

void Witness::apply_page(Membership& membership, const directory::proto::TablePage& page) {
  raise_floors(page.floors());
  const UserRange range{UserId{page.first_user()}, UserId{page.last_user()}};
  if (!membership.download && membership.table_position < page.position()) {
    membership.download.emplace(membership.range);
  }
  if (const auto position = membership.download
                                ? membership.download->add_page(range, page.position())
                                : std::nullopt) {
    membership.table_position = std::max(membership.table_position, position);
    membership.download.reset();
    store_.mark_changed();
  }
}

void Witness::apply_update(Membership& membership, const directory::proto::TableUpdate& update) {
  raise_floors(update.floors());
  if (membership.table_position >= update.previous_position()) {
    membership.table_position = std::max(*membership.table_position, update.position());
  }
  if (update.floors().users_size() > 0) {
    store_.mark_changed();
  }
}

void Witness::raise_floors(const directory::proto::Floors& floors) {
  for (const directory::Floor& floor : directory::list_floors(floors)) {
    if (store_.get_state().get_table().raise_floor(floor)) {
      permit_log_.handle_floor_raised(floor.user);
    }
  }
}

directory::proto::WitnessReport Witness::build_report(TimePoint now, const RosterId& id,
                                                      Membership& membership,
                                                      const Directive& directive) {
  directory::proto::WitnessReport report;
  report.set_nonce(directive.nonce());
  report.set_history_number(id.history);
  report.set_roster_position(id.position);
  report.set_member_index(directive.member_index());
  const bool is_active = store_.get_state().is_active(id, membership);
  if (membership.download) {
    report.set_next_user(to_underlying(membership.download->get_next_user()));
  } else if (is_active && membership.table_position) {
    report.set_table_position(*membership.table_position);
  } else {
    report.set_next_user(to_underlying(membership.range.first));
  }
  report.set_lease_nonce(is_active ? membership.lease.offer_nonce(now, environment_.random) : 0);
  report.set_lease_remaining_s(membership.lease.get_remaining_time(now) / 1s);
  report.set_has_short_leases(true);
  report.set_has_successor(membership.has_successor);
  report.set_retirement_mark(membership.retirement_mark);
  if (is_active) {
    describe_unstored_choices(store_.get_state().get_table(), membership.range, directive, report);
  }
  // An inactive roster signs for nobody, which is a floor for all of its users.
  const SignatureMarks& marks = store_.get_state().get_marks();
  const std::uint32_t roster_wait_ms =
      compute_wait_ms(now, membership.signature_time, marks.has_inherited_mark());
  report.set_retirement_wait_ms(membership.retirement_mark != 0 ? roster_wait_ms : 0);
  for (const std::uint64_t user : directive.fences().users()) {
    const PermitLog::Entry* found = permit_log_.find_entry(UserId{user});
    const PermitLog::Entry entry = found != nullptr ? *found : PermitLog::Entry();
    directory::proto::FenceResult& result = *report.add_fences();
    const auto compute_user_wait_ms = [&](TimePoint signature_time) {
      return compute_wait_ms(now, signature_time, marks.is_inherited(UserId{user}));
    };
    // Another roster may still sign for the user, so either bound may be the earlier.
    result.set_wait_ms(is_active
                           ? compute_user_wait_ms(entry.fenced_signature_time)
                           : std::min(compute_user_wait_ms(entry.signature_time), roster_wait_ms));
    for (const UserId party : entry.parties) {
      result.add_parties(to_underlying(party));
    }
  }
  return report;
}

std::uint32_t Witness::compute_wait_ms(TimePoint now, TimePoint signature_time,
                                       bool has_inherited_mark) const {
  if (has_inherited_mark) {
    signature_time = std::max(signature_time, start_time_);
  }
  return to_milliseconds(std::max(signature_time + witness_wait, now) - now).count();
}

Membership* Witness::find_signing_membership(TimePoint now, const RosterId& id) {
  Membership* membership = store_.get_state().find_membership(id);
  // Without this limit, three liars could revive an expired roster with the help of honest members.
  const bool is_signing =
      membership != nullptr && store_.get_state().is_loaded(id, *membership) &&
      now < membership->lease.get_expiry().value_or(start_time_ + lease_lifetime);
  return is_signing ? membership : nullptr;
}

bool Witness::try_admit_request(TimePoint now, const Endpoint& source, const Inquiry& inquiry) {
  if (inquiry.proof && is_shed(queue_delay_, inquiry.question.nonce)) {
    return false;
  }
  Rate rate = inquiry.proof ? confirmation_rate_max : permit_rate_max;
  rate.units_per_second = std::clamp(uplink_share * uplink_kbps_ / answer_kbits,
                                     answers_per_second_min, rate.units_per_second);
  return (inquiry.proof ? confirmation_limiter_ : permit_limiter_)
      .try_consume(now, scale_burst(rate, inquiry.question.nonce), source.address.ip);
}

void Witness::handle_request(TimePoint now, const Endpoint& source, const WitnessRequest& request) {
  const auto& [question, proof] = request.inquiry;
  Membership* membership = find_signing_membership(now, request.roster);
  if (membership == nullptr || !(membership->range.contains(question.callee.user) ||
                                 membership->range.contains(question.caller.user))) {
    return;
  }
  if (!try_admit_request(now, source, request.inquiry)) {
    environment_.observer.handle_trace(overlay::Activity::witness_request_dropped);
    return;
  }
  if (proof && !verify_ticket_proof(environment_.suite, network_.ticket_keys, *proof, question)) {
    ++drops_.unauthenticated;
    return;
  }
  const Verdict verdict = proof ? judge_confirmation(question, proof->ticket.claims)
                                : judge_ring(now, *membership, question);
  using enum overlay::Activity;
  const auto [grant, refusal] = proof ? std::pair(confirmation_granted, confirmation_refused)
                                      : std::pair(permit_granted, permit_refused);
  environment_.observer.handle_trace(verdict == Verdict::granted ? grant : refusal);
  const Duration lease_time = membership->lease.get_remaining_time(now);
  const WitnessAnswer answer{
      request.token, sign_attestation(environment_.suite, get_keys(), question, request.roster,
                                      verdict, lease_time > 0s, !membership->lease.is_short(now))};
  const auto send_answer = [this, source, answer] {
    environment_.transport.send_in_class(source, encode_witness_answer(answer).get_view(),
                                         TrafficClass::call_setup);
  };
  if (proof || (verdict == Verdict::granted && !mark_parties(now, *membership, question))) {
    store_.sync_changes(now, send_answer);
  } else {
    send_answer();
  }
}

Verdict Witness::judge_ring(TimePoint now, Membership& membership, const Question& question) {
  const FloorTable& table = store_.get_state().get_table();
  const bool has_callee = membership.range.contains(question.callee.user);
  const bool has_caller = membership.range.contains(question.caller.user);
  if (has_callee && !table.is_current(question.callee)) {
    return Verdict::callee_superseded;
  }
  if (has_caller && !table.is_current(question.caller)) {
    return Verdict::caller_superseded;
  }
  if (has_callee && table.is_list_outdated(question.callee, question.list_version)) {
    return Verdict::list_outdated;
  }
  membership.signature_time = now;
  if (has_callee) {
    permit_log_.add_signature(now, question.callee.user, question.caller.user);
  }
  if (has_caller) {
    permit_log_.add_signature(now, question.caller.user, question.callee.user);
  }
  return Verdict::granted;
}

bool Witness::mark_parties(TimePoint now, const Membership& membership, const Question& question) {
  SignatureMarks& marks = store_.get_state().get_marks();
  const std::uint64_t next_number = store_.get_next_change_number();
  std::uint64_t change_number = 0;
  for (const UserId user : {question.callee.user, question.caller.user}) {
    if (membership.range.contains(user)) {
      change_number = std::max(change_number, marks.mark_user(now, user, next_number));
    }
  }
  if (change_number == next_number) {
    if (directive_time_ + directive_gap_max < now) {
      marks.mark_all_users(next_number);
    }
    store_.mark_changed();
  }
  return store_.is_synced(change_number);
}

// A confirmation allows no ring, so a fence does not wait for it.
Verdict Witness::judge_confirmation(const Question& question, const crypto::TicketClaims& claims) {
  FloorTable& table = store_.get_state().get_table();
  if (table.is_taken_over(question.callee, question.installation_tag)) {
    return Verdict::taken_over;
  }
  if (!table.is_current(question.callee) || table.has_other_process(claims)) {
    return Verdict::callee_superseded;
  }
  if (table.record_process(claims, question.list_version)) {
    store_.mark_changed();
  }
  if (directory::is_change_of_login(question.invisibility_version, get_login_epoch(claims.epoch)) &&
      table.raise_invisibility_version(claims.user, question.invisibility_version)) {
    store_.mark_changed();
  }
  if (has_unstored_choice(question) &&
      table.add_unstored_choice(claims.user, question.invisibility_version)) {
    store_.mark_changed();
  }
  if (table.is_presence_outdated(question.callee, question.invisibility_version)) {
    return Verdict::presence_outdated;
  }
  return table.is_list_outdated(question.callee, question.list_version) ? Verdict::list_outdated
                                                                        : Verdict::granted;
}

}  // namespace cedarline::witness
