#pragma once

#include <functional>
#include <memory>
#include <variant>

#include "peer/session/device_store.hpp"
#include "peer/session/directory_client.hpp"

namespace cedarline::peer {

/// What a key generation has issued to a session.
struct SessionCredentials {
  directory::Credential credential;
  /// SignInGrant::key_id.
  std::uint32_t key_id = 0;
  /// DeviceRecord::token_nonce at the grant.
  std::uint64_t token_nonce = 0;
};

/// Asks the directory, until it answers, for secrets and a certificate of the key generation that
/// the network configuration names. Destroying it cancels the request.
class KeyRenewal {
 public:
  struct Outcome {
    /// A final refusal. Otherwise the DeviceStore holds the new device secret, and the new
    /// certificate if the login is still current.
    std::optional<directory::Failure> failure;
    /// Absent unless the session is still current.
    std::optional<SessionCredentials> session;
  };
  /// It may destroy the renewal.
  using Callback = std::function<void(TimePoint now, const Outcome& outcome)>;

  KeyRenewal(overlay::Context& context, DirectoryClient& client, DeviceStore& device_store,
             std::optional<SessionCredentials> session, Callback callback)
      : context_(context),
        client_(client),
        device_store_(device_store),
        session_(session),
        callback_(std::move(callback)) {}
  ~KeyRenewal() { client_.cancel_request(request_); }
  KeyRenewal(const KeyRenewal&) = delete;
  KeyRenewal& operator=(const KeyRenewal&) = delete;

  /// Returns a delay that spreads the renewals of a network with `supernode_count` supernodes.
  static Duration draw_delay(Random& random, std::uint32_t supernode_count);

  /// Starts the next attempt by `time`, unless it has a retry slot.
  void schedule_attempt(TimePoint time);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return request_ == 0 && !open_commit_ ? attempt_time_ : no_deadline;
  }

 private:
  void send_request(TimePoint now);
  Bytes encode_request(const DeviceRecord& record) const;
  void handle_answer(TimePoint now, const DirectoryAnswer& answer, std::uint32_t key_id,
                     const Bytes& request);
  std::optional<Outcome> accept_keys(ByteView body, std::uint32_t key_id);
  void schedule_retry(TimePoint now, Duration retry_after);

  overlay::Context& context_;
  DirectoryClient& client_;
  DeviceStore& device_store_;
  std::optional<SessionCredentials> session_;
  Callback callback_;
  DirectoryClient::RequestId request_ = 0;
  /// Set while the record is written. Its callback holds a weak pointer.
  std::shared_ptr<std::monostate> open_commit_;
  TimePoint attempt_time_ = no_deadline;
  directory::AdmissionToken token_;
  std::uint32_t failure_count_ = 0;
  bool has_retry_slot_ = false;
};

}  // namespace cedarline::peer
