#include "harness/simulator/simulated_processor.hpp"

#include "harness/engine/model_suite.hpp"

namespace cedarline::harness {
namespace {

// Estimates from docs/performance.md. A datagram's includes its system call and its cipher.
constexpr Duration datagram_cpu_time = 8us;
constexpr Duration public_key_cpu_time = 75us;
/// About what the peer's socket buffer of 1 MiB holds.
constexpr std::size_t socket_queue_size_max = 2048;

}  // namespace

void SimulatedProcessor::enqueue_packet(TimePoint now, const Endpoint& source, ByteView datagram) {
  if (socket_queue_.size() < socket_queue_size_max) {
    socket_queue_.push_back({now, source, to_bytes(datagram)});
  }
}

void SimulatedProcessor::charge_sent_datagram() { charged_time_ += datagram_cpu_time; }

void SimulatedProcessor::run_host(TimePoint now, Host& host) {
  if (now < idle_time_) {
    return;
  }
  const std::int64_t previous_operation_count = get_public_key_operation_count();
  if (host.poll_timeout() <= now) {
    host.handle_timeout(now);
  }
  if (!socket_queue_.empty()) {
    const QueuedPacket& packet = socket_queue_.front();
    charged_time_ += datagram_cpu_time;
    host.set_queue_delay(now, now - packet.arrival_time);
    host.handle_packet(now, listening_mapping, packet.source, packet.datagram);
    socket_queue_.pop_front();
  }
  charged_time_ +=
      public_key_cpu_time * (get_public_key_operation_count() - previous_operation_count);
  idle_time_ = now + from_seconds(to_seconds(std::exchange(charged_time_, {})) / core_share_);
}

TimePoint SimulatedProcessor::poll_timeout(const Host& host) const {
  return socket_queue_.empty() ? std::max(idle_time_, host.poll_timeout()) : idle_time_;
}

}  // namespace cedarline::harness
