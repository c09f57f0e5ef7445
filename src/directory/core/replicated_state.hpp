#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "directory/core/account.hpp"
#include "directory/core/administration.hpp"
#include "directory/core/epoch_floor.hpp"
#include "directory/core/inbox_store.hpp"
#include "directory/core/lease_timers.hpp"
#include "directory/core/log_clock.hpp"
#include "directory/core/login_times.hpp"
#include "directory/core/permit_table.hpp"
#include "directory/core/replacement_table.hpp"
#include "directory/core/session_table.hpp"
#include "directory/core/supernode_pool.hpp"
#include "directory/core/suspension.hpp"
#include "directory/core/takeover_table.hpp"

namespace cedarline::directory {

/// The state that the log builds. Applying an entry yields no results and uses no secret: a front
/// end reads the outcome of its requests from the state afterwards, through const functions only.
class ReplicatedState {
 public:
  ReplicatedState(TimePoint now, KeyValueStore& store, std::uint32_t replica_index,
                  std::uint32_t replica_count, std::size_t contact_table_size_max = 0,
                  const ProcessIdentity& identity = {});

  /// Excludes readers, so that they see only whole entries. Returns the header of each batch.
  /// What is malformed or cannot be applied changes nothing, and is counted.
  std::vector<BatchHeader> apply_entry(TimePoint now, Revision revision, ByteView entry);
  /// Follows each apply_entry, on its thread, and does not exclude readers.
  void commit_entry() { store_.commit_revision(revision_); }
  /// On the thread of apply_entry.
  std::vector<Takeover> take_takeovers() { return takeovers_.take_takeovers(); }
  RosterEvents take_roster_events() { return std::exchange(roster_events_, {}); }
  /// Returns the commands that expire the overdue certificates.
  std::vector<proto::Command> take_expiries() { return std::exchange(expiries_, {}); }
  /// Held around any other write to the store.
  [[nodiscard]] std::unique_lock<std::shared_mutex> lock_for_writing() {
    is_writer_waiting_ = true;
    std::unique_lock lock(mutex_);
    is_writer_waiting_ = false;
    is_writer_waiting_.notify_all();
    return lock;
  }

  /// Held, once, around each use of the next functions and of what they return.
  [[nodiscard]] std::shared_lock<std::shared_mutex> lock_for_reading() const {
    is_writer_waiting_.wait(true);
    return std::shared_lock(mutex_);
  }
  const AccountStore& get_accounts() const { return accounts_; }
  const SessionTable& get_sessions() const { return sessions_; }
  const ReplacementTable& get_replacements() const { return replacements_; }
  /// Returns whether that session's requests are served, as they are after its certificate's
  /// expiry.
  bool is_current_session(const SessionRow& row, std::uint64_t session_id) const {
    return row.session_id == session_id ||
           (row.session_id == 0 && replacements_.is_expired_session(row.user, session_id));
  }
  const InboxStore& get_inboxes() const { return inboxes_; }
  const PermitTable& get_permits() const { return permits_; }
  const SupernodePool& get_pool() const { return pool_; }
  const LoginTimes& get_login_times() const { return login_times_; }
  /// The thread of apply_entry needs no lock for it.
  const SuspensionState& get_suspension() const { return suspension_; }
  const Administration& get_administration() const { return administration_; }
  const NetworkSettings& get_settings() const { return administration_.get_settings(); }
  Revision get_revision() const { return revision_; }
  const RosterTable& get_rosters() const { return rosters_; }
  const LeaseTimers& get_lease_timers() const { return lease_timers_; }
  /// Orders the replicas that have lately committed an entry, from 0, in a rotation that `salt`
  /// selects. Any other comes last.
  std::uint32_t get_replica_rank(std::uint64_t salt) const;

  std::uint32_t get_epoch_floor() const { return epoch_floor_; }
  const VersionOffsets& get_version_offsets() const { return version_offsets_; }
  const HistoryStart& get_history_start() const { return history_start_; }
  /// Whether another login of the user would leave too few epochs of this history for its
  /// revocation.
  bool has_exhausted_epochs(const SessionRow& row) const;
  const LogClock& get_clock() const { return clock_; }
  Duration get_log_time(TimePoint now) const { return clock_.get_time(now); }

  /// Returns the error for a device that does not own the user's row. If nobody has logged in since
  /// `restore` or `recover`, the device's login may be among what was lost, so the device compares
  /// the last login with its own. The caller holds the lock for reading.
  Failure get_ownership_error(const SessionRow& row) const {
    const std::uint32_t epoch = get_login_epoch(row.get_epoch());
    return {.code = epoch > epoch_floor_ ? ErrorCode::superseded : ErrorCode::not_signed_in,
            .stored_epoch = epoch,
            .installation_id = login_times_.find_installation_id(row.user),
            .login_tag = row.get_login_tag()};
  }

