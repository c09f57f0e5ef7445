#pragma once

#include <functional>
#include <vector>

#include "peer/session/device_store.hpp"
#include "peer/session/directory_client.hpp"

namespace cedarline::peer {

/// Sends the DeviceStore's pending revocations, one at a time, until the directory has confirmed
/// each (models/sign_outs.pml).
class RevocationSender {
 public:
  using Callback = std::function<void(TimePoint now)>;

  RevocationSender(overlay::Context& context, DirectoryClient& client, DeviceStore& device_store)
      : context_(context), client_(client), device_store_(device_store) {}

  /// Ends a back-off. `callback`, if set, is called once none is pending or an attempt has failed.
  void start_attempt(TimePoint now, Callback callback = {});

  /// Returns whether an attempt is open, and none has failed since start_attempt.
  bool is_first_attempt_open() const { return is_attempt_open_ && failure_count_ == 0; }

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return retry_time_; }

 private:
  void send_next_revocation(TimePoint now);
  void handle_answer(TimePoint now, std::uint64_t device_id, const DirectoryAnswer& answer);
  Duration draw_backoff();
  void end_attempt(TimePoint now);

  overlay::Context& context_;
  DirectoryClient& client_;
  DeviceStore& device_store_;
  std::vector<Callback> callbacks_;
  TimePoint retry_time_ = no_deadline;
  directory::AdmissionToken token_;
  std::uint32_t failure_count_ = 0;
  bool is_attempt_open_ = false;
  bool has_retry_slot_ = false;
};

}  // namespace cedarline::peer
