#pragma once

#include <memory>
#include <string>

#include "overlay/component.hpp"
#include "peer/session/replica_choice.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::peer {

/// What lets this device resume without the password.
struct DeviceRecord {
  /// Empty when there is no session to resume.
  std::string user_name;
  directory::Credential device;
  std::uint64_t resume_counter = 0;
  /// Of directory::derive_resume_token.
  std::uint64_t token_nonce = 0;
  /// The nonce of a password change whose outcome is not known; otherwise 0.
  std::uint64_t next_token_nonce = 0;
  /// The nonce that was last sent in a password change. It is not stored.
  std::uint64_t sent_token_nonce = 0;
  /// Of the device key, which authenticates renewals.
  crypto::Key key_seed{};
  /// SignInGrant::key_id of `device`; 0 for a secret of release 0.1.
  std::uint32_t key_id = 0;
  /// Of the latest grant; 0 in a record of an older format.
  Epoch epoch{};

  std::uint64_t derive_resume_token(const crypto::Suite& suite, std::uint64_t nonce) const;
};

/// Keeps the DeviceRecord, the ReplicaChoice and the preferred protocol under StateKey::session.
/// A change takes effect in memory at once, and the disk follows.
class DeviceStore {
 public:
  using CommitCallback = overlay::StateStore::CommitCallback;

  /// Loads them. Throws InputError if the stored record has an unknown format.
  explicit DeviceStore(overlay::Context& context);

  const DeviceRecord& get_record() const { return record_; }

  void queue_record(const DeviceRecord& record);
  /// Also reports when the record is durable, as StateStore::commit_record does.
  void commit_record(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                     const CommitCallback& callback);
  void erase_record(TimePoint now, TimePoint deadline, const CommitCallback& callback);
  /// Erases it in memory now, and on disk at `write_time`, unless an enrollment has replaced it.
  void schedule_erasure(TimePoint write_time);
  /// Returns whether the disk may still hold a record that has been erased.
  bool is_erasure_pending() const { return erasure_ == Erasure::pending; }

  /// An enrollment writes the record of a password sign-in. get_record returns the previous one
  /// until the confirmation, and abandoning the enrollment writes that one again.
  void commit_enrollment(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                         const CommitCallback& callback);
  void confirm_enrollment();
  void abandon_enrollment(TimePoint now);
  /// Returns whether the disk may still hold the record of an abandoned enrollment.
  bool has_abandoned_record() const { return overwritten_count_ != abandoned_count_; }
  bool is_enrolling_another_user() const {
    return enrollment_ && enrollment_->user_name != record_.user_name;
  }

  /// Repeats a failed write that ends an erased record or an abandoned enrollment. Until one
  /// succeeds, the next start would resume that session.
  void repeat_write(TimePoint now);
  TimePoint get_repeat_time() const { return repeat_time_; }

  void store_protocol_if_changed();

  const ReplicaChoice& get_replica_choice() const { return replica_choice_; }
  void store_replica_choice(const ReplicaChoice& choice);

 private:
  enum class Erasure : std::uint8_t { none, pending, durable };

  /// Returns what the disk should hold.
  wire::Writer encode_record();
  void queue_record();
  void erase_abandoned_record();
  void commit_until_durable(TimePoint now, TimePoint deadline, const CommitCallback& callback);

  overlay::Context& context_;
  DeviceRecord record_;
  std::unique_ptr<DeviceRecord> enrollment_;
  TimePoint repeat_time_ = no_deadline;
  /// Enrollments that were abandoned, and those of them that a durable write has replaced.
  std::uint16_t abandoned_count_ = 0;
  std::uint16_t overwritten_count_ = 0;
  Erasure erasure_ = Erasure::none;
  Protocol stored_protocol_;
  ReplicaChoice replica_choice_;
};

}  // namespace cedarline::peer
