#include "peer/session/account_commands.hpp"

#include <memory>
#include <tuple>

#include "directory/protocol/password.hpp"
#include "peer/session/errors.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {

namespace proto = directory::proto;

Result<> AccountCommands::create_account(TimePoint now, CommandId id, const Command& command) {
  return check_password("password", command.password).map([&] {
    const PendingCommand pending{id, context_.get_command_deadline(now), command.user};
    derive_proof(pending, command.password, [this, pending](TimePoint now, const auto& proof) {
      send_account_creation(now, pending, proof);
    });
  });
}

void AccountCommands::send_account_creation(TimePoint now, const PendingCommand& command,
                                            const crypto::Key& proof) {
  proto::PasswordRequest request;
  request.set_user_name(command.user_name);
  request.set_create_account(proof.data(), proof.size());
  client_.send_request(now,
                       {.key = client_.create_password_request_key(),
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
                               device_store_.get_record().user_name};
  if (pending.user_name.empty()) {
    return make_directory_error(ErrorCode::not_signed_in);
  }
  const auto handle_old_proof = [this, pending, new_password = command.new_password](
                                    TimePoint /*now*/, const crypto::Key& old_proof) {
    derive_proof(pending, new_password,
                 [this, pending, old_proof](TimePoint now, const crypto::Key& new_proof) {
                   if (auto sent = send_password_change(now, pending, old_proof, new_proof);
                       !sent) {
                     context_.fail_command(pending.id, sent.error());
                   }
                 });
  };
  return check_password("old_password", command.password)
      .and_then([&] { return check_password("new_password", command.new_password); })
      .map([&] { derive_proof(pending, command.password, handle_old_proof); });
}

// The new resume token is durable before it is sent, so this device resumes whatever the outcome.
Result<> AccountCommands::send_password_change(TimePoint now, const PendingCommand& command,
                                               const crypto::Key& old_proof,
                                               const crypto::Key& new_proof) {
  DeviceRecord record = device_store_.get_record();
  if (record.user_name != command.user_name) {
    return make_directory_error(ErrorCode::not_signed_in);
  }
  if (record.next_resume_token == 0) {
    record.next_resume_token = context_.random() | 1;
    if (!device_store_.store_record(record)) {
      return make_directory_error(ErrorCode::storage_failure);
    }
  }
  proto::SessionRequest request;
  proto::PasswordChange& change = *request.mutable_change_password();
  change.set_old_proof(old_proof.data(), old_proof.size());
  change.set_new_proof(new_proof.data(), new_proof.size());
  change.set_device_id(record.device.id);
  change.set_resume_token(record.next_resume_token);
  queue_.add_request(now, std::move(request), command.deadline,
                     [this, id = command.id, resume_token = record.next_resume_token](
                         TimePoint /*now*/, const Result<proto::Response>& result) {
                       if (result) {
                         confirm_resume_token(resume_token);
                       }
                       send_reply(id, result);
                     });
  return {};
}

void AccountCommands::confirm_resume_token(std::uint64_t resume_token) {
  DeviceRecord record = device_store_.get_record();
  if (record.next_resume_token == resume_token) {
    record.resume_token = std::exchange(record.next_resume_token, 0);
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
                                   ProofCallback callback) {
  const auto is_finished = std::make_shared<bool>(false);
  timers_.schedule_callback(command.deadline, [this, id = command.id, is_finished](TimePoint) {
    if (!std::exchange(*is_finished, true)) {
      send_reply(id, make_hashing_timeout_error());
    }
  });
  context_.password_hasher.hash_password(
      password, directory::derive_password_salt(context_.suite, command.user_name),
      context_.config.network.password_cost,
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
