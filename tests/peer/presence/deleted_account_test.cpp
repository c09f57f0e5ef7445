// What the running contacts of a user see of a deletion, and what the name's next account sees.
#include "peer/presence/whole_peer_fixture.hpp"
#include "support/admin_device.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using enum Presence;

struct DeletedAccountTest : WholePeerTest {
  void register_bob_again() {
    EXPECT_FALSE(bob->run_command({.kind = delete_account, .password = password}).error);
    EXPECT_FALSE(bob->run_command({create_account, "bob", password}).error);
  }

  static bool has_record(PeerDevice& device, overlay::StateKey key) {
    return !device.records[key].value_or(Bytes{}).empty();
  }

  static bool has_seen_presence(const PeerDevice& watcher) {
    return std::ranges::any_of(watcher.events, [](const Event& event) {
      return event.kind == EventKind::presence_changed && event.presence != offline &&
             event.presence != unknown;
    });
  }
};

TEST_F(DeletedAccountTest, OtherContactsKeepSeeingThePresenceAndTheNameCanBeAddedAgain) {
  register_bob_again();
  PeerDevice& stranger = add_peer("bob", SupernodeMode::never);
  ASSERT_FALSE(stranger.run_command({add_contact, "ann"}).error);
  EXPECT_EQ(ann->run_command({list_contacts}).contacts,
            (std::vector<Contact>{{"eve", online, "", ContactState::mutual}}));
  choose_presence(busy);
  network.run_for(15s);
  EXPECT_EQ(get_shown_presence(*eve), busy);
  EXPECT_FALSE(has_seen_presence(stranger));

  ASSERT_FALSE(ann->run_command({add_contact, "bob"}).error);
  network.run_for(15s);
  EXPECT_EQ(get_shown_presence(stranger), busy);
}

TEST_F(DeletedAccountTest, DeletingDeviceErasesTheListsAndTheChosenPresence) {
  choose_presence(busy);
  EXPECT_TRUE(ann->run_command({.kind = delete_account, .password = "wrong"}).error);
  EXPECT_TRUE(has_record(*ann, overlay::StateKey::contacts));
  EXPECT_TRUE(has_record(*ann, overlay::StateKey::presence));

  ASSERT_FALSE(ann->run_command({.kind = delete_account, .password = password}).error);
  for (const Duration delay : {1ms, 60000ms}) {
    network.run_for(delay);
    EXPECT_FALSE(has_record(*ann, overlay::StateKey::contacts));
    EXPECT_FALSE(has_record(*ann, overlay::StateKey::presence));
  }
}

TEST_F(DeletedAccountTest, DeletingDeviceKeepsAnotherUsersChosenPresence) {
  choose_presence(invisible);
  ASSERT_FALSE(ann->run_command(make_sign_in("bob")).error);
  const auto record = ann->records[overlay::StateKey::presence];
  choose_presence(busy);
  ASSERT_FALSE(ann->run_command({.kind = delete_account, .password = password}).error);
  network.run_for(1ms);
  EXPECT_EQ(ann->records[overlay::StateKey::presence], record);
}

TEST_F(DeletedAccountTest, NextAccountDoesNotInheritTheChosenPresenceFromADevice) {
  choose_presence(busy);
  AdminDevice admin(cluster);
  ASSERT_TRUE(admin.run_operation(&AdminDevice::Operation::mutable_delete_account, "ann"));
  network.run_for(5s);
  ASSERT_FALSE(ann->run_command({create_account, "ann", password}).error);
  ASSERT_FALSE(ann->run_command(make_sign_in("ann")).error);
  EXPECT_EQ(ann->get_status().presence, online);

  // A choice of the new account holds although only the device has it.
  start_outage();
  choose_presence(invisible);
  ann->host.node = nullptr;
  network.filter = nullptr;
  PeerDevice& restarted =
      peers.emplace_back(cluster, Address{0x0d000001, 5000}, SupernodeMode::never, ann->records);
  ASSERT_FALSE(restarted.run_command(make_sign_in("ann")).error);
  EXPECT_EQ(restarted.get_status().presence, invisible);
}

// Ann's device has not read its list since, so that still has the name.
TEST_F(DeletedAccountTest, NextAccountRingsAnInvisibleContactOfTheDeletedOneOnlyOnceItIsAdded) {
  choose_presence(invisible);
  register_bob_again();
  // A record that Ann cannot decrypt would make her ask the directory.
  PeerDevice& stranger =
      peers.emplace_back(cluster, Address{0x0d000001, 5000}, SupernodeMode::never);
  Command command = make_sign_in("bob");
  command.initial_presence = invisible;
  ASSERT_FALSE(stranger.run_command(command).error);
  ASSERT_FALSE(stranger.run_command({add_contact, "ann"}).error);
  network.run_for(15s);
  EXPECT_TRUE(stranger.run_command({call, "ann"}).error);
  EXPECT_FALSE(ann->has_event(EventKind::ringing));

  ASSERT_FALSE(ann->run_command({add_contact, "bob"}).error);
  network.run_for(15s);
  EXPECT_FALSE(stranger.run_command({call, "ann"}).error);
}

TEST_F(DeletedAccountTest, SuspendedUserLeavesItsCallAndGoesOfflineAlthoughItsDeviceHearsNothing) {
  const CallId call_id = bob->run_command({call, "ann"}).call_id;
  ASSERT_FALSE(ann->run_command({.kind = answer, .call_id = call_id}).error);
  network.run_for(3s);
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != ann->host.address ||
           wire::parse_header(packet.datagram)->family == wire::Family::media;
  };
  AdminDevice admin(cluster);
  ASSERT_TRUE(admin.run_operation(&AdminDevice::Operation::mutable_suspend_account, "ann"));
  network.run_for(5s);
  EXPECT_EQ(std::ranges::count(bob->events, EventKind::call_ended, &Event::kind), 1);
  EXPECT_TRUE(network.run_until([&] { return get_shown_presence(*eve) == offline; }, 20s));
}

}  // namespace
}  // namespace cedarline::test
