#include "sip/transcoders.hpp"

#include <gmock/gmock.h>

namespace cedarline::sip {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

TEST(RtpPacket, SkipsContributorsExtensionAndPadding) {
  const Bytes datagram{0xb1, 0x88, 1,    2,    0, 0, 0, 3, 0, 0, 0, 4, 9, 9,
                       9,    9,    0xbe, 0xde, 0, 1, 9, 9, 9, 9, 7, 8, 0, 2};
  const RtpPacket packet = parse_rtp_packet(datagram).value();
  EXPECT_THAT(encode_rtp_packet(packet),
              ElementsAre(0x80, 0x88, 1, 2, 0, 0, 0, 3, 0, 0, 0, 4, 7, 8));
  EXPECT_EQ(packet.sequence, 0x102);
  for (std::size_t size = 0; size < 24; ++size) {
    EXPECT_FALSE(parse_rtp_packet(ByteView(datagram).first(size))) << size;
  }
  EXPECT_FALSE(parse_rtp_packet(ByteView(datagram).first(26))) << "the padding is too long";
  EXPECT_FALSE(parse_rtp_packet(Bytes{0x80, 200, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0})) << "RTCP";
}

class InboundTranscoderTest : public ::testing::Test {
 protected:
  /// Returns how many frames the packet has yielded.
  std::size_t add_packet(std::uint16_t sequence, const Bytes& payload, std::uint8_t type = 0) {
    frame_sizes.clear();
    const std::uint32_t earlier_count = transcoder.get_decoded_frame_count();
    transcoder.add_packet(now, {.payload_type = type, .sequence = sequence, .payload = payload});
    while (frame_sizes.size() < transcoder.get_decoded_frame_count() - earlier_count) {
      frame_sizes.push_back(transcoder.produce_frame().size());
    }
    return frame_sizes.size();
  }

  const Bytes payload_of_20_ms = Bytes(160, 0x55);
  InboundTranscoder transcoder{{Codec::pcmu, 0}};
  TimePoint now;
  std::vector<std::size_t> frame_sizes;
};

TEST_F(InboundTranscoderTest, ConvertsAnyPacketDuration) {
  EXPECT_EQ(add_packet(1, Bytes(80)), 0);
  EXPECT_EQ(add_packet(2, Bytes(240)), 2);
  EXPECT_EQ(add_packet(3, Bytes(960)), 6);
  EXPECT_THAT(frame_sizes, Each(audio::encoded_frame_size));
  EXPECT_EQ(add_packet(4, Bytes(961)), 0);
  transcoder.set_frame_size_max(20);
  add_packet(5, payload_of_20_ms);
  EXPECT_THAT(frame_sizes, ElementsAre(20));
}

TEST_F(InboundTranscoderTest, FollowsTheSequenceNumbers) {
  EXPECT_EQ(add_packet(65'535, payload_of_20_ms), 1);
  EXPECT_EQ(add_packet(2, payload_of_20_ms), 3) << "two are lost";
  EXPECT_EQ(add_packet(1, payload_of_20_ms), 0) << "late";
  EXPECT_EQ(add_packet(3, Bytes(4), 101), 0) << "a telephone event";
  EXPECT_EQ(add_packet(4, payload_of_20_ms), 1);
  EXPECT_EQ(add_packet(30'000, payload_of_20_ms), 1);
  EXPECT_EQ(add_packet(7, payload_of_20_ms), 1) << "the sender has restarted";
}

TEST_F(InboundTranscoderTest, FloodYieldsLittleMoreThanRealTime) {
  std::size_t frame_count = 0;
  for (std::uint16_t sequence = 0; sequence < 2000; ++sequence, now += 1ms) {
    frame_count += add_packet(sequence, payload_of_20_ms);
  }
  EXPECT_NEAR(frame_count, 135, 2);
}

TEST_F(InboundTranscoderTest, GivesOpusAConstantSize) {
  transcoder = InboundTranscoder({Codec::opus, 0});
  EXPECT_EQ(add_packet(1, {0x18}), 3) << "60 ms of silence";
  EXPECT_THAT(frame_sizes, Each(audio::encoded_frame_size));
  EXPECT_EQ(add_packet(2, {0x1b, 0x3f}), 0) << "63 frames of 60 ms";
  EXPECT_EQ(add_packet(3, {}), 0);
}

TEST_F(InboundTranscoderTest, PauseOfTheSenderYieldsFramesOfTheSameSize) {
  for (const Codec codec : {Codec::pcmu, Codec::opus}) {
    transcoder = InboundTranscoder({codec, 0});
    for (std::uint16_t index = 0; index < 200; ++index, now += 20ms) {
      if (index / 50 % 2 == 1) {
        const Bytes payload = codec == Codec::pcmu ? payload_of_20_ms : Bytes{0x78};
        transcoder.add_packet(now, {.sequence = index, .payload = payload});
      }
      EXPECT_EQ(transcoder.produce_frame().size(), audio::encoded_frame_size);
    }
  }
}

TEST_F(InboundTranscoderTest, RecurringStallsCauseNoGapOnceTheBufferHasAdapted) {
  std::uint16_t sequence = 0;
  std::uint32_t adapted_count = 0;
  for (int index = 0; index < 3000; ++index, now += 20ms) {
    // The packets of 80 ms are late, every 2.5 s.
    for (; index % 125 < 121 && sequence <= index; ++sequence) {
      transcoder.add_packet(now, {.sequence = sequence, .payload = payload_of_20_ms});
    }
    transcoder.produce_frame();
    adapted_count = index < 250 ? transcoder.get_concealed_frame_count() : adapted_count;
  }
  EXPECT_EQ(transcoder.get_concealed_frame_count(), adapted_count);
}

TEST(OutboundTranscoder, EachIntervalHasAPayloadOf20Milliseconds) {
  EXPECT_EQ(OutboundTranscoder(Codec::pcmu).convert_frame({}), Bytes(160, 0xff));
  EXPECT_EQ(OutboundTranscoder(Codec::pcma).convert_frame({}), Bytes(160, 0xd5));
  OutboundTranscoder transcoder(Codec::opus);
  const Bytes frame = audio::Encoder().encode_frame(audio::PcmFrame{});
  EXPECT_EQ(transcoder.convert_frame(frame), frame);
  for (const Bytes& invalid : {Bytes{}, Bytes{0x18, 1, 2}}) {
    const Bytes payload = transcoder.convert_frame(invalid);
    EXPECT_EQ(opus_packet_get_nb_samples(payload.data(), 1, 48'000), 960);
  }
}

}  // namespace
}  // namespace cedarline::sip
