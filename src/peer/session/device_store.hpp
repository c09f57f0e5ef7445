#pragma once

#include <string>

#include "directory/protocol/plaintext.hpp"
#include "overlay/component.hpp"
#include "peer/session/replica_choice.hpp"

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
  /// Of the device key, which authenticates renewals.
  crypto::Key key_seed{};
  /// SignInGrant::key_id of `device`; 0 for a secret of release 0.1.
  std::uint32_t key_id = 0;

  std::uint64_t derive_resume_token(const crypto::Suite& suite, std::uint64_t nonce) const;
};

/// Keeps the DeviceRecord, the ReplicaChoice and the preferred protocol under StateKey::session.
class DeviceStore {
 public:
  /// Loads them. Throws InputError if the stored record has an unknown format.
  explicit DeviceStore(overlay::Context& context);

  const DeviceRecord& get_record() const { return record_; }

  /// Returns false, and changes nothing, if the record could not be made durable.
  [[nodiscard]] bool store_record(const DeviceRecord& record);
  /// Does not wait for the disk.
  void queue_record(const DeviceRecord& record) {
    record_ = record;
    queue_record();
  }

  /// A credential that remains on disk after a storage failure is refused at the next resume.
  void erase_record();
  void store_protocol_if_changed();

  const ReplicaChoice& get_replica_choice() const { return replica_choice_; }
  void store_replica_choice(const ReplicaChoice& choice);

 private:
  wire::Writer encode_record(const DeviceRecord& record) const;
  void queue_record();

  overlay::Context& context_;
  DeviceRecord record_;
  Protocol stored_protocol_;
  ReplicaChoice replica_choice_;
};

}  // namespace cedarline::peer
