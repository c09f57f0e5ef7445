#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "base/windowed_minimum.hpp"
#include "directory/supervisor/guarded.hpp"
#include "directory/transfer/control_client.hpp"

namespace cedarline::directory {

/// Polls one other replica's status on a thread of its own. Thread-safe.
class PeerMonitor {
 public:
  static constexpr Duration poll_interval = 200ms;
  static constexpr Duration urgent_poll_interval = 20ms;
  static constexpr Duration poll_timeout = 1s;
  /// Discards what this replica knew before it was paused.
  static constexpr Duration sample_lifetime = 3s;
  static_assert(2 * poll_timeout + poll_interval < sample_lifetime);

  /// Called on the polling thread, once there is an address.
  using RequestFactory = std::function<rpc::StatusRequest()>;

  PeerMonitor(std::uint32_t replica_index, rpc::TlsFiles tls_files, RequestFactory make_request);

  Address get_address() const { return address_.load(); }
  /// A replica with the default Address is not polled.
  void set_address(const Address& address);

  /// While recovery waits for the peer, it is polled much more often.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }

  /// Absent if the last poll failed.
  std::optional<recovery::ReplicaStatus> get_status() const;
  /// Without queueing delay; 0 until it is measured.
  Duration get_rtt() const { return rtt_.load().get_minimum(); }
  /// The shortest of the last few round trips. It shows a rise up to 20 s before get_rtt does.
  Duration get_recent_rtt() const { return std::ranges::min(recent_rtts_.load()); }
  std::shared_ptr<ControlClient> get_client() const { return client_.load(); }

 private:
  struct Sample {
    recovery::ReplicaStatus status;
    TimePoint request_time;
  };

  void connect_client(const Address& address);
  void poll_status(const std::stop_token& stop_token);

  std::uint32_t replica_index_;
  rpc::TlsFiles tls_files_;
  RequestFactory make_request_;
  Guarded<Address> address_;
  Guarded<std::shared_ptr<ControlClient>> client_;
  Guarded<std::optional<Sample>> sample_;
  Guarded<WindowedMinimum> rtt_;
  /// The newest first.
  Guarded<std::array<Duration, 3>> recent_rtts_;
  std::atomic<bool> is_urgent_ = true;
  std::jthread thread_;
};

}  // namespace cedarline::directory
