#include "harness/emulator/uplink_queue.hpp"

#include <cmath>

namespace cedarline::harness {
namespace {

/// A relayed voice frame with its headers.
constexpr std::size_t background_packet_size = 160;

double get_transmission_seconds(std::size_t size, std::uint32_t kbps) {
  return static_cast<double>(size) * 8 / (kbps * 1000.0);
}

}  // namespace

std::optional<Duration> UplinkQueue::enqueue_packet(TimePoint now, std::size_t size,
                                                    Random& random) {
  advance_time(now, random);
  return try_add_packet(size) ? std::optional(backlog_) : std::nullopt;
}

void UplinkQueue::set_cross_traffic(TimePoint now, double share, Random& random) {
  if (share != other_traffic_->cross_traffic_share) {
    advance_time(now, random);
    other_traffic_.get_mutable().cross_traffic_share = share;
  }
}

void UplinkQueue::set_background_load(TimePoint now, std::uint32_t kbps, Random& random) {
  if (kbps != other_traffic_->background_kbps) {
    advance_time(now, random);
    other_traffic_.get_mutable().background_kbps = kbps;
    schedule_background_packet(now, random);
  }
}

void UplinkQueue::advance_time(TimePoint now, Random& random) {
  while (other_traffic_->next_background_time <= now) {
    const TimePoint time = other_traffic_->next_background_time;
    drain_backlog(time);
    try_add_packet(background_packet_size);
    schedule_background_packet(time, random);
  }
  drain_backlog(now);
}

void UplinkQueue::drain_backlog(TimePoint now) {
  if (now > backlog_time_) {
    const double free_share = 1 - other_traffic_->cross_traffic_share;
    backlog_ -= std::min(backlog_, from_seconds(to_seconds(now - backlog_time_) * free_share));
    backlog_time_ = now;
  }
}

bool UplinkQueue::try_add_packet(std::size_t size) {
  if (backlog_ > delay_max_) {
    return false;
  }
  backlog_ += from_seconds(get_transmission_seconds(size, rate_kbps_));
  return true;
}

void UplinkQueue::schedule_background_packet(TimePoint after, Random& random) {
  OtherTraffic& traffic = other_traffic_.get_mutable();
  traffic.next_background_time = no_deadline;
  if (traffic.background_kbps > 0) {
    const double mean = get_transmission_seconds(background_packet_size, traffic.background_kbps);
    traffic.next_background_time =
        after + from_seconds(-std::log1p(-random.draw_fraction()) * mean);
  }
}

}  // namespace cedarline::harness
