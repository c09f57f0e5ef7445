#include "directory/replica/front_end_loop.hpp"

#include "base/result.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

constexpr int socket_buffer_size = 8 << 20;
/// For the whole replica. Leaves descriptors for the store under a limit of 20,000.
constexpr std::size_t tcp_connections_max = 16'000;

runtime::SocketTransport bind_transport(runtime::EventLoop& loop, const ReplicaConfig& config) {
  try {
    return {loop,
            {.address = config.client_listen_address,
             .reuses_port = config.thread_count > 1,
             .batches_sends = true,
             .uses_kernel_timestamps = true,
             .socket_buffer_size = socket_buffer_size,
             .tcp_connections_max = tcp_connections_max / config.thread_count,
             .bind_timeout = runtime::process_exit_timeout}};
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

}  // namespace

FrontEndLoop::FrontEndLoop(DirectoryCore& core, std::uint32_t index, const ReplicaConfig& config,
                           const std::atomic<bool>& is_caught_up)
    : policy_(config.policy),
      transport_(bind_transport(loop_, config)),
      front_end_(core, index, policy_, transport_, random_),
      driver_(loop_, front_end_) {
  transport_.set_receiver([&](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    if (is_caught_up) {
      front_end_.set_queue_delay(now - datagram.arrival_time);
      driver_.handle_datagram(now, datagram.source, datagram.bytes);
    }
  });
}

void FrontEndLoop::run_until_stopped(const std::stop_token& stop_token) {
  const std::stop_callback stop_loop(stop_token, [this] { loop_.stop(); });
  loop_.run();
}

void FrontEndLoop::post_answers(PendingRequests requests) {
  loop_.post([this, requests = std::move(requests)]() mutable {
    front_end_.answer_requests(runtime::read_boot_clock(), std::move(requests));
    driver_.update_timer();
  });
}

void FrontEndLoop::post_refresh(const Policy& policy) {
  loop_.post([this, policy] {
    policy_ = policy;
    statistics_.store(front_end_.get_statistics());
  });
}

}  // namespace cedarline::directory
