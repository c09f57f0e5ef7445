#include "audio/codec.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace cedarline::audio {
namespace {

/// Beyond 100 ms, extrapolated speech is worse than silence.
constexpr int concealed_frames_max = 5;

}  // namespace

Encoder::Encoder(int rate)
    : state_(opus_encoder_create(rate, 1, OPUS_APPLICATION_VOIP, nullptr), opus_encoder_destroy) {
  CEDARLINE_CHECK(state_ != nullptr);
  opus_encoder_ctl(state_.get(), OPUS_SET_BITRATE(encoded_bits_per_second));
  // In-band FEC stays off: at this constant rate it distorts lossless calls
  // (journal/decisions/voice.md).
  opus_encoder_ctl(state_.get(), OPUS_SET_VBR(0));
}

void Encoder::reduce_complexity() {
  opus_encoder_ctl(state_.get(), OPUS_SET_COMPLEXITY(1));
  opus_int32 rate = 0;
  opus_encoder_ctl(state_.get(), OPUS_GET_SAMPLE_RATE(&rate));
  // Opus then uses its cheaper transform codec at the full rate, which is ample for this bandwidth.
  if (rate == codec_sample_rates.front()) {
    opus_encoder_ctl(state_.get(), OPUS_SET_SIGNAL(OPUS_SIGNAL_MUSIC));
  }
}

void Encoder::set_frame_size_max(std::size_t size) {
  const auto bit_count = static_cast<int>(8 * std::min(size, encoded_frame_size));
  const int bitrate = bit_count * int{1s / audio_frame_interval};
  opus_int32 previous_bitrate = 0;
  opus_encoder_ctl(state_.get(), OPUS_GET_BITRATE(&previous_bitrate));
  // SILK narrows its bandwidth only in a pause, and until then mutes the frames that do not fit.
  if (bitrate < previous_bitrate) {
    opus_encoder_ctl(state_.get(), OPUS_RESET_STATE);
  }
  opus_encoder_ctl(state_.get(), OPUS_SET_BITRATE(bitrate));
}

Bytes Encoder::encode_frame(PcmView frame) {
  Bytes encoded(encoded_frame_size);
  const int size = opus_encode(state_.get(), frame.data(), static_cast<int>(frame.size()),
                               encoded.data(), encoded_frame_size);
  CEDARLINE_CHECK(size > 0);
  encoded.resize(size);
  return encoded;
}

Decoder::Decoder(int rate) : state_(opus_decoder_create(rate, 1, nullptr), opus_decoder_destroy) {
  CEDARLINE_CHECK(state_ != nullptr);
}

void Decoder::decode_frame(ByteView encoded, MutablePcmView frame) {
  const auto decode_bytes = [&](ByteView bytes) {
    const auto sample_count = static_cast<int>(frame.size());
    return opus_decode(state_.get(), bytes.data(), static_cast<int>(bytes.size()), frame.data(),
                       sample_count, /*decode_fec=*/0) == sample_count;
  };
  if (!encoded.empty() && decode_bytes(encoded)) {
    concealed_frame_count_ = 0;
  } else if (concealed_frame_count_ < concealed_frames_max && decode_bytes({})) {
    ++concealed_frame_count_;
  } else {
    std::ranges::fill(frame, 0);
  }
}

PcmFrame Decoder::decode_frame(ByteView encoded) {
  PcmFrame frame{};
  decode_frame(encoded, frame);
  return frame;
}

}  // namespace cedarline::audio
