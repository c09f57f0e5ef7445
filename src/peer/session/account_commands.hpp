#pragma once

#include "peer/session/device_store.hpp"
#include "peer/session/directory_client.hpp"
#include "peer/session/request_queue.hpp"
#include "peer/session/timer_queue.hpp"

namespace cedarline::peer {

/// The commands that create an account, or read or change its profile and password.
class AccountCommands {
 public:
  AccountCommands(overlay::Context& context, DirectoryClient& client, DeviceStore& device_store,
                  RequestQueue& queue, TimerQueue& timers)
      : context_(context),
        client_(client),
        device_store_(device_store),
        queue_(queue),
        timers_(timers) {}

  /// After an error, the caller replies; otherwise the reply follows within command_timeout.
  Result<> create_account(TimePoint now, CommandId id, const Command& command);
  Result<> change_password(TimePoint now, CommandId id, const Command& command);
  Result<> update_profile(TimePoint now, CommandId id, const Command& command);
  void get_profile(TimePoint now, CommandId id);

 private:
  using ProofCallback = std::function<void(TimePoint now, const crypto::Key& proof)>;

  struct PendingCommand {
    CommandId id{};
    TimePoint deadline;
    std::string user_name;
    /// The network's, when the command was given.
    std::uint64_t salt = 0;
  };

  /// Fails the command, and does not call `callback`, if the hash is not ready by the deadline.
  void derive_proof(const PendingCommand& command, const std::string& password, std::uint64_t salt,
                    ProofCallback callback);
  void send_account_creation(TimePoint now, const PendingCommand& command,
                             const crypto::Key& proof);
  /// Assumes that the account's verifier has `old_salt`.
  void attempt_password_change(const PendingCommand& command, const std::string& old_password,
                               std::uint64_t old_salt, const crypto::Key& new_proof);
  /// After `wrong_password`: tries again if the account has not migrated to the network's salt.
  void retry_with_account_salt(TimePoint now, const PendingCommand& command,
                               const std::string& old_password, const crypto::Key& new_proof);
  Result<> send_password_change(TimePoint now, const PendingCommand& command,
                                const crypto::Key& old_proof, const crypto::Key& new_proof,
                                DirectoryResponseCallback callback);
  void confirm_token_nonce(std::uint64_t nonce);
  void send_reply(CommandId id, const Result<directory::proto::Response>& result) const;

  overlay::Context& context_;
  DirectoryClient& client_;
  DeviceStore& device_store_;
  RequestQueue& queue_;
  TimerQueue& timers_;
};

}  // namespace cedarline::peer
