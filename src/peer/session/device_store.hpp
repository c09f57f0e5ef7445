#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "overlay/component.hpp"
#include "peer/session/pending_revocation.hpp"
#include "peer/session/replica_choice.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::peer {

/// What lets a process start its session without the directory.
struct StoredCertificate {
  crypto::Certificate certificate;
  /// Of the certificate's key.
  crypto::Key seed{};
  /// A copy of the key may exist, so the next resume asks for a new login epoch.
  bool needs_replacement = false;
  /// These three are those of the grant.
  Presence chosen_presence = Presence::offline;
  Epoch presence_epoch{};
  std::uint32_t supernode_count = 0;
};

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
  /// The account's ownership generation was at least this after the login; 0 in a record of an
  /// older format.
  std::uint32_t login_generation = 0;
  /// Of the state directory that got the latest grant, of which this one may be a copy.
  std::uint64_t installation_id = 0;
  /// Absent in a copy of a state directory, and in a record of an older format.
  std::optional<StoredCertificate> certificate;

  /// Makes the nonce of a password change the current one, as the directory has done.
  void adopt_next_token_nonce() {
    token_nonce = std::exchange(next_token_nonce, 0);
    if (certificate) {
      certificate->needs_replacement = true;
    }
  }
  bool is_provisional() const { return !user_name.empty() && device.secret == crypto::Key{}; }
  /// Whether the session with `tag` resumes an earlier login than this one. Only `restore` or
  /// `recover` allows that, by losing this one.
  bool is_login_lost(crypto::LoginTag tag) const {
    return tag > crypto::LoginTag::resume && tag < crypto::make_resume_tag(login_generation);
  }
  std::uint64_t derive_resume_token(const crypto::Suite& suite, std::uint64_t nonce) const;
  std::uint64_t derive_resume_token(const crypto::Suite& suite) const {
    return derive_resume_token(suite, token_nonce);
  }
};

/// Keeps the DeviceRecord, the pending revocations, the ReplicaChoice and the preferred protocol
/// under StateKey::session, so the write that replaces a login also stores its revocation. A change
/// takes effect in memory at once, and the disk follows.
class DeviceStore {
 public:
  using CommitCallback = overlay::StateStore::CommitCallback;
  /// As ChosenPresence::load_invisibility.
  using InvisibilityLoader =
      std::optional<directory::InvisibilityVersion> (*)(overlay::StateStore& store, UserId user);

  /// Loads them. Throws InputError if the stored record has an unknown format, or is of another
  /// network.
  explicit DeviceStore(overlay::Context& context);

  const DeviceRecord& get_record() const { return record_; }

  /// Identifies this state directory across its logins, sign-outs and restored snapshots.
  /// Stores `new_seed` if it has no seed yet.
  std::uint64_t load_installation_id(std::uint64_t new_seed);

  void queue_record(const DeviceRecord& record);
  /// Also reports when the record is durable, as StateStore::commit_record does.
  void commit_record(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                     const CommitCallback& callback);
  /// Like commit_record, but a write that fails is repeated.
  void commit_until_durable(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                            const CommitCallback& callback);
  void erase_record(TimePoint now, TimePoint deadline, const CommitCallback& callback);
  /// Like erase_record, but the record's revocation takes its place. If the disk is full, the
  /// record is erased all the same, and `callback` gets the error.
  void revoke_record(TimePoint now, const UnstoredChoice& choice, TimePoint deadline,
                     const CommitCallback& callback);
  /// From then on, a revocation for which no session states a choice has load_stored_choice's.
  void set_invisibility_loader(InvisibilityLoader loader) { load_invisibility_ = loader; }
  /// Returns the user's stored `invisible`, of which the directory may not have heard, or nothing.
  UnstoredChoice load_stored_choice() const;
  /// The oldest is first.
  const std::vector<PendingRevocation>& get_revocations() const { return revocations_; }
  /// Sets that of the latest revocation, which must exist.
  void set_unstored_choice(const UnstoredChoice& choice);
  /// For one that the directory has confirmed.
  void erase_revocation(TimePoint now, std::uint64_t device_id, const CommitCallback& callback);
  /// Returns whether the disk may still hold a record that has been erased, or lack its revocation.
  bool is_erasure_pending() const { return erasure_ == Erasure::pending; }

  /// An enrollment stores a password sign-in in two writes. The first is a provisional record,
  /// which has no secret: it shows that the disk works, and keeps a start from resuming the
  /// previous user. get_record returns the previous record until the confirmation. Both writes hold
  /// the revocation of another user's previous record.
  void commit_provisional_record(TimePoint now, const std::string& user_name, TimePoint deadline,
                                 const CommitCallback& callback);
  /// The second write. confirm_enrollment must follow, whatever its result.
  void commit_enrollment(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                         const CommitCallback& callback);
  void confirm_enrollment();
  /// Replaces the provisional record, if there is one, with the previous record.
  void abandon_enrollment(TimePoint now);
  bool is_enrolling() const { return enrollment_ != nullptr; }
  /// Returns, once, the user of the provisional record that the start has found, or "".
  std::string take_provisional_user();

  /// Repeats the failed write of an erasure, an enrollment or commit_until_durable.
  void repeat_write(TimePoint now);
  TimePoint get_repeat_time() const { return repeat_time_; }

  void store_protocol_if_changed();

  const ReplicaChoice& get_replica_choice() const { return replica_choice_; }
  void store_replica_choice(const ReplicaChoice& choice);

 private:
  enum class Erasure : std::uint8_t { none, pending, durable };

  /// Returns false if it is malformed.
  bool read_certificate(wire::Reader& reader);
  void check_network(bool is_converted) const;
  PendingRevocation create_revocation() const;
  bool is_switching_user() const;
  /// Returns what the disk should hold.
  Bytes encode_record();
  void queue_record();
  void write_until_durable(TimePoint now, TimePoint deadline, const CommitCallback& callback,
                           bool may_free_space = true);

  overlay::Context& context_;
  InvisibilityLoader load_invisibility_ = nullptr;
  DeviceRecord record_;
  /// What the disk holds in place of `record_`.
  std::unique_ptr<DeviceRecord> enrollment_;
  std::vector<PendingRevocation> revocations_;
  /// NetworkConfig::password_salt, which no key rotation changes; 0 if it is not known.
  std::uint64_t network_id_ = 0;
  TimePoint repeat_time_ = no_deadline;
  std::uint32_t enrollment_count_ = 0;
  /// At the start of the pending erasure. The file must then not be erased to free space.
  bool has_earlier_revocation_ = false;
  Erasure erasure_ = Erasure::none;
  Protocol stored_protocol_;
  ReplicaChoice replica_choice_;
};

}  // namespace cedarline::peer
