#include "directory/core/session_service.hpp"

#include "base/epoch.hpp"
#include "crypto/user_name.hpp"
#include "directory/core/call_party.hpp"
#include "directory/core/contact_queries.hpp"
#include "directory/core/inbox_requests.hpp"
#include "directory/core/list_pages.hpp"
#include "directory/core/restored_session.hpp"
#include "directory/core/revocation.hpp"

namespace cedarline::directory {
namespace {

using Request = proto::SessionRequest;

/// A write decodes and encodes its whole account. Of SessionLimiters::write_work, it takes one
/// unit, one for each list change, and one for this many entries of the account's lists.
constexpr std::size_t list_entries_per_work_unit = 200;

/// Covers the retransmission of one lost directive.
constexpr Duration witness_hold_max = 1500ms;
/// The last report may arrive at any front end.
constexpr Duration witness_poll_interval = 10ms;
/// Of one front end. The replies beyond them do not wait.
constexpr std::size_t held_replies_max = 512;

SessionService::Outcome require_account(std::optional<proto::Response> response) {
  return response ? SessionService::Outcome(std::move(*response))
                  : tl::unexpected(Failure{ErrorCode::unknown_user});
}

void add_addresses(google::protobuf::RepeatedField<std::uint64_t>& field,
                   const AddressSample& addresses) {
  for (const Address& address : addresses) {
    field.Add(address.to_integer());
  }
}

/// Returns whether `row` proves that an ended session's last write was never applied.
bool is_write_unapplied(const SessionRow& row, const Request& request) {
  if (row.get_epoch() == Epoch{request.epoch()}) {
    return row.write_sequence < request.sequence();
  }
  return row.follows_session(Epoch{request.epoch()}) &&
         row.previous_write_sequence != static_cast<std::uint8_t>(request.sequence());
}

// The session publishes before its grant, and its state directory may have been rolled back.
void describe_own_versions(const ReplicatedState& state, const SessionRow& row,
                           proto::Response& response) {
  response.mutable_own_access()->set_list_version(state.get_version_offsets().minimum +
                                                  row.list_version);
  if (row.chosen_presence != to_underlying(Presence::invisible)) {
    return;
  }
  const auto account = state.get_accounts().find_account(row.user);
  if (const std::uint64_t version = account ? account->attributes.invisibility_version() : 0;
      is_change_of_login(InvisibilityVersion{version}, row.epoch)) {
    response.set_invisibility_version(version);
  }
}

PasswordVerifier derive_deletion_verifier(const crypto::Suite& suite, const Request& request) {
  return derive_password_verifier(
      suite, *wire::parse_fixed_field<PasswordProof>(request.delete_account()));
}

void describe_last_loss(const VersionOffsets& offsets, proto::Response& response) {
  response.set_epoch_floor(offsets.latest);
  response.set_previous_floor(offsets.cut.previous_floor);
  response.set_first_lost_position(offsets.cut.first_lost_position);
}

void describe_party(const SessionRow& party, proto::Response& response) {
  response.set_epoch(to_underlying(party.get_epoch()));
  response.set_is_resumed(party.resume_counter != 0);
  response.set_accepts_party_proof(party.session_id == 0);
}

}  // namespace

void SessionService::handle_request(TimePoint now, PendingSessionRequest pending) {
  if (pending.request.has_report_telemetry()) {
    handle_telemetry_report(now, pending);
    return;
  }
  if (const KeyedRateLimiter* limiter = apply_rate_limits(now, pending)) {
    // Another copy of a write may commit, so only the log can refuse one. The client retransmits.
    if (!is_write(pending.request)) {
      context_.sender.send_failure(pending.requester,
                                   {ErrorCode::rate_limited, limiter->get_refill_interval()});
    }
    return;
  }
  if (try_share_proposal(now, pending) ||
      (pending.request.has_get_permit() && answer_checker_.try_answer_request(now, pending))) {
    return;
  }
  if (is_write(pending.request) && !try_admit_write(now, pending)) {
    return;
  }
  if (pending.request.has_store_presence() && !try_admit_presence(now, pending)) {
    return;
  }
  propose_request(now, std::move(pending));
}

bool SessionService::try_share_proposal(TimePoint now, const PendingSessionRequest& pending) {
  proposals_.erase_expired(now);
  ProposalTable::Proposal* proposal = proposals_.find_proposal(pending);
  if (proposal == nullptr || (proposal->is_applied && !proposal->outcome)) {
    return false;
  }
  if (proposal->outcome) {
    send_reply(pending.requester, *proposal->outcome);
  } else {
    proposal->copy_requester = pending.requester;
    send_proposal_notice(now, pending, proposal->time);
  }
  return true;
}

// The notice and the reply together are no larger than the request.
void SessionService::send_proposal_notice(TimePoint now, const PendingSessionRequest& pending,
                                          TimePoint proposal_time) {
  if (pending.requester.answer_size_max >=
          reply_overhead + get_reply_size_max(pending.request) + proposal_notice_size &&
      context_.proposer.expects_commit(now, proposal_time)) {
    context_.sender.send_proposal_notice(pending.requester);
  }
}

// The condition is that of ReplicatedState::apply_session_command.
bool SessionService::is_session_accepted(const PendingSessionRequest& pending) const {
  const auto lock = context_.state.lock_for_reading();
  const SessionRow* row = context_.state.get_sessions().find_row(pending.session.user);
  return row != nullptr &&
         (context_.state.is_current_session(*row, pending.session.id) ||
          is_restored_session_served(context_.state, *row, pending.restored_owner_id,
                                     Epoch{pending.request.epoch()}));
}

// The log would ignore the command of an ended session, whose requests can be replayed for good.
void SessionService::propose_request(TimePoint now, PendingSessionRequest pending) {
  proto::Command command = build_command(now, pending);
  if (command.operation_case() == proto::Command::OPERATION_NOT_SET) {
    context_.propose_read(now, std::move(pending));
  } else if (!is_session_accepted(pending)) {
    pending.is_write_withheld = true;
    context_.propose_read(now, std::move(pending));
  } else if (command.has_report_role() &&
             try_answer_report_early(now, pending, *command.mutable_report_role())) {
    context_.proposer.propose_command(now, command);
  } else {
    screen_call_party(now, context_, limiters_, pending, command);
    if (context_.proposer.is_log_slow() && proposals_.try_add_proposal(now, pending)) {
      send_proposal_notice(now, pending, now);
    }
    context_.propose_command(now, command, std::move(pending));
  }
}

// A report that waits for a slow log is retransmitted to the other replicas, and each copy enters
// the log. In a large pool, those copies would keep the log slow. The reply grants nothing, and the
// next report replaces a lost one.
bool SessionService::try_answer_report_early(TimePoint now, const PendingSessionRequest& pending,
                                             proto::PoolMember& report) {
  if (context_.count_supernodes() < large_pool_size_min ||
      !context_.proposer.has_recent_commit(now)) {
    return false;
  }
  const auto lock = context_.state.lock_for_reading();
  const SessionRow* row = context_.state.get_sessions().find_row(pending.session.user);
  if (row == nullptr || context_.state.get_suspension().is_suspended ||
      (!context_.state.is_current_session(*row, pending.session.id) &&
       !is_restored_session_served(context_.state, *row, pending.restored_owner_id,
                                   Epoch{pending.request.epoch()}))) {
    return false;
  }
  context_.state.get_pool().abbreviate_report(context_.sampling_random, row->user, report);
  send_outcome(pending, evaluate_request(now, pending, *row));
  return true;
}

// A report takes no log entry, and nothing from the limits that the session's calls depend on. A
// dropped one gets no answer: its client backs off and sends the samples again.
void SessionService::handle_telemetry_report(TimePoint now, const PendingSessionRequest& pending) {
  if (context_.admission.is_saturated(now) ||
      limiters_.all_telemetry_reports.is_exhausted(now, 0) ||
      !limiters_.telemetry_reports.try_consume(now, to_underlying(pending.session.user))) {
    ++context_.statistics.dropped_report_count;
    return;
  }
  limiters_.all_telemetry_reports.consume_units(now, 0);
  telemetry_.add_report(now, pending.request.report_telemetry());
  proto::Response response;
  response.mutable_pool()->set_supernode_count(context_.count_supernodes());
  context_.sender.send_response(pending.requester, response);
}

const KeyedRateLimiter* SessionService::apply_rate_limits(TimePoint now,
                                                          const PendingSessionRequest& pending) {
  // A restored session chooses the keys that its id is derived from.
  const std::uint64_t key = hash_integers(
      pending.restored_device_id != 0 ? pending.restored_device_id : pending.session.id,
      pending.requester.source.address.ip);
  if (!limiters_.requests.try_consume(now, key)) {
    return &limiters_.requests;
  }
  if (pending.request.has_get_location() && !limiters_.locations.try_consume(now, key)) {
    return &limiters_.locations;
  }
  if (is_deferrable(pending.request) && !limiters_.inbox_updates.try_consume(now, key)) {
    return &limiters_.inbox_updates;
  }
  return nullptr;
}

// The limits are charged on arrival, because a client need not wait for its replies. Only a write
// that the log can apply is charged, so neither a replaced session nor a replay uses them up.
bool SessionService::try_admit_write(TimePoint now, PendingSessionRequest& pending) {
  const auto lock = context_.state.lock_for_reading();
  const SessionRow* row = context_.state.get_sessions().find_row(pending.session.user);
  pending.is_write_withheld =
      row == nullptr || !context_.state.is_current_session(*row, pending.session.id);
  if (pending.is_write_withheld || pending.request.sequence() < row->write_sequence) {
    return true;
  }
  if (pending.request.sequence() > row->write_sequence &&
      !try_charge_write(now, pending, to_underlying(pending.session.user))) {
    return false;
  }
  if (pending.request.has_change_password() || pending.request.has_delete_account()) {
    pending.guess_status = charge_guess(now, pending);
  }
  ++context_.statistics.write_count;
  return true;
}

// Presence has its own budget, so its changes do not delay those of the lists.
bool SessionService::try_admit_presence(TimePoint now, PendingSessionRequest& pending) {
  pending.is_write_withheld = !is_session_accepted(pending);
  const auto lock = context_.state.lock_for_reading();
  return pending.is_write_withheld ||
         try_charge_write(now, pending, ~to_underlying(pending.session.user));
}

bool SessionService::try_charge_write(TimePoint now, const PendingSessionRequest& pending,
                                      std::uint64_t budget_key) {
  const std::uint32_t ip = pending.requester.source.address.ip;
  if (limiters_.write_work.is_exhausted(now, budget_key)) {
    return false;
  }
  const ListPage lists =
      context_.state.get_accounts().find_page(pending.session.user, {}).value_or(ListPage{});
  const std::size_t list_work =
      (lists.contact_count + lists.blocked_count) / list_entries_per_work_unit;
  limiters_.write_work.consume_units(
      now, budget_key,
      static_cast<double>(1 + pending.request.change_lists().changes_size() + list_work));
  if (list_work == 0) {
    return true;
  }
  if (limiters_.list_work.is_exhausted(now, ip)) {
    return false;
  }
  limiters_.list_work.consume_units(now, ip, static_cast<double>(list_work));
  return true;
}

GuessStatus SessionService::charge_guess(TimePoint now, const PendingSessionRequest& pending) {
  const proto::PasswordChange& change = pending.request.change_password();
  const std::uint64_t guess_id = context_.authority.compute_guess_id(
      pending.session.id, pending.request.sequence(),
      *wire::parse_fixed_field<PasswordProof>(pending.request.has_delete_account()
                                                  ? pending.request.delete_account()
                                                  : change.old_proof()),
      wire::parse_fixed_field<PasswordProof>(change.new_proof()).value_or(PasswordProof{}));
  if (limiters_.charged_guesses.is_exhausted(now, guess_id)) {
    return GuessStatus::copy;
  }
  if (!limiters_.old_passwords.try_consume(now, to_underlying(pending.session.user))) {
    return GuessStatus::refused;
  }
  limiters_.charged_guesses.consume_units(now, guess_id);
  return GuessStatus::charged;
}

// No message of the client is copied whole: its unknown fields would enter the log.
proto::Command SessionService::build_command(TimePoint now,
                                             const PendingSessionRequest& pending) const {
  const Request& request = pending.request;
  proto::Command command;
  if (pending.is_write_withheld) {
    return command;
  }
  command.set_user(to_underlying(pending.session.user));
  command.set_session_id(pending.session.id);
  command.set_sequence(request.sequence());
  command.set_owner_id(pending.restored_owner_id);
  if (pending.restored_owner_id != 0 || request.has_sign_out() || request.has_store_presence()) {
    command.set_epoch(request.epoch());
  }
  switch (request.operation_case()) {
    case Request::kChangeLists:
      command.mutable_change_lists();
      for (const proto::ListChange& change : request.change_lists().changes()) {
        proto::ListChange& copy = *command.mutable_change_lists()->add_changes();
        copy.set_user_name(change.user_name());
        copy.set_is_block_list(change.is_block_list());
        copy.set_is_removal(change.is_removal());
      }
      break;
    case Request::kUpdateProfile:
      command.set_update_profile(request.update_profile());
      break;
    case Request::kChangePassword:
      // An empty change uses up the sequence number, after which no copy can commit.
      *command.mutable_change_verifier() = pending.guess_status == GuessStatus::refused
                                               ? proto::VerifierChange()
                                               : build_verifier_change(request.change_password());
      break;
    case Request::kDeleteAccount:
      command.mutable_delete_account()->set_unix_time(context_.host.read_unix_time());
      // Without a verifier, it only uses up the sequence number.
      if (pending.guess_status != GuessStatus::refused) {
        *command.mutable_delete_account()->mutable_verifier() =
            as_string_view(derive_deletion_verifier(context_.suite, request));
      }
      break;
    case Request::kGetPage:
      // Every copy has the same effect, once for each floor, and the owner reads under each floor.
      if (is_first_page(request.get_page()) &&
          has_outdated_offset(context_, pending.session.user)) {
        command.mutable_raise_version_offset();
      }
      break;
    case Request::kReplacePresenceKey: {
      const auto lock = context_.state.lock_for_reading();
      if (const auto salt = find_new_presence_salt(context_, pending.session.user)) {
        command.set_replace_presence_salt(*salt);
      } else {
        // It uses up the sequence number.
        command.mutable_change_lists();
      }
      break;
    }
    case Request::kSignOut:
      command.mutable_sign_out();
      command.set_chosen_presence(request.chosen_presence());
      command.set_invisibility_version(request.invisibility_version());
      break;
    case Request::kStorePresence:
      command.mutable_store_presence();
      command.set_chosen_presence(request.chosen_presence());
      command.set_invisibility_version(request.invisibility_version());
      break;
    case Request::kExtendCertificate:
      command.mutable_extend_certificate();
      break;
    case Request::kGetPermit:
      command.mutable_record_permit();
      command.set_call_party(request.get_permit().caller());
      break;
    case Request::kValidateSession:
      if (request.validate_session() != 0) {
        command.mutable_record_call();
        command.set_call_party(request.validate_session());
      }
      break;
    case Request::kGetSupernodes: {
      AddressSample supernodes;
      for (const std::uint64_t attachment : request.get_supernodes().attachments()) {
        supernodes.push_back(wire::to_address(attachment));
      }
      if (supernodes.empty()) {
        command.set_detached_source(pending.requester.source.address.to_integer());
      }
      extend_sample(supernodes, context_.sample_supernodes());
      const LocationHint hint = encode_hint(supernodes);
      command.set_update_hint(hint.data(), hint.size());
      break;
    }
    case Request::kReportRole:
      *command.mutable_report_role() = role_reports_.build_member(
          now, pending.session.user, pending.requester.source.address, request.report_role());
      break;
    default:
      break;
  }
  build_inbox_command(request, context_.host, command);
  return command;
}

proto::VerifierChange SessionService::build_verifier_change(
    const proto::PasswordChange& change) const {
  const auto derive_verifier = [&](const std::string& proof) {
    return std::string(as_string_view(
        derive_password_verifier(context_.suite, *wire::parse_fixed_field<PasswordProof>(proof))));
  };
  proto::VerifierChange verifier_change;
  verifier_change.set_old_verifier(derive_verifier(change.old_proof()));
  verifier_change.set_new_verifier(derive_verifier(change.new_proof()));
  verifier_change.set_password_salt(change.new_salt());
  verifier_change.set_limits_certificate(change.limits_certificate());
  verifier_change.set_owner_id(
      context_.authority.derive_owner_id(change.device_id(), change.resume_token()));
  return verifier_change;
}

bool SessionService::try_answer_deletion(TimePoint now, const PendingSessionRequest& pending) {
  const UserId user = pending.session.user;
  const auto record = pending.request.has_delete_account()
                          ? context_.state.get_accounts().find_record(user)
                          : std::nullopt;
  if (!record || record->attributes.deleting_session_id() != pending.session.id) {
    return false;
  }
  // Until then the session may ring. The client retransmits.
  if (is_revocation_complete(now, context_, user)) {
    proto::Response response;
    response.set_epoch(
        to_underlying(make_epoch(get_login_epoch(Epoch{pending.request.epoch()}) + 1)));
    context_.sender.send_response(pending.requester, response);
  }
  return true;
}

Failure SessionService::explain_refused_deletion(const PendingSessionRequest& pending) const {
  const auto account = context_.state.get_accounts().find_account(pending.session.user);
  // With the right password, it was another copy that a replica refused.
  if (pending.guess_status == GuessStatus::refused ||
      (account &&
       crypto::are_secrets_equal(account->password_verifier,
                                 derive_deletion_verifier(context_.suite, pending.request)))) {
    return {ErrorCode::rate_limited, limiters_.old_passwords.get_refill_interval()};
  }
  return {ErrorCode::wrong_password};
}

bool SessionService::try_propose_purge(TimePoint now, const PendingSessionRequest& pending) {
  if (!pending.request.has_get_page() || !is_first_page(pending.request.get_page()) ||
      !context_.state.get_accounts().has_void_contacts(pending.session.user)) {
    return false;
  }
  proto::Command command;
  command.set_user(to_underlying(pending.session.user));
  command.set_session_id(pending.session.id);
  command.mutable_purge_contacts();
  context_.propose_command(now, command, pending);
  return true;
}

void SessionService::answer_request(TimePoint now, const PendingSessionRequest& pending) {
  const Request& request = pending.request;
  if (ProposalTable::Proposal* proposal = proposals_.find_proposal(pending)) {
    proposal->is_applied = true;
  }
  // This replica had not yet applied the sign-in. A write has not been charged, so it is dropped.
  if (pending.is_write_withheld && !is_write(request) && !request.has_store_presence() &&
      is_session_accepted(pending)) {
    PendingSessionRequest admitted = pending;
    admitted.is_write_withheld = false;
    propose_request(now, std::move(admitted));
    return;
  }
  const auto lock = context_.state.lock_for_reading();
  const SessionRow* row = context_.state.get_sessions().find_row(pending.session.user);
  if (try_answer_deletion(now, pending)) {
    return;
  }
  if (request.has_sign_out()) {
    context_.sender.send_response(pending.requester, {});
  } else if (pending.restored_owner_id != 0) {
    answer_restored_request(now, pending, row != nullptr ? *row : SessionRow{});
  } else if (row == nullptr || row->get_epoch() < Epoch{request.epoch()}) {
    // The state was restored from a backup that is older than the session.
    context_.sender.send_failure(pending.requester, {ErrorCode::not_signed_in});
  } else if (row->owner_id == 0 && row->session_id == 0 &&
             get_login_epoch(row->get_epoch()) == get_login_epoch(Epoch{request.epoch()})) {
    // A copy of the device has signed out, and no login has followed.
    context_.sender.send_failure(
        pending.requester,
        {.code = ErrorCode::not_signed_in,
         .is_outcome_unknown = is_write(request) && !is_write_unapplied(*row, request)});
  } else if (!context_.state.is_current_session(*row, pending.session.id)) {
    context_.sender.send_failure(
        pending.requester,
        {.code = ErrorCode::superseded,
         .is_outcome_unknown = is_write(request) && !is_write_unapplied(*row, request),
         .login_tag = row->get_login_tag()});
  } else if (pending.is_write_withheld || try_propose_purge(now, pending)) {
    // After the first, this replica had not yet applied the sign-in, and the client retransmits.
  } else if (is_write(request) && row->write_sequence != request.sequence()) {
    // The log uses up the number of every write that has an account.
    context_.sender.send_failure(
        pending.requester, {row->write_sequence > request.sequence() ? ErrorCode::outcome_unknown
                                                                     : ErrorCode::unknown_user});
  } else {
    send_witnessed_outcome(now, pending, evaluate_request(now, pending, *row));
  }
}

// The refusals are those of the session's resume.
void SessionService::answer_restored_request(TimePoint now, const PendingSessionRequest& pending,
                                             const SessionRow& row) {
  const Epoch epoch{pending.request.epoch()};
  if (row.owner_id != pending.restored_owner_id) {
    context_.sender.send_failure(pending.requester, context_.state.get_ownership_error(row));
  } else if (is_restored_session_served(context_.state, row, pending.restored_owner_id, epoch) ||
             (context_.state.is_current_session(row, pending.session.id) &&
              row.get_epoch() == epoch)) {
    // A permit counts only if the log has recorded it.
    if (!pending.is_write_withheld) {
      send_witnessed_outcome(now, pending, evaluate_request(now, pending, row));
    }
  } else {
    context_.sender.send_failure(pending.requester, {ErrorCode::stale_state});
  }
}

// A state directory that is rolled back forgets the change, which only the witnesses can tell it
// without the directory. Absent witnesses must not stop a revocation, so the wait is bounded.
void SessionService::send_witnessed_outcome(TimePoint now, const PendingSessionRequest& pending,
                                            Outcome outcome) {
  const Request& request = pending.request;
  const bool is_witnessed = has_revocation(request.change_lists()) ||
                            (request.has_store_presence() &&
                             request.chosen_presence() == to_underlying(Presence::invisible) &&
                             context_.rosters.try_admit_presence_update(now));
  const std::uint64_t position = context_.state.get_rosters().get_journal().get_position();
  if (!is_witnessed || context_.rosters.request_update(now, pending.session.user, position) ||
      held_replies_.size() == held_replies_max) {
    send_outcome(pending, outcome);
    return;
  }
  if (held_replies_.empty()) {
    poll_time_ = now + witness_poll_interval;
  }
  held_replies_.push_back({pending, std::move(outcome), position, now + witness_hold_max});
}

void SessionService::handle_timeout(TimePoint now) {
  if (now < poll_timeout()) {
    return;
  }
  poll_time_ = now + witness_poll_interval;
  const auto lock = context_.state.lock_for_reading();
  std::erase_if(held_replies_, [&](const HeldReply& held) {
    const bool is_due =
        context_.rosters.request_update(now, held.pending.session.user, held.position) ||
        now >= held.deadline;
    if (is_due) {
      send_outcome(held.pending, held.outcome);
    }
    return is_due;
  });
}

void SessionService::send_outcome(const PendingSessionRequest& pending, const Outcome& outcome) {
  send_reply(pending.requester, outcome);
  if (ProposalTable::Proposal* proposal = proposals_.find_proposal(pending)) {
    proposal->outcome = outcome;
    if (const auto requester = std::exchange(proposal->copy_requester, std::nullopt)) {
      send_reply(*requester, outcome);
    }
  }
}

void SessionService::send_reply(const Requester& requester, const Outcome& outcome) const {
  if (outcome) {
    context_.sender.send_response(requester, *outcome);
  } else {
    context_.sender.send_failure(requester, outcome.error());
  }
}

SessionService::Outcome SessionService::evaluate_request(TimePoint now,
                                                         const PendingSessionRequest& pending,
                                                         const SessionRow& row) {
  const Request& request = pending.request;
  const AccountStore& accounts = context_.state.get_accounts();
  const auto add_position = [&](proto::Response lists) {
    lists.set_log_position(get_log_position(to_underlying(context_.state.get_revision())));
    return lists;
  };
  const auto load_lists = [&] {
    return ContactQueries(accounts, context_.authority, context_.state.get_version_offsets(),
                          row.user);
  };
  const auto add_log_time = [&](proto::Response dated) {
    dated.set_log_time_ns(context_.state.get_log_time(now).count());
    return dated;
  };
  proto::Response response;
  const auto add_partners = [&] {
    add_addresses(*response.mutable_pool()->mutable_partners(),
                  context_.state.get_pool().sample_partners(context_.sampling_random, row.user));
  };
  switch (request.operation_case()) {
    case Request::kGetPermit:
      return add_log_time(evaluate_permit(row, pending));
    case Request::kGetLocation:
      return find_location(row.user, UserId{request.get_location()}).map(add_log_time);
    case Request::kExtendCertificate:
      response.set_needs_replacement(context_.state.get_replacements().has_user(row.user));
      return response;
    case Request::kChangePassword:
      return evaluate_password_change(now, pending, row);
    case Request::kDeleteAccount:
      return tl::unexpected(explain_refused_deletion(pending));
    case Request::kValidateSession:
      if (request.needs_notices()) {
        for (const Bytes& notice : context_.notifier.take_offered_notices()) {
          response.add_notices(notice.data(), notice.size());
        }
      }
      describe_last_loss(context_.state.get_version_offsets(), response);
      response.set_has_unread_inbox(row.has_unread_inbox != 0);
      if (request.has_restored_session()) {
        describe_own_versions(context_.state, row, response);
      }
      if (const UserId party{request.validate_session()}; party != UserId{}) {
        describe_party(build_party_row(context_.state, pending, party), response);
      }
      return response;
    case Request::kChangeLists:
      return require_account(load_lists().get_change_results(request.change_lists()))
          .map(add_position);
    case Request::kGetPage:
      return require_account(read_list_page(context_, row.user, request.get_page()));
    case Request::kGetAccess:
      return require_account(
          load_lists().get_access(UserId{request.get_access()}, request.access_key_version()));
    case Request::kReadInbox:
      return answer_inbox_query(context_.state, row.user, request.read_inbox());
    case Request::kGetDisplayNames:
      return answer_display_name_query(accounts, row.user, request.get_display_names());
    case Request::kGetProfile: {
      const auto account = accounts.find_account(row.user);
      if (!account) {
        return tl::unexpected(Failure{ErrorCode::unknown_user});
      }
      response.set_display_name(account->display_name);
      response.set_password_salt(account->password_salt);
      return response;
    }
    case Request::kGetSupernodes: {
      AddressSample added = decode_hint(row.hint);
      for (const std::uint64_t attachment : request.get_supernodes().attachments()) {
        added.erase(std::remove(added.begin(), added.end(), wire::to_address(attachment)),
                    added.end());
      }
      response = sample_pool(added);
      if (request.get_supernodes().needs_partners()) {
        add_partners();
      }
      return response;
    }
    case Request::kReportRole:
      response = sample_pool({});
      describe_last_loss(context_.state.get_version_offsets(), response);
      role_reports_.complete_reply(now, row.user, pending.requester.source.address,
                                   request.report_role(), *response.mutable_pool());
      add_partners();
      return response;
    default:
      return response;
  }
}

SessionService::Outcome SessionService::evaluate_password_change(
    TimePoint now, const PendingSessionRequest& pending, const SessionRow& row) {
  const proto::VerifierChange expected = build_verifier_change(pending.request.change_password());
  const Failure refusal{ErrorCode::rate_limited, limiters_.old_passwords.get_refill_interval()};
  const bool may_be_applied = row.owner_id == expected.owner_id();
  // A comparison of either password with the stored one would be a guess.
  if (pending.guess_status == GuessStatus::refused) {
    return tl::unexpected(may_be_applied ? Failure{ErrorCode::outcome_unknown} : refusal);
  }
  const auto account = context_.state.get_accounts().find_account(row.user);
  if (!account) {
    return tl::unexpected(Failure{ErrorCode::unknown_user});
  }
  const auto is_stored = [&](const std::string& verifier) {
    return crypto::are_secrets_equal(account->password_verifier, as_byte_view(verifier));
  };
  if (may_be_applied && is_stored(expected.new_verifier())) {
    if (pending.guess_status == GuessStatus::charged) {
      limiters_.old_passwords.refund_unit(now, to_underlying(row.user));
    }
    return proto::Response();
  }
  // With the right old password, it was another copy that a replica refused.
  if (is_stored(expected.old_verifier())) {
    return tl::unexpected(refusal);
  }
  return tl::unexpected(Failure{ErrorCode::wrong_password});
}

proto::Response SessionService::evaluate_permit(const SessionRow& callee,
                                                const PendingSessionRequest& pending) const {
  const proto::PermitRequest& request = pending.request.get_permit();
  proto::Response response;
  const SessionRow caller = build_party_row(context_.state, pending, UserId{request.caller()});
  response.set_epoch(to_underlying(caller.get_epoch()));
  if (!caller.accepts_epoch(Epoch{request.caller_epoch()})) {
    response.set_verdict(proto::CALLER_SUPERSEDED);
    describe_party(caller, response);
  } else if (has_blocked(callee, caller.user)) {
    response.set_verdict(proto::CALLER_BLOCKED);
  } else {
    response.set_verdict(proto::GRANTED);
    ++context_.statistics.permit_count;
    if (request.needs_display_name()) {
      response.set_display_name(context_.state.get_accounts().find_display_name(caller.user, {}));
    }
  }
  return response;
}

bool SessionService::has_blocked(const SessionRow& callee, UserId caller) const {
  return callee.has_blocked_users != 0 &&
         context_.state.get_accounts().refuses_calls(callee.user, caller);
}

SessionService::Outcome SessionService::find_location(UserId caller, UserId user) const {
  ++context_.statistics.location_hint_count;
  proto::Response response;
  if (context_.state.get_accounts().is_deleted(user)) {
    return tl::unexpected(Failure{ErrorCode::unknown_user});
  }
  if (const SessionRow* row = context_.state.get_sessions().find_row(user)) {
    if (has_blocked(*row, caller)) {
      response.set_verdict(proto::CALLER_BLOCKED);
    } else if (context_.state.get_replacements().has_served_session(*row) &&
               !is_invisible_to(context_.state.get_accounts(), *row, caller)) {
      // Otherwise the reply is empty, so an invisible user looks like one that has signed out.
      response.set_epoch(to_underlying(row->get_epoch()));
      add_addresses(*response.mutable_pool()->mutable_supernodes(), decode_hint(row->hint));
    }
  } else if (!context_.state.get_accounts().find_account(user)) {
    return tl::unexpected(Failure{ErrorCode::unknown_user});
  } else if (context_.state.get_accounts().refuses_calls(user, caller)) {
    // An imported account has no session row until its first sign-in.
    response.set_verdict(proto::CALLER_BLOCKED);
  }
  return response;
}

proto::Response SessionService::sample_pool(AddressSample supernodes) const {
  const SupernodePool& pool = context_.state.get_pool();
  extend_sample(supernodes, pool.sample_supernodes(context_.sampling_random));
  proto::Response response;
  add_addresses(*response.mutable_pool()->mutable_supernodes(), supernodes);
  response.mutable_pool()->set_supernode_count(pool.get_supernode_count());
  response.mutable_pool()->set_candidate_count(pool.get_candidate_count());
  if (supernodes.empty()) {
    // With the clients' jitter, all sessions together then send about 130 requests a second.
    constexpr std::size_t delay_ms_per_session = 10;
    response.mutable_pool()->set_fetch_delay_max_ms(
        static_cast<std::uint32_t>(std::min<std::size_t>(
            delay_ms_per_session * context_.state.get_sessions().size(), UINT32_MAX)));
  }
  response.mutable_pool()->set_network_serial(context_.authority.get_keys().network_serial);
  return response;
}

}  // namespace cedarline::directory
