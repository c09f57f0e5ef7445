#include "peer/session/password_change.hpp"

#include "peer/session/errors.hpp"
#include "peer/session/password_proofs.hpp"

namespace cedarline::peer {

namespace proto = directory::proto;

void PasswordChange::queue_attempt(TimePoint now, TimePoint deadline) {
  deadline_ = deadline;
  services_.queue.add_task(
      now, std::bind_front(&PasswordChange::start_attempt, this), deadline,
      std::bind_front(&PasswordChange::handle_attempt_end, shared_from_this()));
}

void PasswordChange::start_attempt(TimePoint now) {
  const DeviceRecord& record = services_.device_store.get_record();
  if (record.user_name.empty()) {
    services_.timers.schedule_callback(now, [this](TimePoint now) {
      services_.queue.complete_request(now, make_directory_error(ErrorCode::not_signed_in));
    });
  } else {
    user_name_ = record.user_name;
    device_id_ = record.device.id;
    new_salt_ = services_.context.config.network.password_salt;
    derive_proof(new_password_, new_salt_, [this](TimePoint /*now*/, const crypto::Key& proof) {
      new_proof_ = proof;
      try_old_password(new_salt_);
    });
  }
}

void PasswordChange::derive_proof(const std::string& password, std::uint64_t salt,
                                  ProofCallback callback) {
  derive_proof_by_deadline(
      services_.context, services_.timers, user_name_, password, salt, deadline_,
      [this, callback = std::move(callback)](TimePoint now, const Result<crypto::Key>& proof) {
        if (proof) {
          callback(now, *proof);
        } else {
          fail_attempt(now, proof.error());
        }
      });
}

void PasswordChange::try_old_password(std::uint64_t old_salt) {
  old_salt_ = old_salt;
  derive_proof(old_password_, old_salt, [this](TimePoint now, const crypto::Key& proof) {
    old_proof_ = proof;
    settlement_proof_ = old_salt_ == new_salt_ ? proof : settlement_proof_;
    commit_nonce(now);
  });
}

// After a failure the nonce stays in the record, so that a retry finds its write finished. That
// write shows that the disk works, and stores the epoch by which a refused resume is explained.
void PasswordChange::commit_nonce(TimePoint now) {
  DeviceRecord record = services_.device_store.get_record();
  if (record.user_name != user_name_ || record.device.id != device_id_) {
    services_.queue.complete_request(now, make_directory_error(ErrorCode::not_signed_in));
    return;
  }
  if (nonce_ == 0) {
    const bool is_reused = record.next_token_nonce != 0;
    is_settlement_ = is_reused && record.next_token_nonce == record.sent_token_nonce;
    is_disk_slow_ = is_reused && !is_settlement_;
    nonce_ = is_reused ? record.next_token_nonce : services_.context.random() | 1;
  } else if (is_disk_slow_) {
    replace_unsent_nonce(now);  // The directory has refused the previous salt.
    return;
  }
  record.next_token_nonce = nonce_;
  services_.device_store.commit_record(
      now, record, deadline_ + overlay::storage_grace,
      [this](TimePoint now, const Result<>& result) {
        if (!result) {
          services_.queue.complete_request(now, tl::unexpected(result.error()));
        } else if (now >= deadline_) {
          services_.queue.complete_request(now, make_wait_timeout_error("the disk"));
        } else if (is_disk_slow_ && is_nonce_pending()) {
          replace_unsent_nonce(now);
        } else {
          send_change(now);
        }
      });
}

// A disk that has recovered gets a third of the remaining time, and the directory the rest.
void PasswordChange::replace_unsent_nonce(TimePoint now) {
  DeviceRecord record = services_.device_store.get_record();
  record.next_token_nonce = nonce_ = services_.context.random() | 1;
  services_.device_store.commit_until_durable(
      now, record, now + (deadline_ - now) / 3,
      [this](TimePoint now, const Result<>& /*result*/) { send_change(now); });
}

void PasswordChange::send_change(TimePoint now) {
  // A resume or a sign-in has replaced the record during the write.
  if (!is_nonce_pending()) {
    services_.queue.complete_request(now, make_directory_error(ErrorCode::not_signed_in));
    return;
  }
  DeviceRecord record = services_.device_store.get_record();
  record.sent_token_nonce = nonce_;
  services_.device_store.queue_record(record);
  const crypto::Key& new_proof = is_settlement_ ? settlement_proof_ : new_proof_;
  proto::SessionRequest request;
  proto::PasswordChange& change = *request.mutable_change_password();
  change.set_old_proof(old_proof_.data(), old_proof_.size());
  change.set_new_proof(new_proof.data(), new_proof.size());
  change.set_new_salt(new_salt_);
  change.set_device_id(device_id_);
  change.set_limits_certificate(true);
  change.set_resume_token(record.derive_resume_token(services_.context.suite, nonce_));
  services_.channel.send_request(now, std::move(request), deadline_,
                                 std::bind_front(&PasswordChange::handle_result, this));
}

void PasswordChange::handle_result(TimePoint now, const Result<proto::Response>& result) {
  if (!result) {
    if (result.error().code == ErrorCode::wrong_password && old_salt_ == new_salt_) {
      retry_with_account_salt(now);
    } else {
      fail_attempt(now, result.error());
    }
    return;
  }
  if (is_nonce_pending()) {
    DeviceRecord record = services_.device_store.get_record();
    record.adopt_next_token_nonce();
    // If the write is lost, the next resume finds the new token by trying both.
    services_.device_store.queue_record(record);
    if (is_settlement_) {
      old_proof_ = settlement_proof_;
      nonce_ = 0;
      commit_nonce(now);
      return;
    }
  }
  services_.queue.complete_request(now, result);
}

void PasswordChange::retry_with_account_salt(TimePoint now) {
  proto::SessionRequest request;
  request.mutable_get_profile();
  services_.channel.send_request(
      now, std::move(request), deadline_,
      [this](TimePoint now, const Result<proto::Response>& profile) {
        if (!profile) {
          fail_attempt(now, profile.error());
        } else if (profile->password_salt() == new_salt_) {
          fail_attempt(now, make_directory_error(ErrorCode::wrong_password).value());
        } else {
          try_old_password(profile->password_salt());
        }
      });
}

void PasswordChange::fail_attempt(TimePoint now, const Error& error) {
  if (error.code != ErrorCode::outcome_unknown && !is_settlement_ && is_nonce_pending()) {
    DeviceRecord record = services_.device_store.get_record();
    // On a slow disk it stays, as an unsent one, or the next attempt would fail too.
    (is_disk_slow_ ? record.sent_token_nonce : record.next_token_nonce) = 0;
    services_.device_store.queue_record(record);
  }
  services_.queue.complete_request(now, tl::unexpected(error));
}

void PasswordChange::handle_attempt_end(TimePoint /*now*/,
                                        const Result<proto::Response>& result) const {
  services_.context.observer.handle_reply(command_id_,
                                          result ? Reply{} : Reply{.error = result.error()});
}

bool PasswordChange::is_nonce_pending() const {
  return nonce_ != 0 && services_.device_store.get_record().next_token_nonce == nonce_;
}

}  // namespace cedarline::peer
