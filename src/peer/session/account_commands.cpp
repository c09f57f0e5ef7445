#include "peer/session/account_commands.hpp"

#include <memory>

#include "crypto/user_name.hpp"
#include "overlay/state_scope.hpp"
#include "peer/session/errors.hpp"
#include "peer/session/password_proofs.hpp"
#include "peer/session/request_key.hpp"
#include "protocol/directory/token.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {

namespace proto = directory::proto;

Result<> AccountCommands::create_account(TimePoint now, CommandId id, const Command& command) {
  return check_password("password", command.password)
      .and_then([&] { return command.token.empty() ? Result<>() : check_token(command.token); })
      .map([&] { set_password(now, id, command, command.password, proto::CREATE_ACCOUNT); });
}

Result<> AccountCommands::reset_password(TimePoint now, CommandId id, const Command& command) {
  return check_password("new_password", command.new_password)
      .and_then([&] { return check_token(command.token); })
      .map([&] { set_password(now, id, command, command.new_password, proto::RESET_PASSWORD); });
}

void AccountCommands::set_password(TimePoint now, CommandId id, const Command& command,
                                   const std::string& password, proto::TokenPurpose purpose) {
  PendingCommand pending{id, context_.get_command_deadline(now), command.user,
                         context_.config.network.password_salt};
  const auto send_proof = [this, pending, purpose, token = command.token](
                              TimePoint now, const Result<crypto::Key>& proof) mutable {
    if (!proof) {
      context_.fail_command(pending.id, proof.error());
      return;
    }
    // The proof depends on the user's name.
    pending.digest = context_.suite.derive_key(
        *proof, purpose == proto::RESET_PASSWORD ? "reset" : "creation", as_byte_view(token));
    Reservation reservation{.key_seed = context_.random.draw_bytes<sizeof(crypto::Key)>()};
    if (reservation_ && reservation_->digest == pending.digest) {
      reservation = *std::exchange(reservation_, std::nullopt);
    }
    pending.key_seed = reservation.key_seed;
    proto::PasswordRequest request = start_password_request(context_, pending.user_name);
    request.set_password_salt(pending.salt);
    if (!token.empty()) {
      send_token_part(now, pending, std::make_shared<TokenUpload>(request, token, purpose, *proof),
                      reservation.token);
      return;
    }
    request.set_create_account(proof->data(), proof->size());
    DirectoryRequest creation = prepare_request(pending, wire::serialize_message(request));
    if (context_.sign_in_time_max != no_deadline) {
      creation.encode_plaintext = [request,
                                   start_time = context_.sign_in_time_max](TimePoint time) mutable {
        request.set_creation_age_seconds((time - start_time) / 1s);
        return wire::serialize_message(request);
      };
    }
    creation.token = reservation.token;
    client_.send_request(
        now, std::move(creation),
        [this, pending](TimePoint /*now*/, const DirectoryAnswer& answer) {
          keep_reservation(pending, answer);
          send_reply(pending.id, answer.failure ? answer.get_error() : Result<proto::Response>());
        });
  };
  derive_proof_by_deadline(context_, services_.timers, command.user, password, pending.salt,
                           pending.deadline, send_proof);
}

DirectoryRequest AccountCommands::prepare_request(const PendingCommand& command,
                                                  Bytes plaintext) const {
  return {
      .key = derive_request_key(context_, command.key_seed),
      .refresh_key = [this, seed = command.key_seed] { return derive_request_key(context_, seed); },
      .plaintext = std::move(plaintext),
      .deadline = command.deadline,
      .schedule = account_schedule,
      .is_write = true};
}

void AccountCommands::keep_reservation(const PendingCommand& command,
                                       const DirectoryAnswer& answer) {
  if (answer.failure && answer.token.tag != 0 &&
      (answer.failure->code == ErrorCode::overloaded ||
       answer.failure->code == ErrorCode::outcome_unknown)) {
    reservation_ = {command.digest, command.key_seed, answer.token};
  }
}

void AccountCommands::send_token_part(TimePoint now, const PendingCommand& command,
                                      const std::shared_ptr<TokenUpload>& upload,
                                      const directory::AdmissionToken& admission_token) {
  DirectoryRequest request = prepare_request(command, upload->encode_next_request());
  request.reply_size_max = directory::token_reply_size_max;
  request.is_write = upload->has_sent_last_part();
  request.token = admission_token;
  client_.send_request(
      now, std::move(request), [=, this](TimePoint now, const DirectoryAnswer& answer) {
        keep_reservation(command, answer);
        const TokenUpload::Step step = answer.failure ? TokenUpload::Step{answer.get_error()}
                                                      : upload->handle_reply(answer.body);
        if (!step.outcome) {
          send_token_part(now, command, upload, step.admission_token);
        } else if (*step.outcome) {
          report_revocation(now, command.user_name, **step.outcome);
          context_.observer.handle_reply(command.id, {});
        } else {
          context_.fail_command(command.id, step.outcome->error());
        }
      });
}

Result<> AccountCommands::delete_account(TimePoint now, CommandId id, const Command& command) {
  return check_password("password", command.password).map([&] {
    const PendingCommand pending{id, context_.get_command_deadline(now),
                                 services_.device_store.get_record().user_name};
    services_.queue.add_task(
        now,
        [this, pending, password = command.password](TimePoint now) {
          send_deletion(now, pending, password);
        },
        pending.deadline,
        [this, pending](TimePoint now, const Result<proto::Response>& result) {
          if (result) {
            report_revocation(now, pending.user_name, Epoch{result->epoch()});
            erase_cached_lists(now, pending);
          } else {
            send_reply(pending.id, result);
          }
        });
  });
}

// The deletion stands at the directory, so a disk that fails or hangs only delays the reply.
void AccountCommands::erase_cached_lists(TimePoint now, const PendingCommand& command) const {
  overlay::erase_login_records(context_.state_store);
  context_.state_store.commit_record(
      now, overlay::StateKey::contacts, {}, command.deadline + overlay::storage_grace,
      [&observer = context_.observer, id = command.id](TimePoint /*now*/, const Result<>&) {
        observer.handle_reply(id, {});
      });
}

// The account may not have migrated to the network's salt, so the profile is read first.
void AccountCommands::send_deletion(TimePoint now, const PendingCommand& command,
                                    const std::string& password) {
  const auto complete = std::bind_front(&RequestQueue::complete_request, &services_.queue);
  const auto send_proof = [=, this](TimePoint now, const Result<crypto::Key>& proof) {
    if (!proof) {
      complete(now, tl::unexpected(proof.error()));
      return;
    }
    proto::SessionRequest request;
    request.set_delete_account(proof->data(), proof->size());
    services_.channel.send_request(now, std::move(request), command.deadline, complete);
  };
  proto::SessionRequest request;
  request.mutable_get_profile();
  services_.channel.send_request(now, std::move(request), command.deadline,
                                 [=, this](TimePoint now, const Result<proto::Response>& profile) {
                                   if (profile) {
                                     derive_proof_by_deadline(
                                         context_, services_.timers, command.user_name, password,
                                         profile->password_salt(), command.deadline, send_proof);
                                   } else {
                                     complete(now, profile);
                                   }
                                 });
}

void AccountCommands::report_revocation(TimePoint now, const std::string& user_name,
                                        Epoch epoch) const {
  if (epoch != Epoch{}) {
    context_.broadcast.handle_session_seen(now, {crypto::derive_user_id(user_name), epoch});
  }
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
