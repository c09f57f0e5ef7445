#include "sip/sdp.hpp"

#include <gmock/gmock.h>

namespace cedarline::sip {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

class SdpTest : public ::testing::Test {
 protected:
  static std::string describe_media(const std::string& media, const std::string& ip = "192.0.2.7") {
    return "v=0\r\no=- 1 1 IN IP4 192.0.2.7\r\ns=-\r\nc=IN IP4 " + ip + "\r\nt=0 0\r\n" + media;
  }

  const std::string pcmu_audio = "m=audio 4000 RTP/AVP 0\r\n";
  SdpNegotiator negotiator{{0xc0000201, 20'000}, std::array{Codec::opus, Codec::pcmu}, 5};
};

TEST_F(SdpTest, AnswersWithThePreferredCodecAndRejectsOtherStreams) {
  const std::string offer = describe_media(
      "m=video 5000 RTP/AVP 96\na=rtpmap:96 VP8/90000\nm=audio 4000 RTP/AVP 8 0 97\n"
      "c=IN IP4 192.0.2.8\na=rtpmap:97 OPUS/48000/2\n");
  EXPECT_EQ(negotiator.answer_offer(offer, false),
            "v=0\r\no=- 5 1 IN IP4 192.0.2.1\r\ns=-\r\nc=IN IP4 192.0.2.1\r\nt=0 0\r\n"
            "m=video 0 RTP/AVP 96\r\nm=audio 20000 RTP/AVP 97\r\na=rtpmap:97 opus/48000/2\r\n"
            "a=ptime:20\r\na=sendrecv\r\n");
  EXPECT_EQ(negotiator.get_settings()->remote_address, (Address{0xc0000208, 4000}));
  EXPECT_THAT(*negotiator.answer_offer(offer, false), HasSubstr("o=- 5 1 "));
  const std::string hold_offer = negotiator.create_offer(true);
  EXPECT_THAT(hold_offer, HasSubstr("o=- 5 2 "));
  EXPECT_THAT(hold_offer, HasSubstr("m=video 0 RTP/AVP 96\r\nm=audio 20000 RTP/AVP 97\r\n"));
}

TEST_F(SdpTest, UnacceptableOfferChangesNothing) {
  ASSERT_TRUE(negotiator.answer_offer(describe_media(pcmu_audio), false));
  std::string too_many_sections;
  for (std::size_t count = 0; count <= media_section_count_max; ++count) {
    too_many_sections += "m=audio 5000 RTP/AVP 0\r\n";
  }
  for (const std::string& media : std::initializer_list<std::string>{
           "", "m=audio 5000 RTP/AVP 8", "m=audio 5000 RTP/SAVP 0", "m=audio 0 RTP/AVP 0",
           "m=audio 70000 RTP/AVP 0", "m=audio 5000 RTP/AVP 128", "m=audio 5000 RTP/AVP",
           "m=audio 5000 RTP/AVP 0\r\na=rtpmap:0 PCMU/16000",
           "m=audio 5000 RTP/AVP 0\r\na=rtpmap:0 PCMU/8000/2", too_many_sections}) {
    EXPECT_FALSE(negotiator.answer_offer(describe_media(media), false)) << media;
    EXPECT_EQ(negotiator.get_settings()->remote_address.port, 4000);
  }
}

TEST_F(SdpTest, RecognizesEachFormOfHold) {
  for (const auto& [offer, direction] :
       {std::pair{describe_media(pcmu_audio + "a=sendonly"), "recvonly"},
        {describe_media("a=sendonly\r\n" + pcmu_audio), "recvonly"},
        {describe_media(pcmu_audio + "a=inactive"), "inactive"},
        {describe_media(pcmu_audio, "0.0.0.0"), "recvonly"}}) {
    EXPECT_THAT(*negotiator.answer_offer(offer, false), HasSubstr(direction));
    EXPECT_TRUE(negotiator.is_held());
    EXPECT_FALSE(negotiator.get_settings()->is_sending);
    EXPECT_THAT(*negotiator.answer_offer(describe_media(pcmu_audio), false), HasSubstr("sendrecv"));
    EXPECT_FALSE(negotiator.is_held());
  }
}

TEST_F(SdpTest, AnswerToItsOwnHoldIsNoHoldOfTheOtherEnd) {
  EXPECT_THAT(negotiator.create_offer(true), HasSubstr("sendonly"));
  ASSERT_TRUE(negotiator.apply_answer(describe_media(pcmu_audio + "a=inactive")));
  EXPECT_FALSE(negotiator.is_held());
  EXPECT_THAT(*negotiator.answer_offer(describe_media(pcmu_audio), true), HasSubstr("sendonly"));
  EXPECT_THAT(negotiator.create_offer(false), Not(HasSubstr("opus")));
  ASSERT_TRUE(negotiator.apply_answer(describe_media(pcmu_audio + "a=sendonly")));
  EXPECT_TRUE(negotiator.is_held());
}

TEST_F(SdpTest, OfferForAnInviteWithoutOneHasEachCodec) {
  const std::string opus_audio = "m=audio 4000 RTP/AVP 96\r\na=rtpmap:96 opus/48000/2";
  ASSERT_TRUE(negotiator.answer_offer(describe_media(opus_audio), false));
  EXPECT_THAT(negotiator.create_full_offer(false), HasSubstr("RTP/AVP 96 0\r\n"));
  ASSERT_TRUE(negotiator.apply_answer(describe_media(pcmu_audio)));
  EXPECT_EQ(negotiator.get_settings()->codec, Codec::pcmu);
  EXPECT_THAT(negotiator.create_full_offer(false), HasSubstr("RTP/AVP 0 111\r\n"));
}

TEST_F(SdpTest, EachEndReceivesThePayloadTypeThatItHasNamed) {
  EXPECT_THAT(negotiator.create_offer(false), HasSubstr("RTP/AVP 111 0\r\n"));
  EXPECT_FALSE(negotiator.apply_answer(describe_media("m=audio 4000 RTP/AVP 8")));
  ASSERT_TRUE(negotiator.apply_answer(
      describe_media("m=audio 4000 RTP/AVP 96\r\na=rtpmap:96 opus/48000/2")));
  EXPECT_EQ(negotiator.get_settings()->sent_payload_type, 96);
  EXPECT_EQ(negotiator.get_settings()->received_payload_type, 111);
}

}  // namespace
}  // namespace cedarline::sip
