// Only mutual contacts learn that an invisible user is signed in (journal/bugs/M13.md).
#include <set>

#include "peer/presence/whole_peer_fixture.hpp"
#include "protocol/call/datagrams.hpp"

namespace cedarline::test {
namespace {

using CommandKind::add_contact, CommandKind::answer, CommandKind::hang_up,
    CommandKind::set_presence, CommandKind::sign_out;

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
    const Reply reply = caller.run_command(
        {.kind = CommandKind::call, .user = "ann", .call_id = CallId{++call_count}});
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

  /// The type of each answer that a supernode gives the stranger, as a modified client sees them.
  std::set<call::MediaType> list_notices_of_dial(DialResult& result) {
    std::set<call::MediaType> types;
    network.filter = [&](const Packet& packet) {
      if (const auto notice = call::parse_media_datagram(packet.datagram);
          notice && packet.destination.address == stranger->host.address) {
        types.insert(notice->type);
      }
      return true;
    };
    result = dial_ann(*stranger);
    network.filter = nullptr;
    return types;
  }

  void expect_offline_result() {
    DialResult invisible;
    const auto invisible_notices = list_notices_of_dial(invisible);
    EXPECT_FALSE(ann->has_event(EventKind::ringing));
    ASSERT_FALSE(ann->run_command({sign_out}).error);
    network.run_for(10s);
    DialResult offline;
    EXPECT_EQ(list_notices_of_dial(offline), invisible_notices);
    ASSERT_TRUE(invisible.error && offline.error);
    EXPECT_EQ(invisible.error->code, offline.error->code);
    EXPECT_EQ(invisible.error->cause, offline.error->cause);
    EXPECT_EQ(invisible.error->message, offline.error->message);
    EXPECT_EQ(invisible.duration, offline.duration);
  }

  PeerDevice* stranger = nullptr;
  std::uint64_t call_count = 0;
};

TEST_F(InvisibleCalleeTest, StrangerGetsTheOfflineResultAtTheSameTime) { expect_offline_result(); }

TEST_F(InvisibleCalleeTest, OneSidedContactGetsTheOfflineResult) {
  ASSERT_FALSE(ann->run_command({add_contact, "dan"}).error);
  expect_offline_result();
}

TEST_F(InvisibleCalleeTest, StrangerGetsTheOfflineResultAfterARestart) {
  ann->host.node = nullptr;
  ann = &peers.emplace_back(cluster, Address{ann->host.address.ip, 5001}, SupernodeMode::never,
                            ann->records);
  network.run_for(5s);
  expect_offline_result();
}

TEST_F(InvisibleCalleeTest, EverySupernodeSaysAtOnceThatTheUserIsNotAttached) {
  const Address address{0x0d000001, 5000};
  const Bytes payload(100, 0);
  for (int index = 0; index < 8; ++index) {
    std::vector<call::MediaType> types;
    network.filter = [&](const Packet& packet) {
      if (packet.destination.address == address) {
        types.push_back(call::parse_media_datagram(packet.datagram).value().type);
      }
      return true;
    };
    const call::RelayDatagram signal{
        .type = call::RelayType::signal, .user = crypto::derive_user_id("ann"), .payload = payload};
    network.send_packet({.source = address,
                         .destination = {peers[index].host.address},
                         .datagram = to_bytes(call::encode_datagram(signal).get_view())});
    network.run_for(network.one_way_delay);
    EXPECT_EQ(types, std::vector{call::MediaType::not_attached});
    network.run_for(2s);
    EXPECT_EQ(types.size(), 1);
  }
  network.filter = nullptr;
}

TEST_F(InvisibleCalleeTest, DirectoryGivesAStrangerNeitherHintNorEpoch) {
  const overlay::Location location = fetch_location(add_signed_in_device("dan"), "ann").value();
  EXPECT_TRUE(location.supernodes.empty());
  EXPECT_EQ(location.epoch, Epoch{});
}

// journal/bugs/M13.md. Only a modified client asks for the permit of a caller that has not dialled.
TEST_F(InvisibleCalleeTest, PermitDoesNotConfirmTheSessionOfAnInvisibleStranger) {
  EXPECT_FALSE(request_permit(add_signed_in_device("dan"),
                              {crypto::derive_user_id("ann"), ann->get_status().epoch}));
}

TEST_F(InvisibleCalleeTest, InvisibleContactRingsRightAfterItHasBecomeMutual) {
  ASSERT_FALSE(ann->run_command({add_contact, "dan"}).error);
  ASSERT_FALSE(
      stranger->run_command({.kind = set_presence, .presence = Presence::invisible}).error);
  network.run_for(10s);
  ASSERT_FALSE(stranger->run_command({add_contact, "ann"}).error);
  EXPECT_FALSE(dial_ann(*stranger).error);
}

TEST_F(InvisibleCalleeTest, InvisibleWatcherGetsANewKeyFromItsOwner) {
  ann->host.node = nullptr;
  ann = &peers.emplace_back(cluster, Address{ann->host.address.ip, 5001}, SupernodeMode::never,
                            ann->records);
  network.run_for(10s);
  cut_from_directory(*ann);
  for (const CommandKind kind : {add_contact, CommandKind::remove_contact}) {
    ASSERT_FALSE(bob->run_command({kind, "dan"}).error);
  }
  ASSERT_FALSE(bob->run_command({.kind = set_presence, .presence = Presence::busy}).error);
  network.run_for(20s);
  EXPECT_EQ(get_shown_presence(*ann), Presence::busy);
}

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
  EXPECT_FALSE(
      ann->run_command({.kind = CommandKind::call, .user = "dan", .call_id = CallId{1}}).error);
  EXPECT_FALSE(stranger->run_command({.kind = answer, .call_id = CallId{1}}).error);
}

TEST_F(InvisibleCalleeTest, StrangerRingsOnceTheUserIsVisible) {
  choose_presence(Presence::online);
  EXPECT_FALSE(dial_ann(*stranger).error);
}

}  // namespace
}  // namespace cedarline::test
