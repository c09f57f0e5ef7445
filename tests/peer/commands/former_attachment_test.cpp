// A stranger or a contact dials a device that is restarting, while the directory is away.
#include <gtest/gtest.h>

#include <set>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

struct FormerAttachmentTest : testing::TestWithParam<Duration>, CommandWorld {
  FormerAttachmentTest() {
    for (int index = 0; index < 36; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
    }
    network.run_for(30s);
    ann = &add_user("ann");
    bob = &add_user("bob");
    network.run_for(90s);
  }

  void stop_ann_and_replicas() {
    ann->kill_process();
    ann->events.clear();
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
    network.run_for(GetParam());
  }

  bool dial_and_wait_for_ring() {
    // Ann could attach by chance to the member that bob invites, which holds the invite too.
    network.filter = [this](const Packet& packet) {
      if (packet.source == bob->host.address && !has_started_ann &&
          wire::parse_header(packet.datagram)->family == wire::Family::relay) {
        invited_members.insert(packet.destination.address);
      }
      return packet.source != ann->host.address ||
             !invited_members.contains(packet.destination.address);
    };
    bob->submit_command({.kind = CommandKind::call, .user = "ann", .call_id = CallId{1}});
    network.run_for(1s);
    ann->start_process();
    has_started_ann = true;
    return network.run_until([&] { return ann->count_events(EventKind::ringing) > 0; }, 5s);
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
  std::set<Address> invited_members;
  bool has_started_ann = false;
};

// A device publishes its location only after `signed_in`, and until then rings only for contacts.
TEST_P(FormerAttachmentTest, DeviceRingsBeforeItHasPublishedItsLocation) {
  ASSERT_EQ(get_outcome(bob->run_command({CommandKind::add_contact, "ann"})), ok);
  ASSERT_EQ(get_outcome(ann->run_command({CommandKind::add_contact, "bob"})), ok);
  network.run_for(30s);
  stop_ann_and_replicas();
  ASSERT_TRUE(dial_and_wait_for_ring());
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 0);
}

TEST_P(FormerAttachmentTest, StrangerRingsOnceTheDeviceIsConfirmed) {
  stop_ann_and_replicas();
  EXPECT_TRUE(dial_and_wait_for_ring());
}

TEST_P(FormerAttachmentTest, DeviceThatHasForgottenInvisibleDoesNotRing) {
  const auto snapshot = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command(
                {.kind = CommandKind::set_presence, .presence = Presence::invisible})),
            ok);
  network.run_for(10s);
  stop_ann_and_replicas();
  ann->records = snapshot;
  EXPECT_FALSE(dial_and_wait_for_ring());
}

// The index has detached the record after the first, and erased it after the second.
INSTANTIATE_TEST_SUITE_P(Downtimes, FormerAttachmentTest, testing::Values(70s, 150s));

}  // namespace
}  // namespace cedarline::test
