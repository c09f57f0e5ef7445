#pragma once

#include "peer/session/directory_client.hpp"
#include "peer/session/password_change.hpp"
#include "peer/session/token_upload.hpp"

namespace cedarline::peer {

/// The commands that create or delete an account, or read or change its profile and password.
class AccountCommands {
 public:
  AccountCommands(const PasswordChange::Services& services, DirectoryClient& client)
      : services_(services), context_(services.context), client_(client) {}

  /// After an error, the caller replies; otherwise the reply follows within command_timeout.
  Result<> create_account(TimePoint now, CommandId id, const Command& command);
  Result<> change_password(TimePoint now, CommandId id, const Command& command);
  Result<> reset_password(TimePoint now, CommandId id, const Command& command);
  Result<> delete_account(TimePoint now, CommandId id, const Command& command);
  Result<> update_profile(TimePoint now, CommandId id, const Command& command);
  void get_profile(TimePoint now, CommandId id);

 private:
  struct PendingCommand {
    CommandId id{};
    TimePoint deadline;
    std::string user_name;
    /// The network's, when the command was given.
    std::uint64_t salt = 0;
    /// Of the key that identifies its requests.
    crypto::Key key_seed{};
    crypto::Key digest{};
  };

  /// The retry slot of a refused creation or reset, which its repetition uses.
  struct Reservation {
    /// Of the command's arguments.
    crypto::Key digest{};
    /// The directory binds `token` to the key.
    crypto::Key key_seed{};
    directory::AdmissionToken token;
  };

  /// Creates the account, or with `purpose` RESET_PASSWORD replaces its password.
  void set_password(TimePoint now, CommandId id, const Command& command,
                    const std::string& password, directory::proto::TokenPurpose purpose);
  DirectoryRequest prepare_request(const PendingCommand& command, Bytes plaintext) const;
  void keep_reservation(const PendingCommand& command, const DirectoryAnswer& answer);
  void send_token_part(TimePoint now, const PendingCommand& command,
                       const std::shared_ptr<TokenUpload>& upload,
                       const directory::AdmissionToken& admission_token);
  /// Completes the RequestQueue's task.
  void send_deletion(TimePoint now, const PendingCommand& command, const std::string& password);
  /// Erases the device's copy of the deleted lists, and then acknowledges `command`.
  void erase_cached_lists(TimePoint now, const PendingCommand& command) const;
  /// Ends this device's session if `epoch` of that user has replaced it.
  void report_revocation(TimePoint now, const std::string& user_name, Epoch epoch) const;
  void send_reply(CommandId id, const Result<directory::proto::Response>& result) const;

  PasswordChange::Services services_;
  overlay::Context& context_;
  DirectoryClient& client_;
  std::optional<Reservation> reservation_;
};

}  // namespace cedarline::peer
