#include "directory/core/replicated_state.hpp"

#include <ranges>

#include "crypto/user_name.hpp"
#include "directory/core/restored_session.hpp"
#include "directory/core/store_format.hpp"
#include "protocol/directory/inbox.hpp"

namespace cedarline::directory {
namespace {

/// A longer gap between entries is an outage.
constexpr Duration entry_gap_max = heartbeat_interval * 3 / 2;
constexpr Duration replica_timeout = 4s;
constexpr Duration maintenance_interval = 1s;
/// A hint update is ignored if it repeats one of this many before it.
constexpr std::uint8_t hint_replay_window = 64;
/// What revoke_login takes.
constexpr std::uint64_t revocation_epoch_count = 2;

/// The front end has checked the size.
template <typename Value>
Value read_field(const std::string& field) {
  return wire::Reader(as_byte_view(field)).read<Value>();
}

bool is_condition_met(const SessionRow& row, const SignInCommand& command) {
  // The last value is left for a sign-out.
  if (row.epoch >= UINT32_MAX - 1) {
    return false;
  }
  return command.type == CommandType::resume
             ? row.owner_id == command.owner_id && command.condition > row.resume_counter
             : row.generation == command.condition;
}

bool starts_login(const SessionRow& row, const SignInCommand& command) {
  return command.type != CommandType::resume || !command.certificate ||
         command.certificate->login_epoch != row.epoch;
}

bool try_replace_verifier(Account& account, const proto::VerifierChange& change) {
  if (!crypto::are_secrets_equal(as_byte_view(change.old_verifier()), account.password_verifier)) {
    return false;
  }
  account.password_verifier = read_field<PasswordVerifier>(change.new_verifier());
  account.password_salt = change.password_salt();
  return true;
}

/// Returns the users of the sign-ins, and both ends of each call.
std::vector<UserId> list_prefetched_users(const ParsedEntry& entry) {
  std::vector<UserId> users;
  for (const LogCommand& command : entry.commands | std::views::join) {
    if (const auto* sign_in = std::get_if<SignInCommand>(&command)) {
      users.push_back(sign_in->user);
    } else if (const auto& message = std::get<proto::Command>(command); message.call_party() != 0) {
      users.insert(users.end(), {UserId{message.user()}, UserId{message.call_party()}});
    }
  }
  return users;
}

std::uint64_t get_installation_id(const SignInCommand& command) {
  return command.certificate ? command.certificate->installation_id : 0;
}

std::optional<LogDate> find_exact_date(const BatchHeader& header, ClockEra era) {
  return header.clock_status == ClockStatus::exact && header.clock_era == era && era != 0
             ? std::optional(LogDate{era, Duration(header.log_time_ns)})
             : std::nullopt;
}

void record_previous_counter(SessionRow& row, LogRules rules) {
  row.previous_counter = rules >= LogRules::version_0_4
                             ? std::min<std::uint32_t>(row.resume_counter, previous_counter_max)
                             : row.resume_counter & previous_counter_max;
}

void end_session(SessionRow& row) {
  row.owner_id = 0;
  row.session_id = 0;
  row.hint = {};
}

}  // namespace

ReplicatedState::ReplicatedState(TimePoint now, KeyValueStore& store, std::uint32_t replica_index,
                                 std::uint32_t replica_count, std::size_t contact_table_size_max,
                                 const ProcessIdentity& identity)
    : store_(store),
      revision_(store.get_revision()),
      accounts_(store, contact_table_size_max),
      sessions_(store),
      permits_(now),
      pool_(&store),
      login_times_(store),
      takeovers_(store, sessions_),
      epoch_floor_(load_epoch_floor(store)),
      version_offsets_(load_version_offsets(store)),
      rosters_(store, epoch_floor_),
      lease_timers_(now, store, rosters_),
      suspension_(load_suspension(store, epoch_floor_)),
      replica_index_(replica_index),
      clock_(now, store, identity),
      replica_entry_times_(replica_count),
      live_replica_count_(replica_count) {
  if (const auto value = store_.get_value(encode_store_key(KeyPrefix::pool_snapshot, 0))) {
    const auto snapshot = wire::parse_message<proto::PoolSnapshot>(
        open_versioned_value(*value, "the pool snapshot").read_remaining());
    check_stored_value(snapshot.has_value(), "the pool snapshot");
    pool_.restore_snapshot(*snapshot);
    // The snapshot may precede a ban.
    pool_.remove_banned_members(std::bind_front(&NetworkSettings::is_banned, &get_settings()));
    clock_.restore_snapshot(now, *snapshot, snapshot->replica_index() == replica_index);
  }
}

std::vector<BatchHeader> ReplicatedState::apply_entry(TimePoint now, Revision revision,
                                                      ByteView entry) {
  ParsedEntry parsed = parse_entry(entry);
  ignored_command_count_ += parsed.malformed_count;
  // This is the only thread that writes, so it may read without the lock.
  sessions_.prefetch_rows(list_prefetched_users(parsed));
  const auto lock = lock_for_writing();
  // Requests are answered by entry, so an entry's commands all apply or none does.
  const bool was_suspended = suspension_.is_suspended;
  for (std::size_t index = 0; index < parsed.headers.size(); ++index) {
    rules_ = parsed.rules[index];
    advance_clocks(now, parsed.headers[index]);
    batch_date_ = find_exact_date(parsed.headers[index], clock_.get_era());
    for (const LogCommand& command : parsed.commands[index]) {
      if (const auto* message = std::get_if<proto::Command>(&command);
          message != nullptr && message->has_suspend_service()) {
        apply_suspension_change(message->suspend_service(), epoch_floor_, suspension_, store_);
      } else if (was_suspended) {
        continue;
      } else if (const auto* sign_in = std::get_if<SignInCommand>(&command)) {
        apply_sign_in(*sign_in, parsed.headers[index].replica_index);
      } else if (message->has_login_revocation()) {
        apply_revoking_command(now, *message);
      } else {
        apply_command(now, std::get<proto::Command>(command));
      }
    }
  }
  sessions_.persist_changes();
  takeovers_.persist_changes();
  roster_events_ = rosters_.take_events();
  lease_timers_.update_timers(now, roster_events_.has_roster_change);
  revision_ = revision;
  std::erase_if(parsed.headers, [](const BatchHeader& header) {
    return header.clock_status == ClockStatus::earlier_era;
  });
  return std::move(parsed.headers);
}

void ReplicatedState::advance_clocks(TimePoint now, const BatchHeader& header) {
  const Duration elapsed = std::min(clock_.apply_header(now, header), entry_gap_max);
  service_time_ += elapsed;
  pool_.advance_time(elapsed);
  if (header.replica_index >= replica_entry_times_.size()) {
    // The replica was added after this one started.
    replica_entry_times_.resize(header.replica_index + 1, service_time_ - replica_timeout);
  }
  replica_entry_times_[header.replica_index] = service_time_;
  const auto live_count = std::ranges::count_if(
      replica_entry_times_, [&](Duration time) { return service_time_ - time < replica_timeout; });
  live_replica_count_ = std::max(static_cast<std::uint32_t>(live_count), 1U);

  if (service_time_ >= takeover_period_end_) {
    takeover_period_end_ = service_time_ + TakeoverTable::period;
    takeovers_.start_period();
  }
  if (service_time_ >= next_maintenance_time_ || clock_.is_snapshot_outdated()) {
    next_maintenance_time_ = service_time_ + maintenance_interval;
    permits_.erase_expired(now);
    collect_expiries();
    pool_.expire_reports(sessions_.size());
    proto::PoolSnapshot snapshot = pool_.create_snapshot();
    snapshot.set_replica_index(replica_index_);
    clock_.fill_snapshot(snapshot);
    Bytes value{format_version};
    append_elements(value, wire::serialize_message(snapshot));
    store_.put_value(encode_store_key(KeyPrefix::pool_snapshot, 0), value);
  }
}

std::uint32_t ReplicatedState::get_replica_rank(std::uint64_t salt) const {
  std::uint32_t live_count = 0;
  std::optional<std::uint32_t> own_index;
  for (std::size_t index = 0; index < replica_entry_times_.size(); ++index) {
    if (service_time_ - replica_entry_times_[index] < replica_timeout) {
      own_index = index == replica_index_ ? live_count : own_index;
      ++live_count;
    }
  }
  return own_index ? static_cast<std::uint32_t>((*own_index + salt % live_count) % live_count)
                   : std::max(live_count, 1U);
}

void ReplicatedState::apply_roster_command(const proto::RosterCommand& command) {
  if (command.history_number() == rosters_.get_history_number()) {
    for (const auto& choice : command.store_choices().choices()) {
      apply_witnessed_choice(UserId{choice.user()},
                             InvisibilityVersion{choice.invisibility_version()});
    }
  }
  if (!rosters_.apply_command(command) || !command.has_end_fence()) {
    return;
  }
  const SessionRow* row = sessions_.find_row(UserId{command.end_fence().user()});
  for (const std::uint64_t party : command.end_fence().parties()) {
    if (const SessionRow* other = sessions_.find_row(UserId{party});
        row != nullptr && other != nullptr && other != row &&
        replacements_.has_served_session(*other)) {
      takeovers_.record_witnessed_party(*row, *other);
    }
  }
}

void ReplicatedState::apply_sign_in(const SignInCommand& command, std::uint8_t proposer_index) {
  const bool is_resume = command.type == CommandType::resume;
  // A date of an earlier era could not be compared with those of later commands.
  if (!is_resume && command.command_date.era != clock_.get_era()) {
    return;
  }
  const SessionRow* stored = sessions_.find_row(command.user);
  // An account cannot change before it has a row, so the command's flag is current.
  SessionRow row =
      stored != nullptr
          ? *stored
          : SessionRow{.user = command.user,
                       .list_version = initial_list_version,
                       .has_unread_inbox = inboxes_.has_unread_entries(command.user) ? 1U : 0U,
                       .has_blocked_users = command.has_blocked_users ? 1U : 0U};
  if (row.session_id == command.session_id) {
    apply_repeated_sign_in(row, command);
    return;
  }
  if (!is_condition_met(row, command) ||
      (rules_ >= LogRules::version_0_4 && starts_login(row, command) &&
       has_exhausted_epochs(row))) {
    return;
  }
  advance_epoch(row, command);
  if (!is_resume) {
    // The floor voids the challenges of a lost history. Release 0.1 did not apply it.
    row.generation = std::max(row.generation, clock_.get_era() == 0 ? 0 : epoch_floor_) + 1;
    row.owner_id = command.owner_id;
    login_times_.record_login(row.user, command.command_date, get_installation_id(command),
                              command.date_error_ms);
  } else if (row.starts_login != 0) {
    // The login may be one of version 0.2, which stored none.
    const LoginTimes::Login login = login_times_.find_login(row.user).value_or(LoginTimes::Login());
    login_times_.record_login(row.user, login.date, get_installation_id(command),
                              login.date_error_ms);
  }
  row.session_id = command.session_id;
  if (is_resume && row.starts_login == 0) {
    rosters_.add_resume({row.user, row.get_epoch()});
  }
  row.hint = command.hint;
  row.hint_sequence = 0;
  row.previous_write_sequence = static_cast<std::uint8_t>(std::exchange(row.write_sequence, 0));
  if (stored != nullptr && stored->may_have_process() &&
      (stored->hint != LocationHint{} || pool_.get_supernode_count() > 0)) {
    takeovers_.record_takeover(sessions_, replacements_, *stored, row,
                               is_resume ? std::optional(proposer_index) : std::nullopt,
                               command.certificate.has_value());
  } else if (stored != nullptr && !is_resume && pool_.get_supernode_count() > 0) {
    takeovers_.record_login_after_sign_out(row);
  }
  sessions_.put_row(row);
}

bool ReplicatedState::has_exhausted_epochs(const SessionRow& row) const {
  return row.epoch + revocation_epoch_count >= get_login_epoch_max(epoch_floor_);
}

void ReplicatedState::raise_login_epoch(SessionRow& row, std::uint64_t installation_id) {
  const bool is_first_login = row.epoch == 0;
  replacements_.erase_user(row.user);
  row.epoch = std::max(row.epoch, epoch_floor_) + 1;
  rosters_.start_fence({row.user, row.epoch, get_installation_tag(installation_id)},
                       is_first_login);
}

void ReplicatedState::revoke_session(SessionRow& row) {
  raise_login_epoch(row);
  end_session(row);
}

void ReplicatedState::collect_expiries() {
  // A suspended service applies no extension.
  if (suspension_.is_suspended) {
    replacements_.extend_all_deadlines(service_time_);
  }
  for (const UserId user : replacements_.take_overdue_users(service_time_)) {
    proto::Command& command = expiries_.emplace_back();
    command.set_user(to_underlying(user));
    command.set_expire_certificate(sessions_.find_row(user)->epoch);
  }
}

// As after a sign-out, nobody sees a newer session. So the call of a device that has only lost its
// path to the directory goes on.
void ReplicatedState::expire_certificate(UserId user, const proto::Command& command) {
  if (!replacements_.has_user(user)) {
    return;
  }
  SessionRow row = *sessions_.find_row(user);
  // A replica names the login epoch, and the device its owner id, which each change replaces.
  if (row.session_id == 0 ||
      (command.owner_id() != 0 ? row.owner_id != command.owner_id()
                               : row.epoch != command.expire_certificate())) {
    return;
  }
  raise_login_epoch(row, login_times_.find_installation_id(user));
  replacements_.record_expiry(user, std::exchange(row.session_id, 0));
  sessions_.put_row(row);
}

// The floor names the installation whose certificate it revokes, so that the witnesses do not
// report the resume of a copy to its original as another device's login.
void ReplicatedState::replace_certificate(SessionRow& row) {
  const std::uint64_t installation_id = login_times_.find_installation_id(row.user);
  if (row.session_id != 0 || !replacements_.has_user(row.user) || row.epoch <= epoch_floor_) {
    raise_login_epoch(row, installation_id);
    return;
  }
  // The login epoch of the expiry has no certificate yet. The fence finds the parties of a copy.
  replacements_.erase_user(row.user);
  rosters_.start_fence({row.user, row.epoch, get_installation_tag(installation_id)},
                       /*is_first_login=*/false);
}

void ReplicatedState::advance_epoch(SessionRow& row, const SignInCommand& command) {
  const bool is_resume = command.type == CommandType::resume;
  if (command.certificate) {
    record_previous_counter(row, rules_);
    row.starts_login = starts_login(row, command) ? 1 : 0;
    if (row.starts_login != 0 && is_resume && rules_ >= LogRules::version_0_4 &&
        login_times_.find_installation_id(row.user) == 0) {
      // A session of version 0.2 gets its first certificate, so there is none to fence.
      row.epoch = std::max(row.epoch, epoch_floor_) + 1;
      rosters_.add_detail(
          {row.user, row.epoch, get_installation_tag(get_installation_id(command))});
    } else if (row.starts_login != 0 && is_resume && rules_ >= LogRules::version_0_4) {
      replace_certificate(row);
    } else if (row.starts_login != 0) {
      raise_login_epoch(row, get_installation_id(command));
    }
  } else {
    // An entry of version 0.2 must write what that version wrote, so it starts no fence.
    row.epoch = std::max(row.epoch, epoch_floor_) + 1;
  }
  row.resume_counter = is_resume ? command.condition : 0;
}

void ReplicatedState::apply_repeated_sign_in(SessionRow& row, const SignInCommand& command) {
  // A user who repeats the command gets the same session, but has given a newer command.
  if (command.type == CommandType::password_sign_in) {
    const LoginTimes::Login stored =
        login_times_.find_login(row.user).value_or(LoginTimes::Login{{0, Duration::min()}});
    const bool is_later = command.command_date > stored.date;
    if (command.condition == row.generation || is_later) {
      login_times_.record_login(row.user, is_later ? command.command_date : stored.date,
                                get_installation_id(command),
                                is_later ? command.date_error_ms : stored.date_error_ms);
      ++row.generation;
      sessions_.put_row(row);
    }
  }
  // A duplicate keeps the hint, which the client may already have been given.
  if (row.hint == LocationHint{}) {
    row.hint = command.hint;
    sessions_.put_row(row);
  }
}

void ReplicatedState::apply_revoking_command(TimePoint now, const proto::Command& command) {
  const UserId user{command.user()};
  const auto get_row_epoch = [&] {
    const SessionRow* row = sessions_.find_row(user);
    return row != nullptr ? row->epoch : 0;
  };
  const std::uint32_t previous_epoch = get_row_epoch();
  apply_command(now, command);
  if (get_row_epoch() == previous_epoch) {
    return;
  }
  auto login = login_times_.find_login(user);
  const proto::LoginRevocation& revocation = command.login_revocation();
  if (const LogDate date{clock_.get_era(), Duration(revocation.time_ns())};
      revocation.clock_era() != 0 && revocation.clock_era() == date.era &&
      (!login || login->date < date)) {
    login = {.date = date, .is_suspension = revocation.is_suspension()};
  }
  if (login && login->is_suspension) {
    login_times_.record_suspension(user, login->date);
  } else if (login) {
    login_times_.record_login(user, login->date, /*installation_id=*/0, login->date_error_ms);
  }
}

void ReplicatedState::apply_command(TimePoint now, const proto::Command& command) {
  const UserId user{command.user()};
  if (command.has_change_rosters()) {
    apply_roster_command(command.change_rosters());
    return;
  }
  if (command.has_create_account()) {
    apply_account_creation(user, command.create_account());
    return;
  }
  if (command.has_administer()) {
    administration_.apply_command(command.administer());
    return;
  }
  if (command.has_use_token()) {
    const proto::TokenUse& use = command.use_token();
    if ((!use.has_identity() ||
         use.identity_key_serial() == get_settings().get_values().identity_key_serial()) &&
        lifecycle_.apply_token_use(user, use)) {
      end_lost_session(user);
    }
    return;
  }
  if (command.has_migrate_verifier()) {
    apply_verifier_migration(user, command.migrate_verifier());
    return;
  }
  if (command.has_expire_certificate()) {
    expire_certificate(user, command);
    return;
  }
  if (command.has_bind_device_key()) {
    apply_owner_change(user, command.bind_device_key());
    return;
  }
  apply_session_command(now, user, command);
}

void ReplicatedState::apply_session_command(TimePoint now, UserId user,
                                            const proto::Command& command) {
  const SessionRow* stored = sessions_.find_row(user);
  if (stored == nullptr ||
      (!is_current_session(*stored, command.session_id()) &&
       !is_restored_session_served(*this, *stored, command.owner_id(), Epoch{command.epoch()}))) {
    return;
  }
  SessionRow row = *stored;
  switch (command.operation_case()) {
    case proto::Command::kRecordPermit:
      permits_.record_permit(now, user);
      // A callee asks about a blocked caller during its call, too.
      if (row.has_blocked_users != 0 &&
          accounts_.refuses_calls(user, UserId{command.call_party()})) {
        break;
      }
      [[fallthrough]];
    case proto::Command::kRecordCall:
      // A user without a row would let one client fill the table with invented parties.
      if (const UserId party{command.call_party()}; sessions_.find_row(party) != nullptr) {
        takeovers_.record_call(user, party);
      }
      break;
    case proto::Command::kReportRole:
      if (const Address address = wire::to_address(command.report_role().address());
          get_settings().is_banned(user, address)) {
        pool_.remove_banned_member(user, address);
      } else {
        pool_.add_report(user, command.report_role());
      }
      break;
    case proto::Command::kDeleteAccount:
      if (command.sequence() > row.write_sequence) {
        row.write_sequence = command.sequence();
        sessions_.put_row(row);
        lifecycle_.apply_deletion(user, row.session_id != 0 ? row.session_id : command.session_id(),
                                  command.delete_account());
      }
      return;
    case proto::Command::kReportMissedCalls:
      inboxes_.apply_reports(user, command.report_missed_calls(), command.unix_time(), batch_date_,
                             rules_);
      return;
    case proto::Command::kMarkInboxRead:
      inboxes_.mark_as_read(user, command.mark_inbox_read());
      return;
    case proto::Command::kPurgeContacts:
      if (auto account = accounts_.find_account(user)) {
        accounts_.remove_void_contacts(*account);
        row.list_version = account->list_version;
        accounts_.put_account(user, *account);
      }
      break;
    case proto::Command::kExtendCertificate:
      replacements_.extend_deadline(service_time_, user);
      return;
    case proto::Command::kStorePresence:
      apply_chosen_presence(row, command);
      break;
    case proto::Command::kSignOut:
      apply_chosen_presence(row, command);
      replacements_.erase_user(user);
      command.epoch() != 0 ? revoke_session(row) : end_session(row);
      break;
    case proto::Command::kUpdateHint:
      apply_hint_update(row, command);
      break;
    case proto::Command::kReplacePresenceSalt:
      if (command.sequence() > row.write_sequence) {
        apply_write(row, command);
        apply_presence_salt(row, command.replace_presence_salt());
      }
      break;
    case proto::Command::kSetPresenceSalt:
      apply_presence_salt(row, command.set_presence_salt());
      break;
    case proto::Command::kRaiseVersionOffset:
      if (auto account = accounts_.find_account(user); account && raise_account_offset(*account)) {
        accounts_.put_account(user, *account);
      }
      break;
    default:
      apply_write(row, command);
  }
  if (row != *stored) {
    sessions_.put_row(row);
  }
}

void ReplicatedState::apply_hint_update(SessionRow& row, const proto::Command& command) {
  // A restored session numbers its updates only from its grant on.
  if (const bool is_numbered = command.owner_id() == 0;
      !is_numbered ||
      static_cast<std::uint8_t>(row.hint_sequence - command.sequence()) >= hint_replay_window) {
    row.hint_sequence =
        is_numbered ? static_cast<std::uint8_t>(command.sequence()) : row.hint_sequence;
    if (command.detached_source() != 0) {
      pool_.add_complaints(row.user, wire::to_address(command.detached_source()),
                           decode_hint(row.hint));
    }
    row.hint = read_field<LocationHint>(command.update_hint());
  }
}

void ReplicatedState::apply_account_creation(UserId user, const proto::AccountCreation& creation) {
  if (!get_settings().get_values().requires_sign_up_token() &&
      lifecycle_.try_create_account(user, creation) && creation.ends_session()) {
    end_lost_session(user);
  }
}

void ReplicatedState::end_lost_session(UserId user) {
  if (const SessionRow* stored = sessions_.find_row(user)) {
    SessionRow row = *stored;
    end_session(row);
    replacements_.erase_user(user);
    row.chosen_presence = 0;
    // Voids the challenges of the lost account.
    ++row.generation;
    sessions_.put_row(row);
  }
}

std::uint32_t ReplicatedState::revoke_login(UserId user, const Account& account) {
  const SessionRow* stored = sessions_.find_row(user);
  const SessionRow replaced = stored != nullptr ? *stored : SessionRow{.user = user};
  SessionRow row = replaced;
  replacements_.erase_user(user);
  // No login can follow the one that has ended, so further revocations need no epoch.
  const bool needs_epochs =
      rules_ < LogRules::version_0_4 || row.session_id != 0 || !has_exhausted_epochs(row);
  // The first rise stands for a login, so that every party takes the session for a replaced one.
  if (needs_epochs && row.epoch < UINT32_MAX - 1) {
    raise_login_epoch(row);
  }
  if (needs_epochs && row.epoch < UINT32_MAX) {
    revoke_session(row);
  }
  row.generation = std::max(row.generation, epoch_floor_) + 1;
  record_previous_counter(row, rules_);
  row.starts_login = 1;
  row.resume_counter = 0;
  row.previous_write_sequence = static_cast<std::uint8_t>(std::exchange(row.write_sequence, 0));
  row.list_version = account.list_version;
  row.chosen_presence = account.attributes.chosen_presence();
  row.has_blocked_users = account.blocked.empty() ? 0 : 1;
  if (account.attributes.is_deleted()) {
    login_times_.erase_date(user);
    inboxes_.erase_inbox(user);
  }
  row.has_unread_inbox = inboxes_.has_unread_entries(user) ? 1 : 0;
  if (replaced.may_have_process()) {
    takeovers_.record_takeover(sessions_, replacements_, replaced, row, std::nullopt,
                               /*has_certificate=*/true);
  } else if (stored != nullptr && pool_.get_supernode_count() > 0) {
    takeovers_.record_login_after_sign_out(row);
  }
  sessions_.put_row(row);
  return row.epoch;
}

void ReplicatedState::apply_verifier_migration(UserId user, const proto::VerifierChange& change) {
  if (auto account = accounts_.find_account(user);
      account && try_replace_verifier(*account, change)) {
    accounts_.put_account(user, *account);
  }
}

void ReplicatedState::apply_owner_change(UserId user, const proto::OwnerChange& change) {
  const SessionRow* stored = sessions_.find_row(user);
  if (stored != nullptr && change.new_owner_ids().contains(stored->owner_id)) {
    SessionRow row = *stored;
    row.owner_id = change.new_owner_ids().at(row.owner_id);
    sessions_.put_row(row);
  }
}

void ReplicatedState::apply_chosen_presence(SessionRow& row, const proto::Command& command,
                                            bool is_witnessed) {
  auto account = command.chosen_presence() != 0 ? accounts_.find_account(row.user) : std::nullopt;
  if (!account) {
    return;
  }
  proto::AccountAttributes& attributes = account->attributes;
  const std::uint32_t process_counter = get_process_counter(Epoch{command.epoch()});
  // The expiry of a certificate has raised `row.epoch` past the login that makes the choice.
  const std::uint32_t login_epoch =
      replacements_.has_user(row.user) ? get_login_epoch(row.get_epoch()) : row.epoch;
  if (!is_witnessed && attributes.presence_epoch() == login_epoch &&
      attributes.presence_process_counter() == process_counter &&
      attributes.presence_sequence() >= command.sequence()) {
    return;
  }
  if (rules_ < LogRules::version_0_4 ||
      command.chosen_presence() != to_underlying(Presence::invisible) ||
      attributes.chosen_presence() != command.chosen_presence()) {
    attributes.clear_first_invisible_epoch();
  } else if (attributes.first_invisible_epoch() == 0) {
    attributes.set_first_invisible_epoch(to_underlying(
        make_epoch(attributes.presence_epoch(), attributes.presence_process_counter())));
  }
  attributes.set_chosen_presence(command.chosen_presence());
  attributes.set_presence_epoch(login_epoch);
  attributes.set_presence_process_counter(process_counter);
  attributes.set_presence_sequence(command.sequence());
  const InvisibilityVersion version{command.invisibility_version()};
  const bool has_version = command.chosen_presence() == to_underlying(Presence::invisible) &&
                           is_change_of_login(version, row.epoch);
  if (has_version && to_underlying(version) > attributes.invisibility_version()) {
    rosters_.add_detail(
        {.user = row.user, .login_epoch = row.epoch, .invisibility_version = version});
  }
  attributes.set_invisibility_version(has_version ? to_underlying(version) : 0);
  if (rules_ >= LogRules::version_0_4) {
    attributes.set_visible_choice_version(has_version ? 0 : to_underlying(version));
  }
  row.chosen_presence = command.chosen_presence();
  accounts_.put_account(row.user, *account);
}

// A later process that has resumed stores its own choice. The floor ends the members' reports.
void ReplicatedState::apply_witnessed_choice(UserId user, InvisibilityVersion version) {
  const SessionRow* stored = sessions_.find_row(user);
  if (stored == nullptr) {
    return;
  }
  const auto account = accounts_.find_account(user);
  const Epoch epoch{to_underlying(version) >> invisibility_count_bit_count};
  if (!account || !is_change_of_login(version, stored->epoch)) {
    rosters_.add_detail({.user = user, .login_epoch = stored->epoch});
    return;
  }
  const proto::AccountAttributes& attributes = account->attributes;
  const Epoch choice_epoch =
      make_epoch(attributes.presence_epoch(), attributes.presence_process_counter());
  if (epoch < std::max(stored->get_epoch(), choice_epoch) ||
      to_underlying(version) <=
          std::max(attributes.invisibility_version(), attributes.visible_choice_version())) {
    rosters_.add_detail(
        {.user = user, .login_epoch = stored->epoch, .invisibility_version = version});
    return;
  }
  proto::Command command;
  command.set_chosen_presence(to_underlying(Presence::invisible));
  command.set_epoch(to_underlying(epoch));
  command.set_invisibility_version(to_underlying(version));
  // The device's next request must still count as later.
  command.set_sequence(epoch == choice_epoch ? attributes.presence_sequence() : 0);
  SessionRow row = *stored;
  apply_chosen_presence(row, command, /*is_witnessed=*/true);
  sessions_.put_row(row);
}

// To clients, it is a list change that has rotated the presence key.
void ReplicatedState::apply_presence_salt(SessionRow& row, std::uint64_t salt) {
  if (auto account = accounts_.find_account(row.user); account && account->presence_salt != salt) {
    account->presence_salt = salt;
    raise_account_offset(*account);
    ++account->presence_key_version;
    row.list_version = ++account->list_version;
    accounts_.put_account(row.user, *account);
  }
}

bool ReplicatedState::raise_account_offset(Account& account) const {
  if (std::max(account.version_offset, version_offsets_.minimum) >= version_offsets_.latest) {
    return false;
  }
  account.version_offset = version_offsets_.latest;
  return true;
}

void ReplicatedState::apply_write(SessionRow& row, const proto::Command& command) {
  if (command.sequence() <= row.write_sequence) {
    return;
  }
  auto stored = accounts_.find_account(row.user);
  if (!stored) {
    ++ignored_command_count_;
    return;
  }
  row.write_sequence = command.sequence();
  Account& account = *stored;
  const std::uint32_t old_list_version = account.list_version;
  if (command.has_change_lists() && !command.change_lists().changes().empty()) {
    accounts_.remove_void_contacts(account);
  }
  bool is_changed = false;
  bool has_grant = false;
  std::vector<const proto::ListChange*> effective_changes;
  const bool has_ordered_requests = rules_ >= LogRules::version_0_4 && command.has_unix_time();
  const auto get_request_state = [&attributes = account.attributes] {
    return std::pair(attributes.request_budget_time(), attributes.limited_request_mask());
  };
  const auto old_request_state = get_request_state();
  int change_index = 0;
  for (const proto::ListChange& change : command.change_lists().changes()) {
    const UserId target = crypto::derive_user_id(change.user_name());
    const bool had_access = account.grants_access(target);
    const bool was_excluded = is_caller_excluded(account, target);
    const std::uint32_t previous_list_version = account.list_version;
    // A client takes its presence key only from the result of a change that has succeeded.
    is_changed |= apply_list_change(account, change) && raise_account_offset(account);
    has_grant |= !had_access && account.grants_access(target);
    if (has_ordered_requests) {
      inboxes_.apply_list_change(row.user, account, command, change_index++, rules_);
    }
    if (rules_ >= LogRules::version_0_4 && account.list_version != previous_list_version) {
      effective_changes.push_back(&change);
    } else if (was_excluded && !is_caller_excluded(account, target) && command.has_unix_time()) {
      inboxes_.add_admission(row.user, target, command.unix_time());
    }
  }
  if (!effective_changes.empty()) {
    inboxes_.record_list_changes(row.user, account, effective_changes, command.unix_time(),
                                 batch_date_);
  }
  // One step for the whole write, which an owner that misses the reply can then follow. Version
  // 0.2, whose commands have no time, took none.
  if (has_grant && command.has_unix_time()) {
    account.advance_presence_key(std::max(account.version_offset, version_offsets_.minimum));
  }
  is_changed |= account.list_version != old_list_version;
  inboxes_.apply_write(row.user, account, command, rules_);
  is_changed |= get_request_state() != old_request_state;
  if (command.has_update_profile() && account.display_name != command.update_profile()) {
    account.display_name = command.update_profile();
    is_changed = true;
  }
  if (try_replace_verifier(account, command.change_verifier())) {
    row.owner_id = command.change_verifier().owner_id();
    account.void_token_logins();
    if (command.change_verifier().limits_certificate()) {
      replacements_.add_user(service_time_, row.user);
    }
    // Voids the challenges that were issued for the old password.
    ++row.generation;
    is_changed = true;
  }
  row.list_version = account.list_version;
  row.has_blocked_users = account.blocked.empty() ? 0 : 1;
  if (account.list_version != old_list_version && has_revocation(command.change_lists())) {
    const std::uint32_t offset = std::max(account.version_offset, version_offsets_.minimum);
    rosters_.add_detail({.user = row.user,
                         .login_epoch = row.epoch,
                         .list_version = offset + account.list_version});
    if (rules_ >= LogRules::version_0_4) {
      account.attributes.set_revocation_list_version(offset + account.list_version);
    }
  }
  if (is_changed) {
    accounts_.put_account(row.user, account);
  }
}

bool ReplicatedState::apply_list_change(Account& account, const proto::ListChange& change) const {
  const UserId target = crypto::derive_user_id(change.user_name());
  std::vector<UserId>& list = change.is_block_list() ? account.blocked : account.contacts;
  const auto position = std::ranges::lower_bound(list, target);
  const bool is_listed = position != list.end() && *position == target;
  if (is_listed != change.is_removal()) {
    return true;
  }
  const bool revokes_access =
      change.is_removal() != change.is_block_list() && account.has_contact(target);
  if (change.is_removal()) {
    list.erase(position);
  } else if (change.user_name() == strangers_name ||
             ((change.is_block_list() ? account.count_blocked_users() < blocked_users_max
                                      : list.size() < contacts_max) &&
              accounts_.find_summary(change.user_name(), target))) {
    list.insert(position, target);
  } else {
    return false;
  }
  ++account.list_version;
  account.presence_key_version += revokes_access ? 1 : 0;
  return true;
}

}  // namespace cedarline::directory
