#pragma once

#include <memory>

#include "peer/session/device_store.hpp"
#include "peer/session/request_queue.hpp"

namespace cedarline::peer {

/// One change_password command. It replaces the device's resume token, which revokes the copies of
/// its state that lack the new token's nonce. That nonce is normally durable before it is used, so
/// this device resumes whatever the outcome.
///
/// The nonce of an earlier change with an unknown outcome may be the valid one, so it cannot be
/// overwritten, but a copy may hold it. A *settlement* first makes it the valid one: a change from
/// the old password to itself.
///
/// A nonce that was stored too late to be sent marks a slow disk, and a copy may hold it too. The
/// retry replaces it, and is sent even if that write is late again. A device that stops before the
/// write has ended then needs the password, like its copies.
class PasswordChange : public std::enable_shared_from_this<PasswordChange> {
 public:
  struct Services {
    overlay::Context& context;
    DeviceStore& device_store;
    SessionChannel& channel;
    RequestQueue& queue;
    TimerQueue& timers;
  };

  PasswordChange(const Services& services, CommandId id, const Command& command)
      : services_(services),
        command_id_(id),
        old_password_(command.password),
        new_password_(command.new_password) {}

  /// Takes the next position in the RequestQueue. The reply follows by `deadline`.
  void queue_attempt(TimePoint now, TimePoint deadline);

 private:
  using ProofCallback = std::function<void(TimePoint now, const crypto::Key& proof)>;

  void start_attempt(TimePoint now);
  void derive_proof(const std::string& password, std::uint64_t salt, ProofCallback callback);
  /// Assumes that the account's verifier has `old_salt`.
  void try_old_password(std::uint64_t old_salt);
  void commit_nonce(TimePoint now);
  void replace_unsent_nonce(TimePoint now);
  void send_change(TimePoint now);
  void handle_result(TimePoint now, const Result<directory::proto::Response>& result);
  /// After `wrong_password`: tries again if the account has not migrated to the network's salt.
  void retry_with_account_salt(TimePoint now);
  void fail_attempt(TimePoint now, const Error& error);
  void handle_attempt_end(TimePoint now, const Result<directory::proto::Response>& result) const;
  bool is_nonce_pending() const;

  Services services_;
  CommandId command_id_;
  std::string old_password_;
  std::string new_password_;
  TimePoint deadline_;
  std::string user_name_;
  std::uint64_t device_id_ = 0;
  /// The network's, when the command started.
  std::uint64_t new_salt_ = 0;
  std::uint64_t old_salt_ = 0;
  crypto::Key old_proof_{};
  crypto::Key new_proof_{};
  /// Of the old password under `new_salt_`.
  crypto::Key settlement_proof_{};
  std::uint64_t nonce_ = 0;
  bool is_settlement_ = false;
  /// The command has found an unsent nonce.
  bool is_disk_slow_ = false;
};

}  // namespace cedarline::peer
