#include "link/uplink_scheduler.hpp"

#include <algorithm>

#include "base/ids.hpp"

namespace cedarline::link {
namespace {

/// The most that queued classes add to the delay of audio in the router.
constexpr Duration burst_duration = 10ms;
constexpr double uplink_share = 0.95;
/// Applies if the measured rate of relayed audio exceeds what the relay admitted.
constexpr double uplink_share_min = 0.25;
/// In each class, so that the queues take at most about 8 MB.
constexpr std::size_t queued_datagrams_max = 2048;
constexpr std::size_t udp_header_size = 28;
constexpr std::size_t tcp_header_size = 54;

}  // namespace

void UplinkScheduler::send(const Endpoint& destination, ByteView datagram) {
  const std::size_t wire_size =
      datagram.size() + (destination.protocol == Protocol::udp ? udp_header_size : tcp_header_size);
  const double rate_kbps = std::max(
      {uplink_share * uplink_kbps_ - reserved_kbps_, uplink_share_min * uplink_kbps_, 1.0});
  const Duration transmit_time =
      from_seconds(static_cast<double>(8 * wire_size) / (1000 * rate_kbps));
  idle_time_ = std::min(std::max(idle_time_, now_) + transmit_time, now_ + queue_delay_max / 2);
  transport_.send(destination, datagram);
}

void UplinkScheduler::send_in_class(const Endpoint& destination, ByteView datagram,
                                    TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::relayed_audio) {
    transport_.send(destination, datagram);
    return;
  }
  if (queued_count_ == 0 && idle_time_ <= now_ + burst_duration) {
    send(destination, datagram);
    return;
  }
  Queue& queue = queues_.at(to_underlying(traffic_class));
  if (queue.datagrams->size() < queued_datagrams_max) {
    queue.virtual_time = std::max(queue.virtual_time, virtual_time_);
    queue.datagrams.get_mutable().push_back(
        {destination, now_ + queue_delay_max, to_bytes(datagram)});
    ++queued_count_;
  }
}

void UplinkScheduler::advance_time(TimePoint now) {
  now_ = now;
  while (queued_count_ > 0 && idle_time_ <= now + burst_duration) {
    Queue& queue = *std::ranges::min_element(queues_, {}, [](const Queue& candidate) {
      return std::pair(candidate.datagrams->empty(), candidate.virtual_time);
    });
    if (const Datagram& datagram = queue.datagrams->front(); datagram.expiry >= now) {
      virtual_time_ = queue.virtual_time;
      queue.virtual_time +=
          static_cast<double>(datagram.bytes.size() + udp_header_size) / queue.weight;
      send(datagram.destination, datagram.bytes);
    }
    queue.datagrams.get_mutable().pop_front();
    --queued_count_;
  }
}

// Waiting for half of the burst sends several datagrams for each timer.
TimePoint UplinkScheduler::poll_timeout() const {
  return queued_count_ == 0 ? no_deadline : idle_time_ - burst_duration / 2;
}

bool UplinkScheduler::has_backlog(TrafficClass traffic_class) const {
  return !queues_.at(to_underlying(traffic_class)).datagrams->empty();
}

}  // namespace cedarline::link
