#pragma once

#include <deque>

#include "base/bytes.hpp"
#include "generators.hpp"

namespace cedarline::bench {

/// What a relay forwards, without its own header.
inline constexpr std::size_t relayed_packet_size = 100;

/// A closed loop of packets: each one that arrives is checked, and lets the next user in turn send.
/// The sends follow all receives of a loop iteration, so every server gets the same bursts.
class PacketWindow {
 public:
  using Sender = std::function<void(std::uint32_t sender_index, ByteView payload)>;

  PacketWindow(runtime::EventLoop& loop, const Options& options, std::size_t payload_size,
               Sender sender);

  Totals generate_load();

  /// Throws unless `payload` is an intact packet of that sender that has not arrived before.
  void receive_packet(std::uint32_t sender_index, ByteView payload);

 private:
  void send_packet();
  void replace_overdue_packets(TimePoint now);
  ByteView make_payload(std::uint64_t packet_number);

  runtime::EventLoop& loop_;
  const Options& options_;
  Sender sender_;
  Bytes payload_;
  /// By packet number; no_deadline once the packet has arrived.
  std::deque<TimePoint> send_times_;
  /// The packets before this one have arrived or have been replaced.
  std::uint64_t first_open_number_ = 0;
  TimePoint end_time_;
  Totals totals_;
};

}  // namespace cedarline::bench
