// The low rate, which a call uses while an uplink or its relay has no room for the full rate.
#pragma once

#include "base/constants.hpp"
#include "protocol/call/datagrams.hpp"

namespace cedarline::call {

inline constexpr std::size_t ip_udp_header_size = 28;

/// 8 kbit/s.
inline constexpr std::size_t low_rate_frame_size = 20;
/// 120 ms. The headers of a packet are three times as large as one such frame.
inline constexpr std::size_t frames_per_packet_max = 6;
inline constexpr Duration low_rate_packet_interval =
    int{frames_per_packet_max} * audio_frame_interval;

/// Returns the size on the wire, over UDP, of a packet with `payload_size` bytes of audio.
constexpr std::size_t get_audio_wire_size(std::size_t payload_size) {
  return ip_udp_header_size + prefix_size + packet_size_max - audio_frame_size_max + payload_size;
}

/// What one end sends at the low rate, with a margin for a fast clock.
inline constexpr double low_rate_kbps = 14;
static_assert(8 * get_audio_wire_size(frames_per_packet_max * (1 + low_rate_frame_size)) <
              low_rate_kbps * (low_rate_packet_interval / 1ms));

/// A relay that demands the low rate carries the full rate this much longer. The ends need that
/// time to change their encoders, or to move to their standby.
inline constexpr Duration rate_limit_grace = 700ms;

}  // namespace cedarline::call
