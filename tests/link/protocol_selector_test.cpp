#include "link/protocol_selector.hpp"

#include <gmock/gmock.h>

namespace cedarline::link {
namespace {

using testing::ElementsAre;
using enum Protocol;
using enum ServerKind;

struct ProtocolSelectorTest : testing::Test {
  std::vector<Protocol> select_protocols(ServerKind server, Duration unanswered_duration) const {
    const auto protocols = selector.select_protocols(now, server, selector.get_preferred_protocol(),
                                                     unanswered_duration);
    return {protocols.begin(), protocols.end()};
  }

  RttEstimator typical_rtt;
  ProtocolSelector selector{typical_rtt};
  TimePoint now{1h};
};

TEST_F(ProtocolSelectorTest, SilentServerIsTriedOverBothProtocols) {
  for (const Protocol preferred : {udp, tcp}) {
    selector.set_preferred_protocol(preferred);
    for (const ServerKind server : {replica, supernode, relay}) {
      EXPECT_THAT(select_protocols(server, 100ms), ElementsAre(preferred));
      EXPECT_THAT(select_protocols(server, 500ms), ElementsAre(udp, tcp));
    }
  }
}

TEST_F(ProtocolSelectorTest, FallbackWaitsForTheMeasuredRoundTrip) {
  typical_rtt.add_sample(1200ms);
  EXPECT_FALSE(selector.handle_replica_answer(now, udp));
  for (const ServerKind server : {replica, supernode, relay}) {
    EXPECT_THAT(select_protocols(server, 1500ms), ElementsAre(udp));
    EXPECT_THAT(select_protocols(server, 6s), ElementsAre(udp, tcp));
  }
}

TEST_F(ProtocolSelectorTest, OnlyARecentAnswerOfASupernodePostponesTheFallbackForSupernodes) {
  EXPECT_FALSE(selector.handle_replica_answer(now, udp));
  EXPECT_THAT(select_protocols(supernode, 1s), ElementsAre(udp, tcp));
  selector.handle_supernode_answer(now, udp);
  EXPECT_THAT(select_protocols(supernode, 1s), ElementsAre(udp));
  EXPECT_THAT(select_protocols(relay, 1s), ElementsAre(udp, tcp));
  now += 10s;
  EXPECT_THAT(select_protocols(supernode, 1s), ElementsAre(udp, tcp));
}

TEST_F(ProtocolSelectorTest, TcpReplacesWorkingUdpOnlyAfterAFailedProbe) {
  EXPECT_FALSE(selector.handle_replica_answer(now, udp));
  EXPECT_TRUE(selector.handle_replica_answer(now, tcp));
  EXPECT_EQ(selector.get_preferred_protocol(), udp);
  selector.handle_udp_probe_timeout();
  EXPECT_FALSE(selector.handle_replica_answer(now + 5s, tcp));
  EXPECT_EQ(selector.get_preferred_protocol(), tcp);
  EXPECT_TRUE(selector.handle_replica_answer(now + 1min, tcp));
}

}  // namespace
}  // namespace cedarline::link
