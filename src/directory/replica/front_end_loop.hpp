#pragma once

#include <atomic>
#include <stop_token>

#include "crypto/secure_random.hpp"
#include "directory/core/front_end.hpp"
#include "directory/replica/receive_queues.hpp"
#include "directory/replica/redirector.hpp"
#include "directory/replica/service_state.hpp"
#include "runtime/loop_thread.hpp"
#include "runtime/node_driver.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::directory {

/// Waits until no other socket has the replica's address, and warns if the kernel's buffers or
/// the descriptor limit are small. Throws InputError if the address cannot be bound.
QueueLayout prepare_receive_queues(const ReplicaConfig& config);

/// One FrontEnd with its own event loop and sockets. The kernel divides the clients among the loops
/// of a replica by source address.
class FrontEndLoop {
 public:
  /// Clients are redirected unless `is_up_to_date`. Throws InputError if the address cannot be
  /// bound. The loops are constructed in the order of `index`.
  FrontEndLoop(DirectoryCore& core, std::uint32_t index, const ReplicaConfig& config,
               const QueueLayout& layout, const SupervisorState& state, const ServiceState& service,
               const std::atomic<bool>& is_up_to_date);

  void run_until_stopped(const std::stop_token& stop_token);

  // Any thread may call these.

  void post_answers(PendingRequests requests);
  /// Sets the policy, and refreshes what get_statistics returns.
  void post_refresh(const Policy& policy);
  DirectoryStatistics get_statistics() const { return statistics_.load(); }

 private:
  void serve_datagram(TimePoint now, const runtime::ReceivedDatagram& datagram);
  void apply_receive_limits(TimePoint now);
  void schedule_sleep(TimePoint arrival_time);

  const Admission& admission_;
  QueueLayout layout_;
  Policy policy_;
  crypto::SecureRandom random_;
  runtime::EventLoop loop_;
  runtime::SocketTransport transport_;
  Redirector redirector_;
  FrontEnd front_end_;
  runtime::NodeDriver driver_;
  Guarded<DirectoryStatistics> statistics_;
  bool is_steering_ = false;
  bool has_receive_limits_ = false;
  TimePoint last_arrival_time_;
  bool is_sleep_scheduled_ = false;
  std::atomic<std::uint32_t> posted_answer_count_ = 0;
};

/// Redirects the clients of a replica that has no store, on a thread of its own.
class RedirectLoop {
 public:
  /// Throws InputError if the address cannot be bound.
  RedirectLoop(const SupervisorState& state, const ServiceState& service);

 private:
  runtime::EventLoop loop_;
  runtime::SocketTransport transport_;
  Redirector redirector_;
  std::optional<runtime::LoopThread> thread_;
};

}  // namespace cedarline::directory
