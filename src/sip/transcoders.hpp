// Conversion between RTP payloads and Cedarline's frames of 20 ms, without I/O.
#pragma once

#include "audio/codec.hpp"
#include "audio/jitter_buffer.hpp"
#include "base/rate_limiter.hpp"
#include "sip/codecs.hpp"
#include "sip/rtp_packet.hpp"

namespace cedarline::sip {

inline constexpr Duration packet_duration_max = 120ms;

/// From SIP to Cedarline. It yields one frame of a constant size in each interval, and so encodes
/// Opus again too: the sizes, pauses and timing of a phone's packets would reveal the speech to
/// relays, and would not follow the low rate.
class InboundTranscoder {
 public:
  explicit InboundTranscoder(PayloadFormat format);

  const PayloadFormat& get_format() const { return format_; }
  void set_frame_size_max(std::size_t size) { encoder_.set_frame_size_max(size); }
  /// Conceals lost packets. Drops one that is late, malformed, of another payload type, or ahead of
  /// real time.
  void add_packet(TimePoint now, const RtpPacket& packet);
  /// Call it every 20 ms. It conceals a frame that the jitter buffer lacks.
  Bytes produce_frame();
  void clear_buffer() {
    samples_.clear();
    jitter_buffer_ = {};
  }
  std::uint32_t get_decoded_frame_count() const { return decoded_frame_count_; }
  std::uint32_t get_concealed_frame_count() const { return concealed_frame_count_; }

 private:
  struct G711Concealer;

  /// Returns how many packets are missing before `packet`, or nothing if it is late.
  std::optional<int> advance_sequence(const RtpPacket& packet);
  /// An empty `payload` is concealed.
  void append_samples(ByteView payload, int sample_count);

  PayloadFormat format_;
  int rate_;
  /// Null for G.711.
  std::unique_ptr<OpusDecoder, decltype(&opus_decoder_destroy)> opus_decoder_;
  audio::Encoder encoder_;
  /// Opus has its decoder for that.
  std::shared_ptr<G711Concealer> g711_concealer_;
  /// Less than a frame, between packets.
  std::vector<std::int16_t> samples_;
  /// Its frames are PCM.
  audio::JitterBuffer jitter_buffer_;
  std::uint32_t decoded_frame_count_ = 0;
  std::uint32_t concealed_frame_count_ = 0;
  RateLimiter duration_limiter_;
  std::optional<std::uint32_t> source_id_;
  std::uint16_t sequence_ = 0;
};

/// From Cedarline to SIP. Opus passes unchanged.
class OutboundTranscoder {
 public:
  explicit OutboundTranscoder(Codec codec);

  /// Returns a payload of 20 ms, also if `frame` is missing (empty) or malformed.
  Bytes convert_frame(ByteView frame);

 private:
  Codec codec_;
  /// Only for G.711.
  std::optional<audio::Decoder> decoder_;
};

}  // namespace cedarline::sip
