#include "sip/transcoders.hpp"

// clang-format off
#include <spandsp/telephony.h>
#include <spandsp/bit_operations.h>
#include <spandsp/g711.h>
#include <spandsp/private/g711.h>
#include <spandsp/plc.h>
// clang-format on

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.hpp"

namespace cedarline::sip {
namespace {

/// In seconds of audio. It covers a fast clock, and the burst that follows a stall of the network.
constexpr Rate audio_duration_rate{.units_per_second = 1.05, .burst_units = 0.6};
/// A longer gap is a pause, which produce_frame fills.
constexpr int concealed_packet_count_max = 3;
/// A sequence number further behind means that the sender has restarted (RFC 3550, appendix A.1).
constexpr int reordered_packet_count_max = 100;
/// An Opus packet whose one frame of 20 ms is empty. Its decoder conceals it (RFC 6716, 3.2.1).
constexpr std::uint8_t empty_opus_packet = 0x78;

g711_state_t make_g711_state(Codec codec) {
  return {.mode = codec == Codec::pcmu ? G711_ULAW : G711_ALAW};
}

/// Returns a negative number for a malformed packet.
int count_opus_samples(ByteView packet) {
  return packet.empty() ? -1
                        : opus_packet_get_nb_samples(packet.data(), static_cast<int>(packet.size()),
                                                     audio::sample_rate);
}

}  // namespace

struct InboundTranscoder::G711Concealer {
  plc_state_t state{};
};

InboundTranscoder::InboundTranscoder(PayloadFormat format)
    : format_(format),
      rate_(get_clock_rate(format.codec)),
      opus_decoder_(format.codec == Codec::opus ? opus_decoder_create(rate_, 1, nullptr) : nullptr,
                    opus_decoder_destroy),
      encoder_(rate_),
      g711_concealer_(opus_decoder_ ? nullptr : std::make_shared<G711Concealer>()) {
  CEDARLINE_CHECK(opus_decoder_ != nullptr || format.codec != Codec::opus);
  encoder_.reduce_complexity();
}

void InboundTranscoder::add_packet(TimePoint now, const RtpPacket& packet) {
  // Every payload type takes sequence numbers.
  const std::optional<int> lost_count = advance_sequence(packet);
  const int sample_count =
      opus_decoder_ ? count_opus_samples(packet.payload) : static_cast<int>(packet.payload.size());
  if (!lost_count || packet.payload_type != format_.payload_type || sample_count <= 0 ||
      sample_count > rate_ * packet_duration_max / 1s) {
    return;
  }
  const int missing_count =
      *lost_count <= concealed_packet_count_max ? *lost_count * sample_count : 0;
  if (!duration_limiter_.try_consume(now, audio_duration_rate,
                                     static_cast<double>(missing_count + sample_count) / rate_)) {
    return;
  }
  if (missing_count > 0) {
    append_samples({}, missing_count);
  }
  append_samples(packet.payload, sample_count);

  const std::size_t frame_size = audio::count_frame_samples(rate_);
  audio::PcmView remaining = samples_;
  for (; remaining.size() >= frame_size; remaining = remaining.subspan(frame_size)) {
    Bytes frame(frame_size * sizeof(std::int16_t));
    std::memcpy(frame.data(), remaining.data(), frame.size());
    jitter_buffer_.insert_frame(decoded_frame_count_++, std::move(frame));
  }
  samples_.erase(samples_.begin(), samples_.end() - std::ssize(remaining));
}

Bytes InboundTranscoder::produce_frame() {
  const int frame_size = static_cast<int>(audio::count_frame_samples(rate_));
  audio::PcmFrame samples{};
  const Bytes frame = jitter_buffer_.pop_frame();
  if (!frame.empty()) {
    std::memcpy(samples.data(), frame.data(), frame.size());
    if (g711_concealer_) {
      plc_rx(&g711_concealer_->state, samples.data(), frame_size);
    }
  } else {
    ++concealed_frame_count_;
    if (g711_concealer_) {
      // SpanDSP would rotate its ring buffer by a memcpy of overlapping ranges.
      plc_state_t& state = g711_concealer_->state;
      std::ranges::rotate(state.history, state.history + state.buf_ptr);
      state.buf_ptr = 0;
      plc_fillin(&state, samples.data(), frame_size);
    } else if (opus_decode(opus_decoder_.get(), nullptr, 0, samples.data(), frame_size,
                           /*decode_fec=*/0) != frame_size) {
      samples.fill(0);
    }
  }
  return encoder_.encode_frame(audio::PcmView(samples).first(frame_size));
}

std::optional<int> InboundTranscoder::advance_sequence(const RtpPacket& packet) {
  const bool is_same_source = std::exchange(source_id_, packet.source_id) == packet.source_id;
  const int distance = is_same_source ? static_cast<std::int16_t>(packet.sequence - sequence_) : 1;
  if (distance <= 0 && distance >= -reordered_packet_count_max) {
    return std::nullopt;
  }
  sequence_ = packet.sequence;
  return std::max(distance - 1, 0);
}

void InboundTranscoder::append_samples(ByteView payload, int sample_count) {
  // What no decoder overwrites is silence.
  samples_.resize(samples_.size() + sample_count);
  std::int16_t* const output = &*(samples_.end() - sample_count);
  const auto payload_size = static_cast<int>(payload.size());
  if (!opus_decoder_) {
    g711_state_t state = make_g711_state(format_.codec);
    g711_decode(&state, output, payload.data(), payload_size);
  } else if (opus_decode(opus_decoder_.get(), payload.data(), payload_size, output, sample_count,
                         /*decode_fec=*/0) != sample_count) {
    std::fill_n(output, sample_count, 0);
  }
}

OutboundTranscoder::OutboundTranscoder(Codec codec) : codec_(codec) {
  if (codec != Codec::opus) {
    decoder_.emplace(get_clock_rate(codec));
  }
}

Bytes OutboundTranscoder::convert_frame(ByteView frame) {
  if (!decoder_) {
    return count_opus_samples(frame) == audio::frame_sample_count ? to_bytes(frame)
                                                                  : Bytes{empty_opus_packet};
  }
  std::array<std::int16_t, audio::count_frame_samples(get_clock_rate(Codec::pcmu))> samples{};
  decoder_->decode_frame(frame, samples);
  Bytes payload(samples.size());
  g711_state_t state = make_g711_state(codec_);
  g711_encode(&state, payload.data(), samples.data(), samples.size());
  return payload;
}

}  // namespace cedarline::sip
