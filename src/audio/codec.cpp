#include "audio/codec.hpp"

#include "base/check.hpp"

namespace cedarline::audio {
namespace {

/// Makes the encoder embed a coarse copy of each speech frame in the next one.
constexpr int expected_loss_percent = 10;
/// Beyond 100 ms, extrapolated speech is worse than silence.
constexpr int concealed_frames_max = 5;

}  // namespace

Encoder::Encoder()
    : state_(opus_encoder_create(sample_rate, 1, OPUS_APPLICATION_VOIP, nullptr),
             opus_encoder_destroy) {
  CEDARLINE_CHECK(state_ != nullptr);
  opus_encoder_ctl(state_.get(), OPUS_SET_BITRATE(encoded_bits_per_second));
  opus_encoder_ctl(state_.get(), OPUS_SET_VBR(0));
  opus_encoder_ctl(state_.get(), OPUS_SET_INBAND_FEC(1));
  opus_encoder_ctl(state_.get(), OPUS_SET_PACKET_LOSS_PERC(expected_loss_percent));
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

PcmFrame Decoder::decode_frame(const Playout& playout) {
  PcmFrame frame{};
  const auto decode_bytes = [&](ByteView bytes, bool uses_redundancy) {
    return opus_decode(state_.get(), bytes.data(), static_cast<int>(bytes.size()), frame.data(),
                       frame_sample_count, uses_redundancy ? 1 : 0) == frame_sample_count;
  };
  if (!playout.frame.empty() && decode_bytes(playout.frame, playout.is_successor)) {
    concealed_frame_count_ = 0;
    return frame;
  }
  if (concealed_frame_count_ < concealed_frames_max && decode_bytes({}, false)) {
    ++concealed_frame_count_;
    return frame;
  }
  return {};
}

}  // namespace cedarline::audio
