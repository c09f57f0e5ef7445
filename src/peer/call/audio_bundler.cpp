#include "peer/call/audio_bundler.hpp"

namespace cedarline::peer {

bool AudioBundler::has_room_for(std::size_t frame_size) const {
  return is_empty() || (payloads_.size() < call::frames_per_packet_max &&
                        std::max(frame_size, payloads_.front().size()) <= bundled_frame_size_max &&
                        byte_count_ + 1 + frame_size <= audio_frame_size_max);
}

void AudioBundler::add_frame(TimePoint now, const AudioFrame& frame) {
  if (is_empty()) {
    first_sequence_ = frame.sequence;
    deadline_ = now + call::low_rate_packet_interval;
  }
  payloads_.push_back(to_bytes(frame.payload));
  byte_count_ += 1 + frame.payload.size();
}

wire::Writer AudioBundler::take_packet() {
  const AudioBundler taken = std::exchange(*this, {});
  AudioBundle bundle;
  std::uint32_t sequence = taken.first_sequence_;
  for (const Bytes& payload : taken.payloads_) {
    bundle.push_back({sequence++, payload, true});
  }
  return bundle.size() == 1 ? encode_frame(bundle.front()) : encode_bundle(bundle);
}

}  // namespace cedarline::peer
