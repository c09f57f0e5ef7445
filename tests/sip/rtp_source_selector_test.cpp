#include "sip/rtp_source_selector.hpp"

#include <gmock/gmock.h>

namespace cedarline::sip {
namespace {

using ::testing::ElementsAre;

constexpr std::uint32_t host_ip = 1;
constexpr std::uint32_t private_ip = 2;

class RtpSourceSelectorTest : public ::testing::Test {
 protected:
  void describe_address(std::uint32_t ip, std::uint16_t port) {
    selector.apply_description({ip, port}, host_ip);
  }
  bool send_packet(std::uint16_t port, std::uint32_t source_id, std::uint16_t sequence) {
    return selector.accept_packet({{host_ip, port}, source_id, sequence});
  }

  RtpSourceSelector selector{/*is_trunk=*/false};
};

TEST_F(RtpSourceSelectorTest, FirstStreamBehindANatKeepsTheCall) {
  describe_address(private_ip, 4000);
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(4000));
  EXPECT_TRUE(send_packet(50, 7, 100));
  EXPECT_FALSE(send_packet(51, 8, 101));
  EXPECT_TRUE(send_packet(50, 9, 1)) << "a new SSRC on the same port";
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(50));
}

TEST_F(RtpSourceSelectorTest, ExcludedStreamIsNeverSelected) {
  selector.exclude_source({{host_ip, 4000}, 7, 100});
  describe_address(private_ip, 4000);
  EXPECT_FALSE(send_packet(4000, 7, 30'000)) << "the NAT has preserved the old phone's port";
  EXPECT_FALSE(send_packet(50, 7, 30'001)) << "its mapping has expired";
  EXPECT_TRUE(send_packet(51, 8, 1));
  describe_address(private_ip, 4000);
  EXPECT_FALSE(send_packet(50, 7, 30'002));
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(51));
}

TEST_F(RtpSourceSelectorTest, PhoneOfTheExcludedStreamCanCallAgain) {
  selector.exclude_source({{host_ip, 50}, 7, 100});
  describe_address(private_ip, 4000);
  EXPECT_TRUE(send_packet(50, 8, 101));
}

TEST_F(RtpSourceSelectorTest, StreamIsFollowedToANewNatPort) {
  describe_address(private_ip, 4000);
  EXPECT_TRUE(send_packet(50, 7, 65'535));
  EXPECT_TRUE(send_packet(51, 7, 1));
  EXPECT_FALSE(send_packet(50, 7, 0)) << "a late packet";
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(51));
}

TEST_F(RtpSourceSelectorTest, ResumeAdmitsOneNewStream) {
  describe_address(private_ip, 4000);
  EXPECT_TRUE(send_packet(50, 7, 100));
  describe_address(private_ip, 4000);
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(50));
  EXPECT_TRUE(send_packet(51, 8, 1));
  EXPECT_FALSE(send_packet(52, 9, 1));
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(51));
}

TEST_F(RtpSourceSelectorTest, NewAddressRetiresTheOldStream) {
  for (const std::uint32_t ip : {private_ip, host_ip}) {
    const std::uint16_t offset = ip == host_ip ? 0 : 10;
    selector = RtpSourceSelector(false);
    describe_address(ip, 4000);
    EXPECT_TRUE(send_packet(4000 + offset, 7, 100));
    describe_address(ip, 4002);
    EXPECT_FALSE(send_packet(4000 + offset, 7, 101));
    EXPECT_THAT(selector.list_destination_ports(), ElementsAre(4002));
    EXPECT_TRUE(send_packet(4002 + offset, 8, 1));
    EXPECT_THAT(selector.list_destination_ports(), ElementsAre(4002 + offset));
    describe_address(ip, 4000);
    EXPECT_TRUE(send_packet(4000 + offset, 7, 102)) << "the stream has moved back";
  }
}

TEST_F(RtpSourceSelectorTest, RetiredStreamThatContinuesAloneIsSelectedUntilANewOneStarts) {
  for (const std::uint32_t first_ip : {private_ip, host_ip}) {
    selector = RtpSourceSelector(false);
    describe_address(first_ip, 4000);
    EXPECT_TRUE(send_packet(50, 7, 0));
    describe_address(host_ip, 4002);
    for (std::uint16_t sequence = 1; sequence <= 25; ++sequence) {
      EXPECT_THAT(selector.list_destination_ports(), ElementsAre(4002));
      send_packet(50, 7, sequence);
    }
    EXPECT_TRUE(send_packet(50, 7, 26));
    EXPECT_THAT(selector.list_destination_ports(), ElementsAre(4002, 50));
    EXPECT_TRUE(send_packet(51, 8, 1));
    EXPECT_FALSE(send_packet(50, 7, 27));
  }
}

TEST_F(RtpSourceSelectorTest, RetiredStreamThatLastsIsReplacedOnlyAfterItHasStopped) {
  describe_address(private_ip, 4000);
  EXPECT_TRUE(send_packet(50, 7, 0));
  describe_address(private_ip, 4002);
  for (std::uint16_t sequence = 1; sequence <= 75; ++sequence) {
    send_packet(50, 7, sequence);
  }
  for (std::uint16_t sequence = 76; sequence <= 200; ++sequence) {
    ASSERT_FALSE(send_packet(51, 8, sequence));
    ASSERT_TRUE(send_packet(50, 7, sequence));
  }
  for (std::uint16_t sequence = 201; sequence < 225; ++sequence) {
    EXPECT_FALSE(send_packet(51, 8, sequence));
  }
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(50));
  EXPECT_TRUE(send_packet(51, 8, 225));
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(51));
}

TEST_F(RtpSourceSelectorTest, StreamStaysRetiredAfterASecondNewAddress) {
  describe_address(private_ip, 4000);
  EXPECT_TRUE(send_packet(50, 7, 0));
  describe_address(private_ip, 4002);
  describe_address(private_ip, 4004);
  EXPECT_FALSE(send_packet(50, 7, 1));
  EXPECT_TRUE(send_packet(51, 8, 1));
}

// journal/bugs/stray-packet-takes-call-after-reinvite.md
TEST_F(RtpSourceSelectorTest, ExpectedFailureStrayStreamTakesNoCallAfterAReinvite) {
  describe_address(private_ip, 4000);
  send_packet(50, 7, 0);
  describe_address(private_ip, 4002);
  send_packet(50, 7, 1);
  EXPECT_FALSE(send_packet(51, 8, 1));
}

// journal/bugs/old-sip-phone-takes-next-call.md
TEST_F(RtpSourceSelectorTest, ExpectedFailureOldPhoneThatHasNeverSentTakesNoCall) {
  describe_address(private_ip, 4000);
  const bool is_old_phone_accepted = send_packet(50, 7, 0);
  EXPECT_TRUE(send_packet(51, 8, 0) && !is_old_phone_accepted);
}

TEST_F(RtpSourceSelectorTest, TrunkReceivesOnlyOnItsStatedPort) {
  selector = RtpSourceSelector(/*is_trunk=*/true);
  for (const std::uint16_t port : {4000, 4002}) {
    describe_address(host_ip, port);
    EXPECT_TRUE(send_packet(50, 7, port));
    EXPECT_THAT(selector.list_destination_ports(), ElementsAre(port));
  }
}

TEST_F(RtpSourceSelectorTest, PhoneThatStatesItsHostAndSendsFromAnotherPortReceivesOnBoth) {
  describe_address(host_ip, 4000);
  EXPECT_TRUE(send_packet(50, 7, 1));
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(4000, 50));
  EXPECT_TRUE(send_packet(4000, 8, 1));
  EXPECT_FALSE(send_packet(50, 7, 2));
  EXPECT_THAT(selector.list_destination_ports(), ElementsAre(4000));
}

}  // namespace
}  // namespace cedarline::sip
