#include "peer/session/revocation_sender.hpp"

#include "base/backoff.hpp"
#include "peer/session/request_key.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

constexpr Backoff retry_backoff{.initial = 2s, .maximum = 30s};

Bytes encode_request(const PendingRevocation& revocation) {
  directory::proto::PasswordRequest request;
  directory::proto::DeviceRevocation& message = *request.mutable_revoke_device();
  message.set_user(to_underlying(revocation.user));
  message.set_device_id(revocation.device_id);
  *message.mutable_device_key() = as_string_view(revocation.device_key);
  message.add_token_nonces(revocation.token_nonce);
  if (revocation.next_token_nonce != 0) {
    message.add_token_nonces(revocation.next_token_nonce);
  }
  *message.mutable_secret_proof() = as_string_view(revocation.secret_proof);
  message.set_epoch(to_underlying(revocation.choice.epoch));
  message.set_sequence(revocation.choice.sequence);
  message.set_chosen_presence(revocation.choice.presence);
  message.set_invisibility_version(to_underlying(revocation.choice.invisibility_version));
  return wire::serialize_message(request);
}

}  // namespace

void RevocationSender::start_attempt(TimePoint now, Callback callback) {
  if (callback) {
    callbacks_.push_back(std::move(callback));
  }
  failure_count_ = 0;
  if (has_retry_slot_) {
    end_attempt(now);
  } else if (!is_attempt_open_) {
    send_next_revocation(now);
  }
}

void RevocationSender::handle_timeout(TimePoint now) {
  if (retry_time_ <= now) {
    send_next_revocation(now);
  }
}

void RevocationSender::send_next_revocation(TimePoint now) {
  retry_time_ = no_deadline;
  has_retry_slot_ = false;
  if (device_store_.get_revocations().empty()) {
    end_attempt(now);
    return;
  }
  is_attempt_open_ = true;
  const PendingRevocation& revocation = device_store_.get_revocations().front();
  // A retry slot is valid only under the same key.
  const crypto::Key key_seed =
      revocation.token_nonce == 0
          ? revocation.key_seed
          : context_.suite.derive_key(context_.keys.signing.seed, "revocation",
                                      wire::Writer().write(revocation.device_id).get_view());
  const auto derive_key = [this, key_seed] { return derive_request_key(context_, key_seed); };
  client_.send_request(
      now,
      {.key = derive_key(),
       .refresh_key = derive_key,
       .plaintext = encode_request(revocation),
       .deadline = now + command_timeout,
       .schedule = failure_count_ > 0 ? TransmissionSchedule(silence_schedule) : urgent_schedule,
       .unanswered_duration = failure_count_ > 0 ? command_timeout : Duration{},
       .is_background = failure_count_ > 0,
       .token = token_},
      [this, device_id = revocation.device_id](TimePoint now, const DirectoryAnswer& answer) {
        handle_answer(now, device_id, answer);
      });
}

void RevocationSender::handle_answer(TimePoint now, std::uint64_t device_id,
                                     const DirectoryAnswer& answer) {
  if (answer.failure) {
    token_ = answer.token;
    has_retry_slot_ = answer.failure->retry_after > Duration{};
    retry_time_ = now + (has_retry_slot_ ? answer.failure->retry_after : draw_backoff());
    ++failure_count_;
    end_attempt(now);
    return;
  }
  token_ = {};
  failure_count_ = 0;
  device_store_.erase_revocation(now, device_id, [this](TimePoint now, const Result<>& /*result*/) {
    send_next_revocation(now);
  });
}

// An `invisible` is urgent, because its user may sign in elsewhere next. Few revocations carry one.
Duration RevocationSender::draw_backoff() {
  const bool has_invisibility =
      std::ranges::any_of(device_store_.get_revocations(), [](const PendingRevocation& revocation) {
        return revocation.choice.presence == to_underlying(Presence::invisible);
      });
  return retry_backoff.draw_delay(context_.random, has_invisibility ? 0 : failure_count_);
}

void RevocationSender::end_attempt(TimePoint now) {
  is_attempt_open_ = false;
  for (const Callback& callback : std::exchange(callbacks_, {})) {
    callback(now);
  }
}

}  // namespace cedarline::peer
