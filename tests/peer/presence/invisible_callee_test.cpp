// Only mutual contacts learn that an invisible user is signed in (journal/bug-M13.md).
#include "peer/presence/whole_peer_fixture.hpp"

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

  void expect_offline_result() {
    const DialResult invisible = dial_ann(*stranger);
    EXPECT_FALSE(ann->has_event(EventKind::ringing));
    ASSERT_FALSE(ann->run_command({sign_out}).error);
    network.run_for(1min);
    const DialResult offline = dial_ann(*stranger);
    EXPECT_EQ(invisible.error.value().code, offline.error.value().code);
    EXPECT_EQ(invisible.error->cause, offline.error->cause);
    EXPECT_EQ(invisible.error->message, offline.error->message);
    EXPECT_LT(std::chrono::abs(invisible.duration - offline.duration), 50ms);
  }

  PeerDevice* stranger = nullptr;
  std::uint64_t call_count = 0;
};

TEST_F(InvisibleCalleeTest, StrangerGetsTheOfflineResultAtTheSameTime) { expect_offline_result(); }

TEST_F(InvisibleCalleeTest, OneSidedContactGetsTheOfflineResult) {
  ASSERT_FALSE(ann->run_command({add_contact, "dan"}).error);
  expect_offline_result();
}

TEST_F(InvisibleCalleeTest, MutualContactRings) {
  EXPECT_FALSE(dial_ann(*bob).error);
  EXPECT_TRUE(ann->has_event(EventKind::ringing));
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

TEST_F(InvisibleCalleeTest, DirectoryGivesAStrangerNeitherHintNorEpoch) {
  const overlay::Location location = fetch_location(add_signed_in_device("dan"), "ann").value();
  EXPECT_TRUE(location.supernodes.empty());
  EXPECT_EQ(location.epoch, Epoch{});
}

}  // namespace
}  // namespace cedarline::test
