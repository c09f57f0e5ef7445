#include "packet_window.hpp"

#include <cstring>
#include <numeric>
#include <utility>

#include <fmt/format.h>

namespace cedarline::bench {
namespace {

/// An older packet no longer counts as in flight, so that losses do not shrink the window.
constexpr Duration loss_timeout = 100ms;

}  // namespace

PacketWindow::PacketWindow(runtime::EventLoop& loop, const Options& options,
                           std::size_t payload_size, Sender sender)
    : loop_(loop), options_(options), sender_(std::move(sender)), payload_(payload_size) {}

Totals PacketWindow::generate_load() {
  wait_for_start(loop_);
  end_time_ = runtime::read_boot_clock() + options_.duration;
  while (totals_.offered_count < options_.in_flight_count) {
    send_packet();
  }
  wait_until(loop_, options_.duration + loss_timeout, [this] {
    const TimePoint now = runtime::read_boot_clock();
    replace_overdue_packets(now);
    return now >= end_time_ && totals_.succeeded_count == totals_.offered_count;
  });
  return totals_;
}

void PacketWindow::replace_overdue_packets(TimePoint now) {
  for (; now < end_time_ && first_open_number_ < send_times_.size(); ++first_open_number_) {
    if (const TimePoint send_time = send_times_[first_open_number_]; send_time != no_deadline) {
      if (now - send_time < loss_timeout) {
        return;
      }
      send_packet();
    }
  }
}

ByteView PacketWindow::make_payload(std::uint64_t packet_number) {
  std::iota(payload_.begin(), payload_.end(), static_cast<std::uint8_t>(packet_number));
  std::memcpy(payload_.data(), &packet_number, sizeof(packet_number));
  return payload_;
}

void PacketWindow::send_packet() {
  const std::uint64_t packet_number = totals_.offered_count++;
  send_times_.push_back(runtime::read_boot_clock());
  sender_(packet_number % options_.user_count, make_payload(packet_number));
}

void PacketWindow::receive_packet(std::uint32_t sender_index, ByteView payload) {
  std::uint64_t packet_number = 0;
  std::memcpy(&packet_number, payload.data(), std::min(payload.size(), sizeof(packet_number)));
  if (packet_number >= send_times_.size() || send_times_[packet_number] == no_deadline ||
      packet_number % options_.user_count != sender_index ||
      !std::ranges::equal(payload, make_payload(packet_number))) {
    throw std::runtime_error(fmt::format("packet {} from user {} is corrupt, misrouted or repeated",
                                         packet_number, sender_index));
  }
  const TimePoint now = runtime::read_boot_clock();
  totals_.latency.add_sample(now - std::exchange(send_times_[packet_number], no_deadline));
  ++totals_.succeeded_count;
  if (now < end_time_ && packet_number >= first_open_number_) {
    loop_.post([this] { send_packet(); });
  }
}

}  // namespace cedarline::bench
