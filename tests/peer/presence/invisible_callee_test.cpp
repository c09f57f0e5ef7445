// Only mutual contacts learn that an invisible user is signed in (journal/bug-M13.md).
#include "peer/presence/whole_peer_fixture.hpp"
#include "protocol/call/datagrams.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

struct InvisibleCalleeTest : WholePeerTest {
  struct DialResult {
    std::optional<Error> error;
    Duration duration{};
  };

  InvisibleCalleeTest() {
    cluster.import_account({.name = "dan"}, password);
    stranger = &add_peer("dan", SupernodeMode::never);
    choose_presence(Presence::invisible);
    network.run_for(10s);
  }

  DialResult dial_ann(PeerDevice& caller) {
    const TimePoint start_time = network.now;
    const Reply reply =
        caller.run_command({.kind = call, .user = "ann", .call_id = CallId{++call_count}});
    return {reply.error, network.now - start_time};
  }

  /// Directly and by tunnel. Only the callee needs the directory, for its permit.
  void cut_from_directory(const PeerDevice& peer) {
    network.filter = [this, &peer](const Packet& packet) {
      return packet.source != peer.host.address ||
             (!cluster.is_replica(packet.destination.address) &&
              wire::parse_header(packet.datagram)->family != wire::Family::tunnel);
    };
  }

  PeerDevice* stranger = nullptr;
  std::uint64_t call_count = 0;
};

TEST_F(InvisibleCalleeTest, MutualContactRingsWithoutAHintAndBothEndsHearOfTheHangUp) {
  cut_from_directory(*bob);
  const DialResult result = dial_ann(*bob);
  ASSERT_FALSE(result.error);
  EXPECT_LT(result.duration, 1s);
  ASSERT_FALSE(ann->run_command({.kind = answer, .call_id = CallId{1}}).error);
  network.run_for(1s);
  EXPECT_TRUE(bob->has_event(EventKind::call_connected));
  ASSERT_FALSE(bob->run_command({.kind = hang_up, .call_id = CallId{1}}).error);
  network.run_for(1s);
  EXPECT_TRUE(ann->has_event(EventKind::call_ended));
}

TEST_F(InvisibleCalleeTest, InvisibleContactRingsWithoutAHint) {
  ASSERT_FALSE(bob->run_command({.kind = set_presence, .presence = Presence::invisible}).error);
  network.run_for(2min);
  cut_from_directory(*bob);
  EXPECT_FALSE(dial_ann(*bob).error);
}

TEST_F(InvisibleCalleeTest, MutualContactRingsAfterEveryAttachmentHasChanged) {
  const std::vector<std::string> lost_supernodes = ann->get_status().supernodes;
  network.filter = [&](const Packet& packet) {
    return packet.source != ann->host.address ||
           std::ranges::count(lost_supernodes, to_string(packet.destination.address)) == 0;
  };
  network.run_for(3min);
  EXPECT_FALSE(dial_ann(*bob).error);
  network.filter = nullptr;
}

TEST_F(InvisibleCalleeTest, InvisibleUserRingsAStranger) {
  EXPECT_FALSE(ann->run_command({.kind = call, .user = "dan", .call_id = CallId{1}}).error);
  EXPECT_FALSE(stranger->run_command({.kind = answer, .call_id = CallId{1}}).error);
}

TEST_F(InvisibleCalleeTest, StrangerRingsOnceTheUserIsVisible) {
  choose_presence(Presence::online);
  EXPECT_FALSE(dial_ann(*stranger).error);
}

}  // namespace
}  // namespace cedarline::test
