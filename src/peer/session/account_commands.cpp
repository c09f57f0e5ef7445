#include "peer/session/account_commands.hpp"

#include <memory>

#include "peer/session/errors.hpp"
#include "peer/session/password_proofs.hpp"
#include "peer/session/request_key.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {

namespace proto = directory::proto;

Result<> AccountCommands::create_account(TimePoint now, CommandId id, const Command& command) {
  return check_password("password", command.password).map([&] {
    const PendingCommand pending{id, context_.get_command_deadline(now), command.user,
                                 context_.config.network.password_salt};
    derive_proof_by_deadline(context_, services_.timers, command.user, command.password,
                             pending.salt, pending.deadline,
                             [this, pending](TimePoint now, const Result<crypto::Key>& proof) {
                               if (proof) {
                                 send_account_creation(now, pending, *proof);
                               } else {
                                 context_.fail_command(pending.id, proof.error());
                               }
                             });
  });
}

void AccountCommands::send_account_creation(TimePoint now, const PendingCommand& command,
                                            const crypto::Key& proof) {
  proto::PasswordRequest request;
  request.set_user_name(command.user_name);
  request.set_create_account(proof.data(), proof.size());
  request.set_password_salt(command.salt);
  const crypto::Key key_seed = context_.random.draw_bytes<sizeof(crypto::Key)>();
  client_.send_request(now,
                       {.key = derive_request_key(context_, key_seed),
                        .refresh_key = [=, this] { return derive_request_key(context_, key_seed); },
                        .plaintext = wire::serialize_message(request),
                        .deadline = command.deadline,
                        .is_write = true},
                       [this, id = command.id](TimePoint /*now*/, const DirectoryAnswer& answer) {
                         send_reply(
                             id, answer.failure ? answer.get_error() : Result<proto::Response>());
                       });
}

Result<> AccountCommands::change_password(TimePoint now, CommandId id, const Command& command) {
  return check_password("old_password", command.password)
      .and_then([&] { return check_password("new_password", command.new_password); })
      .map([&] {
        std::make_shared<PasswordChange>(services_, id, command)
            ->queue_attempt(now, context_.get_command_deadline(now));
      });
}

Result<> AccountCommands::update_profile(TimePoint now, CommandId id, const Command& command) {
  return check_size_limit("display_name", command.display_name, display_name_size_max).map([&] {
    proto::SessionRequest request;
    request.set_update_profile(command.display_name);
    services_.queue.add_request(
        now, std::move(request), context_.get_command_deadline(now),
        [this, id](TimePoint /*now*/, const auto& result) { send_reply(id, result); });
  });
}

void AccountCommands::get_profile(TimePoint now, CommandId id) {
  proto::SessionRequest request;
  request.mutable_get_profile();
  services_.queue.add_request(
      now, std::move(request), context_.get_command_deadline(now),
      [this, id](TimePoint /*now*/, const auto& result) { send_reply(id, result); });
}

void AccountCommands::send_reply(CommandId id, const Result<proto::Response>& result) const {
  if (result) {
    context_.observer.handle_reply(id, {.display_name = result->display_name()});
  } else {
    context_.fail_command(id, result.error());
  }
}

}  // namespace cedarline::peer
