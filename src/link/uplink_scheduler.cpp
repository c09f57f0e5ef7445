#include "link/uplink_scheduler.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/ids.hpp"

namespace cedarline::link {
namespace {

/// The most that queued classes add to the delay of audio in the router.
constexpr Duration signalling_burst_duration = 40ms;
/// Presence alone stays so far below it that no signal waits behind its large datagrams.
constexpr Duration presence_burst_duration = 10ms;
/// In each class, so that the queues take at most about 11 MB.
constexpr std::size_t queued_datagrams_max = 2048;
constexpr std::size_t tcp_header_size = 54;
constexpr Duration rate_averaging_time = 3s;
constexpr Duration rate_decay_interval = 100ms;

double to_kbits(std::size_t size) { return static_cast<double>(8 * size) / 1000; }

}  // namespace

std::size_t UplinkScheduler::transmit_datagram(const Endpoint& destination, ByteView datagram,
                                               std::optional<TrafficClass> traffic_class) {
  const std::size_t wire_size =
      datagram.size() + (destination.protocol == Protocol::udp ? udp_header_size : tcp_header_size);
  const double rate_increase = to_kbits(wire_size) / to_seconds(rate_averaging_time);
  sent_byte_count_ += wire_size;
  sent_rates_.total_kbps += rate_increase;
  if (traffic_class == TrafficClass::presence) {
    sent_rates_.presence_kbps += rate_increase;
  } else if (traffic_class == TrafficClass::relayed_audio) {
    relayed_byte_count_ += wire_size;
  } else if (traffic_class) {
    sent_rates_.signalling_kbps += rate_increase;
  }
  if (send_observer_) {
    send_observer_(now_, destination, datagram);
  }
  transport_.send(destination, datagram);
  return wire_size;
}

Duration UplinkScheduler::get_transmit_time(std::size_t wire_size) const {
  return from_seconds(to_kbits(wire_size) / (paced_share * uplink_kbps_));
}

void UplinkScheduler::send_paced(const Endpoint& destination, ByteView datagram,
                                 TrafficClass traffic_class) {
  idle_time_ = std::max(idle_time_, now_) +
               get_transmit_time(transmit_datagram(destination, datagram, traffic_class));
}

void UplinkScheduler::send(const Endpoint& destination, ByteView datagram) {
  charge_unpaced(transmit_datagram(destination, datagram, std::nullopt));
}

void UplinkScheduler::charge_unpaced(std::size_t wire_size) {
  const double charged_kbps = (1 - queued_share_min) * paced_share * uplink_kbps_;
  if (!unpaced_charge_limiter_.try_consume(
          now_,
          {charged_kbps, std::max(charged_kbps * to_seconds(queue_delay_max), to_kbits(wire_size))},
          to_kbits(wire_size))) {
    return;
  }
  const TimePoint start_time = std::max(idle_time_, now_);
  idle_time_ = std::min(start_time + get_transmit_time(wire_size),
                        std::max(start_time, now_ + queue_delay_max / 2));
}

void UplinkScheduler::send_in_class(const Endpoint& destination, ByteView datagram,
                                    TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::relayed_audio || !is_pacing_) {
    charge_unpaced(transmit_datagram(destination, datagram, traffic_class));
    return;
  }
  if (traffic_class == TrafficClass::presence
          ? is_idle() && idle_time_ <= now_ + presence_burst_duration
          : !has_signalling_backlog() && idle_time_ <= now_ + signalling_burst_duration) {
    send_paced(destination, datagram, traffic_class);
    return;
  }
  Queue& queue = queues_.at(to_underlying(traffic_class));
  if (queue.datagrams->size() < queued_datagrams_max) {
    Share& share = shares_.at(queue.share_index);
    share.virtual_time = std::max(share.virtual_time, virtual_time_);
    queue.datagrams.get_mutable().push_back(
        {destination, now_ + queue_delay_max, to_bytes(datagram)});
    ++queued_count_;
  } else {
    ++shed_datagram_count_;
  }
}

void UplinkScheduler::advance_time(TimePoint now) {
  now_ = now;
  if (now - rate_decay_time_ >= rate_decay_interval) {
    const double factor = std::exp(-to_seconds(now - std::exchange(rate_decay_time_, now)) /
                                   to_seconds(rate_averaging_time));
    sent_rates_ = {factor * sent_rates_.total_kbps, factor * sent_rates_.signalling_kbps,
                   factor * sent_rates_.presence_kbps};
  }
  for (Queue& queue : queues_) {
    while (queued_count_ > 0 && !queue.datagrams->empty() &&
           queue.datagrams->front().expiry < now) {
      queue.datagrams.get_mutable().pop_front();
      --queued_count_;
      ++shed_datagram_count_;
    }
  }
  while (queued_count_ > 0 && idle_time_ <= now + get_burst_duration()) {
    Queue& queue = *std::ranges::min_element(queues_, {}, [this](const Queue& candidate) {
      return std::pair(candidate.datagrams->empty(),
                       shares_.at(candidate.share_index).virtual_time);
    });
    const Datagram& datagram = queue.datagrams->front();
    Share& share = shares_.at(queue.share_index);
    virtual_time_ = share.virtual_time;
    share.virtual_time +=
        static_cast<double>(datagram.bytes.size() + udp_header_size) / share.weight;
    send_paced(datagram.destination, datagram.bytes,
               static_cast<TrafficClass>(&queue - queues_.data()));
    queue.datagrams.get_mutable().pop_front();
    --queued_count_;
  }
}

// Waiting for a part of the burst sends several datagrams for each timer.
TimePoint UplinkScheduler::poll_timeout() const {
  return queued_count_ == 0 ? no_deadline
                            : idle_time_ - get_burst_duration() + presence_burst_duration / 2;
}

bool UplinkScheduler::has_signalling_backlog() const {
  return has_backlog(TrafficClass::relay_setup) || has_backlog(TrafficClass::call_setup) ||
         has_backlog(TrafficClass::attachment);
}

Duration UplinkScheduler::get_burst_duration() const {
  return has_signalling_backlog() ? signalling_burst_duration : presence_burst_duration;
}

bool UplinkScheduler::has_backlog(TrafficClass traffic_class) const {
  return !queues_.at(to_underlying(traffic_class)).datagrams->empty();
}

Duration UplinkScheduler::get_queue_delay(TrafficClass traffic_class) const {
  const std::deque<Datagram>& datagrams = *queues_.at(to_underlying(traffic_class)).datagrams;
  return datagrams.empty() ? Duration{} : now_ + queue_delay_max - datagrams.front().expiry;
}

}  // namespace cedarline::link