  /// Counts the replicas that have lately committed an entry; at least 1.
  std::uint32_t get_live_replica_count() const { return live_replica_count_; }
  std::uint64_t get_ignored_command_count() const { return ignored_command_count_; }

 private:
  void advance_clocks(TimePoint now, const BatchHeader& header);
  void apply_sign_in(const SignInCommand& command, std::uint8_t proposer_index);
  /// The one place where a login epoch rises, which revokes every earlier certificate.
  void raise_login_epoch(SessionRow& row, std::uint64_t installation_id = 0);
  /// Ends the login, and leaves the user without a session.
  void revoke_session(SessionRow& row);
  void collect_expiries();
  void expire_certificate(UserId user, const proto::Command& command);
  void replace_certificate(SessionRow& row);
  void advance_epoch(SessionRow& row, const SignInCommand& command);
  void apply_repeated_sign_in(SessionRow& row, const SignInCommand& command);
  void apply_command(TimePoint now, const proto::Command& command);
  /// For a command with a proto::LoginRevocation.
  void apply_revoking_command(TimePoint now, const proto::Command& command);
  void apply_session_command(TimePoint now, UserId user, const proto::Command& command);
  void apply_hint_update(SessionRow& row, const proto::Command& command);
  void apply_roster_command(const proto::RosterCommand& command);
  void apply_account_creation(UserId user, const proto::AccountCreation& creation);
  /// A session of a new account's id is one of an account that was lost.
  void end_lost_session(UserId user);
  /// An AccountLifecycle::LoginRevoker.
  std::uint32_t revoke_login(UserId user, const Account& account);
  void apply_verifier_migration(UserId user, const proto::VerifierChange& change);
  void apply_owner_change(UserId user, const proto::OwnerChange& change);
  /// If it `is_witnessed`, the command's sequence is that of no request.
  void apply_chosen_presence(SessionRow& row, const proto::Command& command,
                             bool is_witnessed = false);
  void apply_witnessed_choice(UserId user, InvisibilityVersion version);
  void apply_presence_salt(SessionRow& row, std::uint64_t salt);
  /// Returns whether that changes `account`.
  bool raise_account_offset(Account& account) const;
  void apply_write(SessionRow& row, const proto::Command& command);
  /// Returns false if the change is refused. One without effect succeeds.
  bool apply_list_change(Account& account, const proto::ListChange& change) const;

  mutable std::shared_mutex mutex_;
  /// glibc admits new readers before a waiting writer, so overlapping front ends would stop the
  /// log.
  std::atomic<bool> is_writer_waiting_ = false;
  KeyValueStore& store_;
  Revision revision_;
  /// Of the batch that is being applied.
  LogRules rules_ = LogRules::latest;
  /// Of that batch, if its proposer had an exact log clock.
  std::optional<LogDate> batch_date_;
  AccountStore accounts_;
  SessionTable sessions_;
  InboxStore inboxes_{store_, accounts_, sessions_};
  ReplacementTable replacements_{store_};
  std::vector<proto::Command> expiries_;
  PermitTable permits_;
  SupernodePool pool_;
  LoginTimes login_times_;
  TakeoverTable takeovers_;
  const std::uint32_t epoch_floor_;
  const VersionOffsets version_offsets_;
  const HistoryStart history_start_ = load_history_start(store_);
  AccountLifecycle lifecycle_{accounts_, version_offsets_, history_start_,
                              std::bind_front(&ReplicatedState::revoke_login, this)};
  RosterTable rosters_;
  Administration administration_{store_, lifecycle_, pool_, rosters_};
  LeaseTimers lease_timers_;
  RosterEvents roster_events_;
  SuspensionState suspension_;

  std::uint32_t replica_index_;
  LogClock clock_;
  /// Log time without the outages.
  Duration service_time_{};
  Duration next_maintenance_time_{};
  Duration takeover_period_end_ = TakeoverTable::period;
  /// The service time of each replica's last entry.
  std::vector<Duration> replica_entry_times_;
  std::atomic<std::uint32_t> live_replica_count_;
  std::atomic<std::uint64_t> ignored_command_count_ = 0;
};

/// If strangers are blocked, the removal of a contact refuses a caller too.
inline bool has_revocation(const proto::ListChanges& changes) {
  return std::ranges::any_of(changes.changes(), [](const proto::ListChange& change) {
    return change.is_block_list() != change.is_removal();
  });
}

}  // namespace cedarline::directory
