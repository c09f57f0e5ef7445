#include "directory/replica/front_end_loop.hpp"

#include <pthread.h>
#include <sys/socket.h>

#include <thread>

#include "base/result.hpp"
#include "directory/supervisor/event_log.hpp"
#include "runtime/descriptor_limit.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

/// For the whole replica. It needs a descriptor limit of 20,000.
constexpr std::size_t tcp_connections_max = 16'000;
/// For the peer and health ports at their limits, the connections to other replicas, and etcd.
constexpr std::size_t reserved_descriptor_count = 512;
/// A wake-up costs as much CPU time as several requests, and a request waits for its batch anyway.
/// So while datagrams arrive closer together than this, they are read only this often.
constexpr Duration receive_interval = 2ms;
/// About what a sign-in takes of the size that is set with SO_RCVBUF. It depends on the driver.
constexpr double buffer_size_per_sign_in = 640;

std::size_t get_connection_limit() {
  return runtime::fit_connection_count(tcp_connections_max, reserved_descriptor_count);
}

runtime::SocketTransport bind_transport(runtime::EventLoop& loop, const ReplicaConfig& config,
                                        const std::optional<QueueLayout>& layout = std::nullopt) {
  try {
    return {loop,
            {.address = config.client_listen_address,
             .reuses_port = layout && layout->front_end_count > 1,
             .extra_socket_count = layout ? layout->count_sockets_per_front_end() - 1 : 0,
             .priority_socket_count = layout ? layout->shard_count : 0,
             .batches_sends = true,
             .uses_kernel_timestamps = true,
             .socket_buffer_size = QueueLayout::buffer_size,
             .tcp_connections_max = get_connection_limit() / config.thread_count,
             .bind_timeout = runtime::process_exit_timeout}};
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

int check_buffer_size(int option_name, std::string_view setting) {
  const int size = runtime::measure_granted_buffer_size(option_name, QueueLayout::buffer_size);
  if (size < QueueLayout::buffer_size) {
    log_event("socket_buffer_small", {{"setting", setting},
                                      {"granted_bytes", size},
                                      {"requested_bytes", QueueLayout::buffer_size}});
  }
  return size;
}

}  // namespace

QueueLayout prepare_receive_queues(const ReplicaConfig& config) {
  // The sockets of a predecessor that is still exiting would shift the indexes in the group.
  runtime::EventLoop loop;
  bind_transport(loop, config);
  if (const std::size_t limit = get_connection_limit(); limit < tcp_connections_max) {
    log_event("open_file_limit_small", {{"tcp_connections_max", limit}});
  }
  check_buffer_size(SO_SNDBUF, "net.core.wmem_max");
  return plan_queues(config.thread_count, check_buffer_size(SO_RCVBUF, "net.core.rmem_max"));
}

FrontEndLoop::FrontEndLoop(DirectoryCore& core, std::uint32_t index, const ReplicaConfig& config,
                           const QueueLayout& layout, const SupervisorState& state,
                           const ServiceState& service, const std::atomic<bool>& is_up_to_date)
    : admission_(core.admission),
      layout_(layout),
      policy_(config.policy),
      transport_(bind_transport(loop_, config, layout)),
      redirector_(state, service, transport_),
      front_end_(core, index, policy_, transport_, random_),
      driver_(loop_, front_end_) {
  std::vector<sock_filter> program = build_steering_program(layout);
  is_steering_ = transport_.steer_datagrams(program);
  if (!is_steering_) {
    log_failure("steering_failed",
                "SO_ATTACH_REUSEPORT_CBPF was refused, so permits share the queues of sign-ins");
  }
  transport_.set_receiver([&](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    // A voter that has lost its quorum still counts as up to date. Witnesses' reports show the
    // lease that is left during an outage.
    if (has_type(datagram.bytes, DatagramType::witness_report) ||
        (is_up_to_date && service.history_fence->get_serving_version() &&
         !redirector_.has_recovery_advice_for(now, datagram.bytes))) {
      serve_datagram(now, datagram);
    } else {
      redirector_.handle_datagram(now, datagram.source, datagram.bytes);
    }
    if (datagram.source.protocol == Protocol::udp) {
      schedule_sleep(datagram.arrival_time);
    }
  });
}

void FrontEndLoop::serve_datagram(TimePoint now, const runtime::ReceivedDatagram& datagram) {
  front_end_.set_queue_sample(datagram.source.protocol == Protocol::udp
                                  ? QueueSample{now - datagram.arrival_time, datagram.drop_count}
                                  : QueueSample{});
  driver_.handle_datagram(now, datagram.source, datagram.bytes);
  if (front_end_.take_connection_rejection()) {
    transport_.drain_connection(datagram.source);
  }
}

void FrontEndLoop::apply_receive_limits(TimePoint now) {
  const auto [queue_size_max, excludes_probes, accept_interval] =
      admission_.get_receive_limits(now);
  if (!std::exchange(has_receive_limits_, queue_size_max.has_value()) && !queue_size_max) {
    return;
  }
  double buffer_size = QueueLayout::buffer_size;
  double backlog_size = SOMAXCONN;
  if (queue_size_max) {
    const double queue_size =
        std::max(*queue_size_max / layout_.front_end_count, ReceiveLimits::queue_size_min);
    buffer_size = std::min(buffer_size, queue_size * buffer_size_per_sign_in / layout_.shard_count);
    backlog_size = std::min(backlog_size, queue_size);
  }
  transport_.limit_accepts(accept_interval * layout_.front_end_count,
                           static_cast<int>(backlog_size));
  if (!is_steering_) {
    return;
  }
  for (auto index = layout_.shard_count; index < layout_.count_sockets_per_front_end(); ++index) {
    const bool is_excluded = queue_size_max && excludes_probes &&
                             index / layout_.shard_count == to_underlying(QueueClass::probe);
    transport_.set_receive_buffer_size(index, is_excluded ? 0 : static_cast<int>(buffer_size));
  }
}

// The sleep follows the current turn of the loop, unless a socket still has datagrams.
void FrontEndLoop::schedule_sleep(TimePoint arrival_time) {
  const TimePoint previous_time =
      std::exchange(last_arrival_time_, std::max(last_arrival_time_, arrival_time));
  if (arrival_time > previous_time + receive_interval || std::exchange(is_sleep_scheduled_, true)) {
    return;
  }
  loop_.post([this] {
    is_sleep_scheduled_ = false;
    if (posted_answer_count_ == 0 && !transport_.has_udp_backlog()) {
      transport_.flush_sends();
      const TimePoint end_time =
          std::min(last_arrival_time_ + receive_interval, front_end_.poll_timeout());
      std::this_thread::sleep_for(end_time - runtime::read_boot_clock());
    }
  });
}

void FrontEndLoop::run_until_stopped(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "front-end");
  const std::stop_callback stop_loop(stop_token, [this] { loop_.stop(); });
  loop_.run();
}

void FrontEndLoop::post_answers(PendingRequests requests) {
  ++posted_answer_count_;
  loop_.post([this, requests = std::move(requests)]() mutable {
    front_end_.answer_requests(runtime::read_boot_clock(), std::move(requests));
    driver_.update_timer();
    // After the transport has flushed the answers.
    loop_.post([this] { --posted_answer_count_; });
  });
}

void FrontEndLoop::post_refresh(const Policy& policy) {
  loop_.post([this, policy] {
    policy_ = policy;
    apply_receive_limits(runtime::read_boot_clock());
    statistics_.store(front_end_.get_statistics());
  });
}

RedirectLoop::RedirectLoop(const SupervisorState& state, const ServiceState& service)
    : transport_(bind_transport(loop_, service.config.load())),
      redirector_(state, service, transport_) {
  transport_.set_receiver([this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    redirector_.handle_datagram(now, datagram.source, datagram.bytes);
  });
  thread_.emplace(loop_);
}

}  // namespace cedarline::directory
