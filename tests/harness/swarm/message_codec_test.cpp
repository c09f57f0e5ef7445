#include "harness/swarm/message_codec.hpp"

#include <gtest/gtest.h>

#include "harness/workload/test_workload.hpp"

namespace cedarline::harness {
namespace {

using namespace host_message;

constexpr std::uint64_t run_id = 42;

std::optional<AddressedMessage> decode_text(const std::string& text) {
  static const Workload workload =
      make_test_workload("[[event]]\nat = '1s'\nkind = 'rebind'\nfraction = 1.0");
  return decode_host_message(run_id, workload, as_byte_view(text));
}

TEST(MessageCodecTest, EveryBodyRoundTrips) {
  const std::vector<HostMessage::Body> bodies{ProbeRequest{5, 6, CallPurpose::orphan_probe, 7},
                                              ProbeSucceeded{0},
                                              StopSubscription{},
                                              StopNotice{},
                                              VictimQuery{0},
                                              VictimReply{0, true},
                                              RelayCharge{9},
                                              PresenceQuery{},
                                              PresenceReply{},
                                              PresenceReply{Presence::offline}};
  for (const HostMessage::Body& body : bodies) {
    const std::string text = encode_host_message(run_id, {1, {2, body}});
    const std::optional<AddressedMessage> decoded = decode_text(text);
    ASSERT_TRUE(decoded);
    EXPECT_EQ(decoded->message.body.index(), body.index());
    EXPECT_EQ(encode_host_message(run_id, *decoded), text);
  }
}

TEST(MessageCodecTest, DropsWhatDoesNotBelongToTheRun) {
  EXPECT_FALSE(decode_text("malformed"));
  EXPECT_FALSE(decode_text(encode_host_message(run_id + 1, {1, {2, StopNotice{}}})));
  EXPECT_FALSE(decode_text(encode_host_message(run_id, {1, {2000, StopNotice{}}})));
  EXPECT_FALSE(decode_text(encode_host_message(run_id, {1, {2, VictimQuery{1}}})));
  EXPECT_FALSE(decode_text(encode_host_message(run_id, {1, {2, ProbeRequest{.target = 2000}}})));
}

}  // namespace
}  // namespace cedarline::harness
