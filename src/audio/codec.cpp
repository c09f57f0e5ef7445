#include "audio/codec.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace cedarline::audio {
namespace {

/// Beyond 100 ms, extrapolated speech is worse than silence.
constexpr int concealed_frames_max = 5;

}  // namespace

Encoder::Encoder()
    : state_(opus_encoder_create(sample_rate, 1, OPUS_APPLICATION_VOIP, nullptr),
             opus_encoder_destroy) {
  CEDARLINE_CHECK(state_ != nullptr);
  opus_encoder_ctl(state_.get(), OPUS_SET_BITRATE(encoded_bits_per_second));
  // In-band FEC stays off: at this constant rate it distorts lossless calls (journal/voice.md).
  opus_encoder_ctl(state_.get(), OPUS_SET_VBR(0));
}

void Encoder::set_frame_size_max(std::size_t size) {
  const auto bit_count = static_cast<int>(8 * std::min(size, encoded_frame_size));
  opus_encoder_ctl(state_.get(), OPUS_SET_BITRATE(bit_count * int{1s / audio_frame_interval}));
}

Bytes Encoder::encode_frame(const PcmFrame& frame) {
  Bytes encoded(encoded_frame_size);
  const int size = opus_encode(state_.get(), frame.data(), frame_sample_count, encoded.data(),
                               encoded_frame_size);
  CEDARLINE_CHECK(size > 0);
  encoded.resize(size);
  return encoded;
}

Decoder::Decoder() : state_(opus_decoder_create(sample_rate, 1, nullptr), opus_decoder_destroy) {
  CEDARLINE_CHECK(state_ != nullptr);
}

PcmFrame Decoder::decode_frame(ByteView encoded) {
  PcmFrame frame{};
  const auto decode_bytes = [&](ByteView bytes) {
    return opus_decode(state_.get(), bytes.data(), static_cast<int>(bytes.size()), frame.data(),
                       frame_sample_count, /*decode_fec=*/0) == frame_sample_count;
  };
  if (!encoded.empty() && decode_bytes(encoded)) {
    concealed_frame_count_ = 0;
    return frame;
  }
  if (concealed_frame_count_ < concealed_frames_max && decode_bytes({})) {
    ++concealed_frame_count_;
    return frame;
  }
  return {};
}

}  // namespace cedarline::audio
