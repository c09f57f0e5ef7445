#include "peer/session/account_commands.hpp"

#include <memory>
#include <tuple>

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
    derive_proof(pending, command.password, pending.salt,
                 [this, pending](TimePoint now, const auto& proof) {
                   send_account_creation(now, pending, proof);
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
  const PendingCommand pending{id, context_.get_command_deadline(now),
                               device_store_.get_record().user_name,
                               context_.config.network.password_salt};
  if (pending.user_name.empty()) {
    return make_directory_error(ErrorCode::not_signed_in);
  }
  return check_password("old_password", command.password)
      .and_then([&] { return check_password("new_password", command.new_password); })
      .map([&] {
        derive_proof(pending, command.new_password, pending.salt,
                     [this, pending, old_password = command.password](TimePoint /*now*/,
                                                                      const auto& new_proof) {
                       attempt_password_change(pending, old_password, pending.salt, new_proof);
                     });
      });
}

void AccountCommands::attempt_password_change(const PendingCommand& command,
                                              const std::string& old_password,
                                              std::uint64_t old_salt,
                                              const crypto::Key& new_proof) {
  const auto handle_result = [=, this](TimePoint now, const Result<proto::Response>& result) {
    if (!result && result.error().code == ErrorCode::wrong_password && old_salt == command.salt) {
      retry_with_account_salt(now, command, old_password, new_proof);
    } else {
      send_reply(command.id, result);
    }
  };
  derive_proof(command, old_password, old_salt, [=, this](TimePoint now, const auto& old_proof) {
    if (auto sent = send_password_change(now, command, old_proof, new_proof, handle_result);
        !sent) {
      context_.fail_command(command.id, sent.error());
    }
  });
}

void AccountCommands::retry_with_account_salt(TimePoint now, const PendingCommand& command,
                                              const std::string& old_password,
                                              const crypto::Key& new_proof) {
  proto::SessionRequest request;
  request.mutable_get_profile();
  queue_.add_request(now, std::move(request), command.deadline,
                     [=, this](TimePoint /*now*/, const Result<proto::Response>& profile) {
                       if (!profile) {
                         send_reply(command.id, profile);
                       } else if (profile->password_salt() == command.salt) {
                         send_reply(command.id, make_directory_error(ErrorCode::wrong_password));
                       } else {
                         attempt_password_change(command, old_password, profile->password_salt(),
                                                 new_proof);
                       }
                     });
}

// The new token nonce is durable before it is used, so this device resumes whatever the outcome.
Result<> AccountCommands::send_password_change(TimePoint now, const PendingCommand& command,
                                               const crypto::Key& old_proof,
                                               const crypto::Key& new_proof,
                                               DirectoryResponseCallback callback) {
  DeviceRecord record = device_store_.get_record();
  if (record.user_name != command.user_name) {
    return make_directory_error(ErrorCode::not_signed_in);
  }
  if (record.next_token_nonce == 0) {
    record.next_token_nonce = context_.random() | 1;
    if (!device_store_.store_record(record)) {
      return make_directory_error(ErrorCode::storage_failure);
    }
  }
  proto::SessionRequest request;
  proto::PasswordChange& change = *request.mutable_change_password();
  change.set_old_proof(old_proof.data(), old_proof.size());
  change.set_new_proof(new_proof.data(), new_proof.size());
  change.set_new_salt(command.salt);
  change.set_device_id(record.device.id);
  change.set_resume_token(record.derive_resume_token(context_.suite, record.next_token_nonce));
  queue_.add_request(now, std::move(request), command.deadline,
                     [this, callback = std::move(callback), nonce = record.next_token_nonce](
                         TimePoint now, const Result<proto::Response>& result) {
                       if (result) {
                         confirm_token_nonce(nonce);
                       }
                       callback(now, result);
                     });
  return {};
}

void AccountCommands::confirm_token_nonce(std::uint64_t nonce) {
  DeviceRecord record = device_store_.get_record();
  if (record.next_token_nonce == nonce) {
    record.token_nonce = std::exchange(record.next_token_nonce, 0);
    // After a storage failure, the next resume finds the new token by trying both.
    std::ignore = device_store_.store_record(record);
  }
}

Result<> AccountCommands::update_profile(TimePoint now, CommandId id, const Command& command) {
  return check_size_limit("display_name", command.display_name, display_name_size_max).map([&] {
    proto::SessionRequest request;
    request.set_update_profile(command.display_name);
    queue_.add_request(
        now, std::move(request), context_.get_command_deadline(now),
        [this, id](TimePoint /*now*/, const auto& result) { send_reply(id, result); });
  });
}

void AccountCommands::get_profile(TimePoint now, CommandId id) {
  proto::SessionRequest request;
  request.mutable_get_profile();
  queue_.add_request(now, std::move(request), context_.get_command_deadline(now),
                     [this, id](TimePoint /*now*/, const auto& result) { send_reply(id, result); });
}

void AccountCommands::derive_proof(const PendingCommand& command, const std::string& password,
                                   std::uint64_t salt, ProofCallback callback) {
  const auto is_finished = std::make_shared<bool>(false);
  timers_.schedule_callback(command.deadline, [this, id = command.id, is_finished](TimePoint) {
    if (!std::exchange(*is_finished, true)) {
      send_reply(id, make_hashing_timeout_error());
    }
  });
  derive_password_proof(
      context_, command.user_name, password, salt,
      [is_finished, callback = std::move(callback)](TimePoint now, const crypto::Key& proof) {
        if (!std::exchange(*is_finished, true)) {
          callback(now, proof);
        }
      });
}

void AccountCommands::send_reply(CommandId id, const Result<proto::Response>& result) const {
  if (result) {
    context_.observer.handle_reply(id, {.display_name = result->display_name()});
  } else {
    context_.fail_command(id, result.error());
  }
}

}  // namespace cedarline::peer
