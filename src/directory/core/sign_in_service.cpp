#include "directory/core/sign_in_service.hpp"

#include "crypto/user_name.hpp"
#include "directory/core/call_party.hpp"
#include "directory/core/certificate_release.hpp"
#include "directory/core/deletion_check.hpp"
#include "directory/core/device_revocation.hpp"
#include "directory/core/fence_gate.hpp"
#include "directory/core/key_renewal.hpp"
#include "directory/core/list_pages.hpp"
#include "directory/core/login_order.hpp"
#include "protocol/directory/command_age.hpp"
#include "protocol/directory/replacement.hpp"

namespace cedarline::directory {
namespace {

/// Three transmissions of a notice, each to another supernode.
constexpr Duration notice_wait_max = 1s;
/// An acknowledgement may arrive at any front end.
constexpr Duration notice_poll_interval = 10ms;
/// Above the error of any date that an attempt can get.
constexpr Duration date_error_max = 16s;
/// Only a new history gives the user more epochs.
constexpr Duration exhausted_epochs_retry_after = 1h;

std::optional<proto::Command> build_migration(const crypto::Suite& suite, UserId user,
                                              const PasswordVerifier& verifier,
                                              const proto::PasswordSignIn& request) {
  const auto new_proof = wire::parse_fixed_field<PasswordProof>(request.new_proof());
  if (!new_proof) {
    return std::nullopt;
  }
  proto::Command command;
  command.set_user(to_underlying(user));
  proto::VerifierChange& change = *command.mutable_migrate_verifier();
  *change.mutable_old_verifier() = as_string_view(verifier);
  *change.mutable_new_verifier() = as_string_view(derive_password_verifier(suite, *new_proof));
  change.set_password_salt(request.new_salt());
  return command;
}

/// A session of version 0.2 has no installation id, and no certificate that a resume could replace.
bool is_replacement(const ReplicatedState& state, const SignInCommand& resume) {
  const auto lock = state.lock_for_reading();
  const SessionRow* row = state.get_sessions().find_row(resume.user);
  return row != nullptr && row->owner_id == resume.owner_id &&
         row->resume_counter < resume.condition && row->epoch != resume.certificate->login_epoch &&
         state.get_login_times().find_installation_id(resume.user) != 0;
}

/// Returns whether `verifier` is that of a token which `device` has presented. The result tells a
/// guesser nothing of the password.
bool is_token_login(const ServiceContext& context, const CredentialId& device,
                    const PasswordVerifier& verifier) {
  const auto lock = context.state.lock_for_reading();
  const auto account = context.state.get_accounts().find_account(device.user);
  if (!account) {
    return false;
  }
  const PasswordVerifier expected =
      select_verifier(*account, device.id, context.host.read_unix_time());
  return expected != account->password_verifier && crypto::are_secrets_equal(expected, verifier);
}

void describe_chosen_presence(const ReplicatedState& state, const SessionRow& row,
                              SignInGrant& grant) {
  const auto lock = state.lock_for_reading();
  if (row.chosen_presence == 0 && !state.get_accounts().was_deleted(row.user)) {
    return;
  }
  if (const auto account = state.get_accounts().find_account(row.user)) {
    const proto::AccountAttributes& attributes = account->attributes;
    grant.presence_epoch =
        make_epoch(attributes.presence_epoch(), attributes.presence_process_counter());
    grant.invisibility_version = InvisibilityVersion{attributes.invisibility_version()};
  }
}

/// Returns why a committed sign-in does not own `row`. A password sign-in needs `date`.
std::optional<Failure> find_ownership_failure(const ReplicatedState& state,
                                              const PendingSignIn& sign_in, const SessionRow* row,
                                              const std::optional<LogDate>& date) {
  const bool is_current = row != nullptr && row->session_id == sign_in.session.id;
  if (sign_in.new_device_id && !is_current && row != nullptr && state.has_exhausted_epochs(*row)) {
    return Failure{ErrorCode::rate_limited, exhausted_epochs_retry_after};
  }
  if (sign_in.new_device_id && (!is_current || sign_in.clock_era != date->era)) {
    return Failure{ErrorCode::challenge_expired};
  }
  if (is_current) {
    return std::nullopt;
  }
  // The owner's resume is refused only if its counter, or a higher one, has been used.
  return row != nullptr && row->owner_id == sign_in.owner_id
             ? Failure{ErrorCode::stale_state}
             : state.get_ownership_error(row != nullptr ? *row : SessionRow{});
}

}  // namespace

SignInCommand SignInService::prepare_resume(const CredentialId& device,
                                            const ResumeRequest& request) const {
  const std::uint64_t owner_id =
      context_.authority.derive_owner_id(device.id, request.resume_token);
  return {
      .type = CommandType::resume,
      .user = device.user,
      .owner_id = owner_id,
      .session_id = context_.authority.derive_session_id(owner_id, request.counter, request.keys),
      .condition = request.counter,
      .certificate = {{request.login_epoch, request.installation_id}}};
}

void SignInService::propose_resume(TimePoint now, const Requester& requester,
                                   const SignInCommand& command, const ResumeRequest& request) {
  if (!accepts_version(request.application_version)) {
    refuse_outdated_resume(now, requester, command);
    return;
  }
  if (is_replacement(context_.state, command) &&
      try_refuse_replacement(now, context_, requester, command.user)) {
    return;
  }
  if (request.login_epoch == revocation_login_epoch) {
    revoker_.propose_revocation(now, requester, command);
    return;
  }
  std::array<Address, attachments_max> supernodes;
  std::ranges::transform(request.proposed_supernodes, supernodes.begin(), wire::to_address);
  // The resume erases the user's calls from the TakeoverTable. The validation that follows the
  // grant records a hidden party, with its proof.
  std::optional<proto::Command> call;
  if (request.call_party != UserId{} &&
      !is_party_hidden(context_.state, request.call_party, command.user)) {
    call.emplace().mutable_record_call();
    call->set_user(to_underlying(command.user));
    call->set_session_id(command.session_id);
    call->set_call_party(to_underlying(request.call_party));
  }
  propose_sign_in(now, requester, command, request.device_key, std::nullopt, supernodes, call);
}

void SignInService::propose_sign_in(TimePoint now, const Requester& requester,
                                    SignInCommand command, const crypto::PublicKey& device_key,
                                    std::optional<std::uint64_t> new_device_id,
                                    std::span<const Address> proposed_supernodes,
                                    const std::optional<proto::Command>& other_command) {
  AddressSample supernodes = context_.sample_supernodes(proposed_supernodes);
  command.hint = encode_hint(supernodes);
  wire::Writer commands;
  if (other_command && new_device_id) {
    write_command(commands, *other_command);
  }
  write_command(commands, command);
  if (other_command && !new_device_id) {
    write_command(commands, *other_command);
  }
  context_.proposer.add_request(now, commands.get_view(), context_.front_end_index,
                                PendingSignIn{.requester = requester,
                                              .session = {command.user, command.session_id},
                                              .owner_id = command.owner_id,
                                              .device_key = device_key,
                                              .new_device_id = new_device_id,
                                              .clock_era = command.command_date.era,
                                              .supernodes = std::move(supernodes)});
}

bool SignInService::accepts_version(std::uint64_t application_version) const {
  return context_.state.get_settings().accepts_version(ApplicationVersion{application_version});
}

// The client keeps retrying, because the operator may lower the minimum again.
Failure SignInService::make_version_refusal() const {
  return {ErrorCode::upgrade_required, context_.sampling_random.draw_duration(1min, 5min)};
}

// A device whose login has ended must hear that at any version, and erase its user's records.
void SignInService::refuse_outdated_resume(TimePoint now, const Requester& requester,
                                           const SignInCommand& resume) {
  context_.propose_read(now, PendingAnswer([this, requester, user = resume.user,
                                            owner_id = resume.owner_id](TimePoint /*now*/) {
                          const auto lock = context_.state.lock_for_reading();
                          const SessionRow* stored = context_.state.get_sessions().find_row(user);
                          const SessionRow row = stored != nullptr ? *stored : SessionRow{};
                          context_.sender.send_failure(
                              requester, row.owner_id == owner_id
                                             ? make_version_refusal()
                                             : context_.state.get_ownership_error(row));
                        }));
}

bool SignInService::handle_password_request(TimePoint now, const Requester& requester,
                                            const ExchangeId& exchange, std::uint64_t device_id,
                                            ByteView plaintext) {
  const auto request = wire::parse_message<proto::PasswordRequest>(plaintext);
  if (request && request->has_check_deletion()) {
    propose_deletion_check(now, context_, requester, request->check_deletion());
    return true;
  }
  if (request && request->has_revoke_device()) {
    return propose_device_revocation(now, context_, requester, exchange.ephemeral_key,
                                     request->revoke_device());
  }
  if (!request || crypto::normalize_user_name(request->user_name()) != request->user_name()) {
    return false;
  }
  const UserId user = crypto::derive_user_id(request->user_name());
  if (!request->has_renew() && !accepts_version(request->application_version())) {
    context_.sender.send_failure(requester, make_version_refusal());
    return true;
  }
  if (request->has_use_token()) {
    return token_service_.handle_request(now, requester, device_id, *request);
  }
  if (request->has_sign_in()) {
    return handle_password_sign_in(now, requester, {user, device_id}, request->sign_in());
  }
  if (request->has_renew()) {
    return propose_renewal(now, context_, requester, user, exchange.ephemeral_key,
                           request->renew());
  }
  PendingAccountRequest pending{requester,
                                device_id,
                                request->user_name(),
                                request->has_create_account(),
                                request->get_challenge(),
                                now};
  if (request->has_get_challenge()) {
    context_.propose_read(now, std::move(pending));
    return true;
  }
  const auto proof = wire::parse_fixed_field<PasswordProof>(request->create_account());
  if (!proof) {
    return false;
  }
  const PasswordVerifier verifier = derive_password_verifier(context_.suite, *proof);
  proto::Command command;
  command.set_user(to_underlying(user));
  command.mutable_create_account()->set_user_name(request->user_name());
  command.mutable_create_account()->set_verifier(verifier.data(), verifier.size());
  command.mutable_create_account()->set_creation_id(device_id);
  command.mutable_create_account()->set_ends_session(true);
  command.mutable_create_account()->set_unix_time(context_.host.read_unix_time());
  command.mutable_create_account()->set_password_salt(request->password_salt());
  if (request->has_creation_age_seconds()) {
    command.mutable_create_account()->set_age_seconds(request->creation_age_seconds());
    pending.has_creation_age = true;
  }
  ++context_.statistics.write_count;
  context_.propose_command(now, command, std::move(pending));
  return true;
}

bool SignInService::has_verifier(const CredentialId& device, const PasswordVerifier& verifier,
                                 const std::optional<proto::Command>& migration) const {
  const auto lock = context_.state.lock_for_reading();
  const auto account = context_.state.get_accounts().find_account(device.user);
  // An earlier copy of the request may have migrated it.
  return account &&
         (crypto::are_secrets_equal(
              select_verifier(*account, device.id, context_.host.read_unix_time()), verifier) ||
          (migration &&
           crypto::are_secrets_equal(account->password_verifier,
                                     as_byte_view(migration->migrate_verifier().new_verifier()))));
}

// The challenge commits to the verifier that a linearizable read found, so any replica refuses a
// wrong password without reading the store, however far behind it is.
bool SignInService::handle_password_sign_in(TimePoint now, const Requester& requester,
                                            const CredentialId& device,
                                            const proto::PasswordSignIn& request) {
  const auto proof = wire::parse_fixed_field<PasswordProof>(request.proof());
  const auto keys = wire::parse_fixed_field<SessionPublicKeys>(request.public_keys());
  const auto device_key = wire::parse_fixed_field<crypto::PublicKey>(request.device_key());
  if (!proof || !keys || !device_key) {
    return false;
  }
  const std::uint32_t epoch_floor = context_.state.get_epoch_floor();
  if (request.challenge().epoch_floor() != epoch_floor) {
    // The account may be among what was lost.
    context_.sender.send_failure(requester, {ErrorCode::challenge_expired});
    return true;
  }
  const std::uint32_t ip = requester.source.address.ip;
  const PasswordVerifier verifier = derive_password_verifier(context_.suite, *proof);
  if (const auto retry_after = guess_limiter_.find_retry_after(now, device.user, ip);
      retry_after && !is_token_login(context_, device, verifier)) {
    context_.sender.send_failure(requester, {ErrorCode::rate_limited, *retry_after});
    return true;
  }
  const std::uint32_t generation = request.challenge().generation();
  const LogDate date{static_cast<ClockEra>(request.challenge().clock_era()),
                     Duration(request.challenge().command_time_ns())};
  const auto matches_tag = [&](bool flag) {
    return crypto::are_secrets_equal(
        context_.authority.derive_challenge_tag(*requester.generation, device, epoch_floor,
                                                generation, date, verifier, flag),
        as_byte_view(request.challenge().tag()));
  };
  // Anyone can fetch a challenge, so only its tag holds the flag.
  const bool has_blocked_users = !matches_tag(false);
  if (has_blocked_users && !matches_tag(true)) {
    guess_limiter_.count_wrong_guess(now, device.user, ip);
    context_.sender.send_failure(requester, {ErrorCode::wrong_password});
    return true;
  }
  const auto migration = build_migration(context_.suite, device.user, verifier, request);
  // A leaked key file can forge the tag, and its device would outlast a rotation. Otherwise the
  // password has changed or this replica is behind.
  if (!has_verifier(device, verifier, migration)) {
    context_.sender.send_failure(requester, {ErrorCode::challenge_expired});
    return true;
  }
  report_erasure(now, context_, device.user, request);
  if (try_refuse_replacement(now, context_, requester, device.user)) {
    return true;
  }
  const std::uint64_t owner_id =
      context_.authority.derive_owner_id(device.id, request.resume_token());
  propose_sign_in(now, requester,
                  {.type = CommandType::password_sign_in,
                   .user = device.user,
                   .owner_id = owner_id,
                   .session_id = context_.authority.derive_session_id(owner_id, 0, *keys),
                   .condition = generation,
                   .command_date = date,
                   .date_error_ms = static_cast<std::uint16_t>(
                       std::min<std::int64_t>(request.date_error_ms(), date_error_max / 1ms)),
                   .has_blocked_users = has_blocked_users,
                   .certificate = {{.installation_id = request.installation_id()}}},
                  *device_key, device.id,
                  decode_hint(as_byte_view(request.challenge().supernodes())), migration);
  return true;
}

void SignInService::answer_account_request(TimePoint now, const PendingAccountRequest& pending) {
  if (pending.renewal) {
    answer_renewal(now, context_, pending.requester, *pending.renewal);
    return;
  }
  const auto lock = context_.state.lock_for_reading();
  const auto account = context_.state.get_accounts().find_account(pending.user_name);
  if (pending.is_creation) {
    if (account && account->creation_id == pending.device_id) {
      context_.sender.send_response(pending.requester, {});
    } else {
      ErrorCode code = ErrorCode::account_exists;
      if (!account && context_.state.get_settings().get_values().requires_sign_up_token()) {
        code = ErrorCode::token_required;
      } else if (!account && pending.has_creation_age &&
                 context_.state.get_accounts().was_deleted(
                     crypto::derive_user_id(pending.user_name))) {
        code = ErrorCode::superseded;
      }
      context_.sender.send_failure(pending.requester, {code});
    }
    return;
  }
  // A suspension voids the earlier challenges, so no sign-in commits during it.
  if (!account || account->attributes.is_suspended()) {
    context_.sender.send_failure(
        pending.requester, {account ? ErrorCode::account_suspended : ErrorCode::unknown_user});
    return;
  }
  answer_challenge_request(now, pending, *account);
}

void SignInService::answer_challenge_request(TimePoint now, const PendingAccountRequest& pending,
                                             const Account& account) {
  const auto exact_now = context_.state.get_clock().find_exact_date(now);
  if (!exact_now) {
    return;  // The client retransmits to the other replicas.
  }
  const CredentialId device{crypto::derive_user_id(pending.user_name), pending.device_id};
  const SessionRow* row = context_.state.get_sessions().find_row(device.user);
  const std::uint64_t owner_id =
      context_.authority.derive_owner_id(device.id, pending.challenge_request.resume_token());
  // This sign-in has committed, its grant was lost, and a key rotation has voided its challenge.
  const bool is_owner = row != nullptr && row->owner_id == owner_id;
  const std::uint64_t installation_id = pending.challenge_request.installation_id();
  std::optional<StoredLogin> stored;
  const auto login = context_.state.get_login_times().find_login(device.user);
  if (login && !is_owner && (installation_id == 0 || installation_id != login->installation_id)) {
    stored = {login->date, context_.state.get_clock().find_missed_time(login->date.era),
              login->date_error_ms * 1ms};
  }
  proto::ChallengeRequest request = pending.challenge_request;
  if (!stored) {
    request.set_command_age_ms(request.command_age_ms() % (yielding_age_offset / 1ms));
  }
  const Duration hold_time = now - pending.arrival_time;
  const LogDate arrival{exact_now->era, exact_now->time - hold_time};
  const Duration skew = std::min(hold_time, context_.proposer.get_clock_skew_max());
  auto date = date_command(arrival, skew, request, stored);
  // A suspension leaves no login to displace, so it refuses only a provably earlier command.
  if (stored && login->is_suspension && (date || date.error() != ErrorCode::superseded)) {
    date = date_command(arrival, skew, request, std::nullopt);
  }
  if (!date) {
    context_.sender.send_failure(pending.requester, {date.error()});
    return;
  }
  const std::uint32_t generation = row != nullptr ? row->generation : 0;
  const std::uint32_t epoch_floor = context_.state.get_epoch_floor();
  const ChallengeTag tag = context_.authority.derive_challenge_tag(
      *pending.requester.generation, device, epoch_floor, generation, date->latest,
      select_verifier(account, device.id, context_.host.read_unix_time()),
      !account.blocked.empty());
  const AdmissionToken token = context_.admission.issue_continuation_token(now, device.id);
  proto::Response response;
  response.mutable_challenge()->set_generation(generation);
  response.mutable_challenge()->set_epoch_floor(epoch_floor);
  response.mutable_challenge()->set_password_salt(account.password_salt);
  response.mutable_challenge()->set_tag(tag.data(), tag.size());
  response.mutable_challenge()->set_admission_token(&token, sizeof(token));
  response.set_login_tag(to_underlying(derive_login_tag(owner_id)));
  response.mutable_challenge()->set_hold_ms(hold_time / 1ms);
  response.mutable_challenge()->set_clock_era(date->latest.era);
  response.mutable_challenge()->set_command_time_ns(date->latest.time.count());
  // The request's age is rounded down.
  response.mutable_challenge()->set_clock_error_ms(
      std::min(date->clock_error, date_error_max) / 1ms + 2);
  if (date->error_max && *date->error_max < date_error_max) {
    response.mutable_challenge()->set_date_error_max_ms(*date->error_max / 1ms);
  }
  const LocationHint hint =
      encode_hint(context_.state.get_pool().sample_supernodes(context_.sampling_random));
  response.mutable_challenge()->set_supernodes(hint.data(), hint.size());
  context_.sender.send_response(pending.requester, response);
}

std::vector<SignInService::GrantedSignIn> SignInService::select_granted(
    TimePoint now, std::vector<PendingSignIn>& sign_ins) {
  std::vector<GrantedSignIn> granted;
  granted.reserve(sign_ins.size());
  const auto lock = context_.state.lock_for_reading();
  std::vector<UserId> users(sign_ins.size());
  std::ranges::transform(sign_ins, users.begin(),
                         [](const PendingSignIn& sign_in) { return sign_in.session.user; });
  context_.state.get_sessions().prefetch_rows(users);
  const auto date = context_.state.get_clock().find_exact_date(now);
  for (PendingSignIn& sign_in : sign_ins) {
    if (sign_in.new_device_id && !date) {
      continue;  // The era of the login's date may have ended. The client retransmits.
    }
    const SessionRow* row = context_.state.get_sessions().find_row(sign_in.session.user);
    if (const auto failure = find_ownership_failure(context_.state, sign_in, row, date)) {
      context_.sender.send_failure(sign_in.requester, *failure);
      continue;
    }
    sign_in.commit_time = sign_in.commit_time.value_or(now);
    const FenceStatus fence = context_.rosters.request_fence(now, row->user);
    if (!fence.is_finished && now + fence.remaining_time > *sign_in.commit_time + fence_hold_max) {
      refuse_until_fenced(context_, sign_in.requester, fence.remaining_time);
      continue;
    }
    const TimePoint permit_expiry = context_.state.get_permits().get_expiry(row->user);
    if (row->get_epoch() > make_epoch(1) && permit_expiry > now && !sign_in.has_awaited_permits) {
      ++context_.statistics.permit_wait_count;
      // A restored session gets permits before its grant, and they must not postpone it.
      sign_in.has_awaited_permits = !sign_in.new_device_id;
      deferred_sign_ins_.emplace(permit_expiry, std::move(sign_in));
      continue;
    }
    const auto claims =
        release_certificate(now, context_, *row, sign_in.owner_id, sign_in.device_key);
    if (!claims) {
      // With a finished fence, it is a late copy that a password change has overtaken.
      if (!fence.is_finished) {
        deferred_sign_ins_.emplace(now + fence_poll_interval, std::move(sign_in));
      }
      continue;
    }
    // If this replica alone knew of the takeover, its failure would leave a call of the replaced
    // session running. So a supernode has the news before the grant, or else a majority.
    if (sign_in.is_commit_confirmed || context_.state.get_pool().get_supernode_count() == 0 ||
        !context_.notifier.has_unacknowledged_lookup(
            {row->user, row->get_epoch(), row->get_login_tag()})) {
      granted.push_back({*row, &sign_in, *claims});
    } else if (now < *sign_in.commit_time + notice_wait_max) {
      deferred_sign_ins_.emplace(now + notice_poll_interval, std::move(sign_in));
    } else {
      sign_in.is_commit_confirmed = true;
      context_.propose_read(now, std::move(sign_in));
    }
  }
  return granted;
}

void SignInService::answer_sign_ins(TimePoint now, std::vector<PendingSignIn> sign_ins) {
  std::vector<GrantedSignIn> granted = select_granted(now, sign_ins);
  for (auto first = granted.begin(); first != granted.end();) {
    const auto last = std::partition(
        first, granted.end(),
        [generation = first->sign_in->requester.generation](const GrantedSignIn& other) {
          return other.sign_in->requester.generation == generation;
        });
    send_grants({std::exchange(first, last), last});
  }
}

void SignInService::send_grants(std::span<const GrantedSignIn> granted) {
  const KeyGeneration& generation = *granted.front().sign_in->requester.generation;
  std::vector<crypto::CertificateClaims> claims;
  claims.reserve(granted.size());
  std::ranges::transform(granted, std::back_inserter(claims), &GrantedSignIn::claims);
  const std::uint32_t version_offset = context_.state.get_version_offsets().latest;
  const std::uint32_t supernode_count = context_.count_supernodes();
  const auto certificates = crypto::issue_certificates(context_.suite, generation.ticket_keys,
                                                       context_.secure_random, claims);
  for (std::size_t index = 0; index < granted.size(); ++index) {
    const PendingSignIn* sign_in = granted[index].sign_in;
    const SessionRow& row = granted[index].row;
    SignInGrant grant{.certificate = certificates[index],
                      .epoch = row.get_epoch(),
                      .login_tag = row.get_login_tag(),
                      .session = {row.session_id, context_.authority.derive_session_secret(
                                                      generation, sign_in->session)},
                      .list_version = version_offset + row.list_version,
                      .epoch_floor = version_offset,
                      .supernode_count = supernode_count,
                      .supernodes = decode_hint(row.hint),
                      .key_id = generation.id,
                      .chosen_presence = static_cast<Presence>(row.chosen_presence),
                      .has_unread_inbox = row.has_unread_inbox != 0,
                      .has_blocked_users = row.has_blocked_users != 0};
    extend_sample(grant.supernodes, sign_in->supernodes);
    if (const auto id = sign_in->new_device_id) {
      grant.device = {*id, context_.authority.derive_device_secret(generation, {row.user, *id})};
      if (sign_in->requester.answer_size_max >= envelope_size_max) {
        grant.first_list_page = encode_granted_page(context_, row.user);
      }
    }
    // A resume reads no account, unless a device that missed the choice would reveal its user.
    if (grant.device || grant.chosen_presence == Presence::invisible) {
      describe_chosen_presence(context_.state, row, grant);
    }
    ++(grant.device ? context_.statistics.password_sign_in_count
                    : context_.statistics.resume_count);
    context_.sender.send_grant(sign_in->requester, grant);
  }
  // In a loop of their own, these cache misses overlap.
  for (const GrantedSignIn& grant : granted) {
    // A supernode that tunnels the request could otherwise guess without the account's limit.
    if (const Requester& requester = grant.sign_in->requester; !requester.tunnel_route) {
      guess_limiter_.add_sign_in(grant.row.user, requester.source.address.ip);
    }
  }
}

void SignInService::handle_timeout(TimePoint now) {
  revoker_.handle_timeout(now);
  std::vector<PendingSignIn> sign_ins;
  while (poll_timeout() <= now) {
    auto node = deferred_sign_ins_.extract(deferred_sign_ins_.begin());
    const auto lock = context_.state.lock_for_reading();
    // A later permit is of a later session, or of this one, which then has its grant already.
    // Dropping the request bounds its age; a client that still waits retransmits.
    if (node.mapped().has_awaited_permits ||
        context_.state.get_permits().get_expiry(node.mapped().session.user) <= now) {
      sign_ins.push_back(std::move(node.mapped()));
    }
  }
  answer_sign_ins(now, std::move(sign_ins));
}

}  // namespace cedarline::directory
