#include "peer/session/key_renewal.hpp"

#include "base/backoff.hpp"
#include "peer/session/errors.hpp"
#include "peer/session/request_key.hpp"
#include "protocol/directory/messages.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

/// With 200 clients for each supernode, the directory gets 10,000 renewals a second.
constexpr Duration window_per_supernode = 20ms;
constexpr Duration window_min = 5s;
constexpr Backoff retry_backoff{.initial = 6s, .maximum = 30s};

}  // namespace

Duration KeyRenewal::draw_delay(Random& random, std::uint32_t supernode_count) {
  return random.draw_duration({}, std::max(window_min, supernode_count * window_per_supernode));
}

void KeyRenewal::schedule_attempt(TimePoint time) {
  if (!has_retry_slot_) {
    attempt_time_ = std::min(attempt_time_, time);
  }
}

void KeyRenewal::handle_timeout(TimePoint now) {
  if (poll_timeout() > now) {
    return;
  }
  const DeviceRecord record = device_store_.get_record();
  if (record.key_id != 0) {
    send_request(now);
    return;
  }
  // The request binds a new device key, so that must be durable first.
  open_commit_ = std::make_shared<std::monostate>();
  device_store_.commit_record(
      now, record, now + command_timeout,
      [this, commit = std::weak_ptr(open_commit_)](TimePoint now, const Result<>& result) {
        if (commit.expired()) {
          return;
        }
        open_commit_.reset();
        if (result) {
          send_request(now);
        } else {
          schedule_retry(now, {});
        }
      });
}

void KeyRenewal::send_request(TimePoint now) {
  const DeviceRecord& record = device_store_.get_record();
  const Bytes plaintext = encode_request(record);
  const std::uint32_t key_id = directory::get_key_prefix(context_.config.network.directory_key);
  request_ = client_.send_request(now,
                                  {.key = derive_request_key(context_, record.key_seed),
                                   .plaintext = plaintext,
                                   .reply_size_max = directory::grant_reply_size_max,
                                   .deadline = now + command_timeout,
                                   .token = token_},
                                  [=, this](TimePoint now, const DirectoryAnswer& answer) {
                                    handle_answer(now, answer, key_id, plaintext);
                                  });
}

Bytes KeyRenewal::encode_request(const DeviceRecord& record) const {
  proto::PasswordRequest request;
  request.set_user_name(record.user_name);
  proto::Renewal& renewal = *request.mutable_renew();
  renewal.set_device_id(record.device.id);
  renewal.add_token_nonces(record.token_nonce);
  if (record.next_token_nonce != 0) {
    renewal.add_token_nonces(record.next_token_nonce);
  }
  if (record.key_id == 0) {
    *renewal.mutable_legacy_secret() = as_string_view(record.device.secret);
  }
  if (record.certificate) {
    *renewal.mutable_certified_key() =
        as_string_view(record.certificate->certificate.claims.device_key);
    renewal.set_login_epoch(get_login_epoch(record.epoch));
  }
  if (session_) {
    const directory::SessionPublicKeys keys{context_.keys.exchange.public_key,
                                            context_.keys.signing.public_key};
    renewal.set_session_token(record.derive_resume_token(context_.suite, session_->token_nonce));
    renewal.set_public_keys(&keys, sizeof(keys));
  }
  return wire::serialize_message(request);
}

void KeyRenewal::handle_answer(TimePoint now, const DirectoryAnswer& answer, std::uint32_t key_id,
                               const Bytes& request) {
  request_ = 0;
  token_ = answer.token;
  // A password change or a sign-in has changed the record, so the answer may not apply to it.
  if (request != encode_request(device_store_.get_record())) {
    attempt_time_ = now;
    return;
  }
  std::optional<Outcome> outcome;
  if (!answer.failure) {
    outcome = accept_keys(answer.body, key_id);
  } else if (is_ownership_error(answer.failure->code)) {
    outcome = {answer.failure};
  }
  if (outcome) {
    const Callback callback = callback_;
    callback(now, *outcome);
  } else {
    schedule_retry(now, answer.failure ? answer.failure->retry_after : Duration{});
  }
}

std::optional<KeyRenewal::Outcome> KeyRenewal::accept_keys(ByteView body, std::uint32_t key_id) {
  const auto response = wire::parse_message<proto::Response>(body).value_or(proto::Response());
  const proto::RenewedKeys& keys = response.renewed_keys();
  const auto device_secret = wire::parse_fixed_field<crypto::Key>(keys.device_secret());
  if (!device_secret) {
    return std::nullopt;
  }
  DeviceRecord record = device_store_.get_record();
  record.device.secret = *device_secret;
  record.key_id = key_id;
  wire::Reader reader(as_byte_view(keys.certificate()));
  if (const auto certificate = crypto::read_certificate(reader);
      certificate && record.certificate) {
    record.certificate->certificate = *certificate;
  }
  // If the write is lost, the next start renews again.
  device_store_.queue_record(record);
  const auto session_secret = wire::parse_fixed_field<crypto::Key>(keys.session_secret());
  if (!session_ || !session_secret) {
    return Outcome{};
  }
  return Outcome{
      .session = {{{session_->credential.id, *session_secret}, key_id, session_->token_nonce}}};
}

void KeyRenewal::schedule_retry(TimePoint now, Duration retry_after) {
  has_retry_slot_ = retry_after != Duration{};
  attempt_time_ =
      now +
      (has_retry_slot_ ? retry_after : retry_backoff.draw_delay(context_.random, failure_count_++));
}

}  // namespace cedarline::peer
