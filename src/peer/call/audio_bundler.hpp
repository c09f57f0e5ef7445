#pragma once

#include "peer/call/call_frames.hpp"

namespace cedarline::peer {

/// Collects the consecutive frames of one packet of the low rate.
class AudioBundler {
 public:
  bool is_empty() const { return payloads_.empty(); }
  /// An empty bundler has room for any frame.
  bool has_room_for(std::size_t frame_size) const;
  /// Needs has_room_for(frame.payload.size()).
  void add_frame(TimePoint now, const AudioFrame& frame);
  /// Returns when the packet is sent although it has room; no_deadline if it is empty.
  TimePoint get_deadline() const { return deadline_; }
  /// Returns the plaintext of the packet, and becomes empty. Needs !is_empty().
  wire::Writer take_packet();

 private:
  absl::InlinedVector<Bytes, call::frames_per_packet_max> payloads_;
  /// Of payloads_, each with its size byte.
  std::size_t byte_count_ = 0;
  std::uint32_t first_sequence_ = 0;
  TimePoint deadline_ = no_deadline;
};

}  // namespace cedarline::peer
