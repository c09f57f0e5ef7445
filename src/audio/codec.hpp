#pragma once

#include <opus.h>

#include <memory>

#include "audio/pcm.hpp"
#include "base/bytes.hpp"

namespace cedarline::audio {

/// Constant, so that packet sizes tell a relay nothing about the speech.
inline constexpr int encoded_bits_per_second = 24'000;
inline constexpr std::size_t encoded_frame_size =
    encoded_bits_per_second / 8 * audio_frame_interval / 1s;
static_assert(encoded_frame_size <= audio_frame_size_max);

/// The two ends of a call may use different rates.
inline constexpr std::array codec_sample_rates{8'000, 12'000, 16'000, 24'000, 48'000};

class Encoder {
 public:
  /// `rate` is one of codec_sample_rates, and each frame lasts audio_frame_interval at that rate.
  explicit Encoder(int rate = sample_rate);
  /// For a process with many calls: a fifth of the CPU time or less
  /// (journal/decisions/sip-gateway.md).
  void reduce_complexity();
  /// Lowers the bit rate to frames of `size` bytes, or restores it.
  void set_frame_size_max(std::size_t size);
  Bytes encode_frame(PcmView frame);

 private:
  std::unique_ptr<OpusEncoder, decltype(&opus_encoder_destroy)> state_;
};

class Decoder {
 public:
  explicit Decoder(int rate = sample_rate);
  /// Conceals a frame that is empty, malformed or not audio_frame_interval long.
  void decode_frame(ByteView encoded, MutablePcmView frame);
  /// The same at sample_rate.
  PcmFrame decode_frame(ByteView encoded);

 private:
  std::unique_ptr<OpusDecoder, decltype(&opus_decoder_destroy)> state_;
  int concealed_frame_count_ = 0;
};

}  // namespace cedarline::audio
