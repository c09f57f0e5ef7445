// Uncompressed audio: mono, 16 bits, 48 kHz, in frames of audio_frame_interval.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/constants.hpp"

namespace cedarline::audio {

inline constexpr int sample_rate = 48'000;
inline constexpr int frame_sample_count = sample_rate * audio_frame_interval / 1s;

using PcmFrame = std::array<std::int16_t, frame_sample_count>;
/// Samples at a rate that the user of the span states.
using PcmView = std::span<const std::int16_t>;
using MutablePcmView = std::span<std::int16_t>;

constexpr std::size_t count_frame_samples(int rate) { return rate * audio_frame_interval / 1s; }

/// Sources and sinks do not wait for samples or room, and throw std::runtime_error when they fail
/// for good.
class Source {
 public:
  virtual ~Source() = default;
  /// Returns silence where it has no samples.
  virtual PcmFrame read_frame() = 0;
};

class Sink {
 public:
  virtual ~Sink() = default;
  virtual void write_frame(const PcmFrame& frame) = 0;
};

}  // namespace cedarline::audio
