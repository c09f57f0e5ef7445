#pragma once

#include <atomic>
#include <stop_token>

#include "crypto/secure_random.hpp"
#include "directory/core/front_end.hpp"
#include "directory/replica/connection_rejecter.hpp"
#include "directory/replica/redirector.hpp"
#include "directory/replica/service_state.hpp"
#include "directory/replica/sign_in_filter.hpp"
#include "runtime/loop_thread.hpp"
#include "runtime/node_driver.hpp"

namespace cedarline::directory {

/// One FrontEnd with its own event loop and sockets. The kernel divides the clients among the loops
/// of a replica by source address.
class FrontEndLoop {
 public:
  /// Clients are redirected unless `is_up_to_date`. Throws InputError if the address cannot be
  /// bound.
  FrontEndLoop(DirectoryCore& core, std::uint32_t index, const ReplicaConfig& config,
               const SupervisorState& state, const std::atomic<bool>& is_up_to_date);

  void run_until_stopped(const std::stop_token& stop_token);

  // Any thread may call these.

  void post_answers(PendingRequests requests);
  /// Sets the policy, and refreshes what get_statistics returns.
  void post_refresh(const Policy& policy);
  DirectoryStatistics get_statistics() const { return statistics_.load(); }

 private:
  void serve_datagram(TimePoint now, const runtime::ReceivedDatagram& datagram);
  void reject_connection(const Endpoint& source);
  void update_filter();
  Duration measure_queue_delay(TimePoint now, const runtime::ReceivedDatagram& datagram);
  void schedule_sleep(TimePoint arrival_time);

  Policy policy_;
  crypto::SecureRandom random_;
  runtime::EventLoop loop_;
  runtime::SocketTransport transport_;
  Redirector redirector_;
  ConnectionRejecter rejecter_{loop_, transport_};
  FrontEnd front_end_;
  runtime::NodeDriver driver_;
  Guarded<DirectoryStatistics> statistics_;
  PassShareController pass_share_controller_;
  /// Of the socket's filter.
  double pass_share_ = 1;
  bool is_filter_attached_ = false;
  FloodState flood_state_;
  TimePoint next_buffer_check_time_;
  TimePoint last_arrival_time_;
  /// When the datagrams that are now in the UDP socket will have been read, by estimate.
  TimePoint backlog_end_time_;
  bool is_sleep_scheduled_ = false;
  std::atomic<std::uint32_t> posted_answer_count_ = 0;
};

/// Redirects the clients of a replica that has no store, on a thread of its own.
class RedirectLoop {
 public:
  /// Throws InputError if the address cannot be bound.
  RedirectLoop(const ReplicaConfig& config, const SupervisorState& state);

 private:
  runtime::EventLoop loop_;
  runtime::SocketTransport transport_;
  Redirector redirector_;
  std::optional<runtime::LoopThread> thread_;
};

}  // namespace cedarline::directory
