#pragma once

#include "peer/session/directory_client.hpp"
#include "peer/session/password_change.hpp"

namespace cedarline::peer {

/// The commands that create an account, or read or change its profile and password.
class AccountCommands {
 public:
  AccountCommands(const PasswordChange::Services& services, DirectoryClient& client)
      : services_(services), context_(services.context), client_(client) {}

  /// After an error, the caller replies; otherwise the reply follows within command_timeout.
  Result<> create_account(TimePoint now, CommandId id, const Command& command);
  Result<> change_password(TimePoint now, CommandId id, const Command& command);
  Result<> update_profile(TimePoint now, CommandId id, const Command& command);
  void get_profile(TimePoint now, CommandId id);

 private:
  struct PendingCommand {
    CommandId id{};
    TimePoint deadline;
    std::string user_name;
    /// The network's, when the command was given.
    std::uint64_t salt = 0;
  };

  void send_account_creation(TimePoint now, const PendingCommand& command,
                             const crypto::Key& proof);
  void send_reply(CommandId id, const Result<directory::proto::Response>& result) const;

  PasswordChange::Services services_;
  overlay::Context& context_;
  DirectoryClient& client_;
};

}  // namespace cedarline::peer
