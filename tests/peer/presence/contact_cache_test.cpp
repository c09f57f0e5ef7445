// What list_contacts returns without the directory.
#include <gmock/gmock.h>

#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using testing::ElementsAre;

struct ContactCacheTest : testing::Test, PresenceNetwork {
  ContactCacheTest() {
    add_supernodes(4);
    link_accounts("ann", "bob");
    ann = &add_device("ann");
    network.run_for(3s);
  }

  /// Returns a process that has the state directory of `device` as it is now, and no session yet.
  PresenceDevice& restart_device(const PresenceDevice& device) {
    PresenceDevice& restarted = devices.emplace_back(*this, allocate_address(), device.name);
    restarted.state = device.state;
    restarted.directory.session = device.directory.session;
    return restarted;
  }

  /// Returns the names, or else the error.
  static std::vector<std::string> list_offline(PresenceDevice& device) {
    device.directory.error_code = ErrorCode::unavailable;
    const Reply reply = device.run_command({list_contacts, device.name});
    std::vector<std::string> names;
    std::ranges::transform(reply.contacts, std::back_inserter(names), &Contact::user);
    return reply.error ? std::vector{std::string(to_string(reply.error->code))} : names;
  }

  PresenceDevice* ann = nullptr;
};

TEST_F(ContactCacheTest, HoldsAChangeFromItsReplyOn) {
  EXPECT_FALSE(ann->run_command({add_contact, "eve"}).error);
  EXPECT_THAT(list_offline(restart_device(*ann)), ElementsAre("bob", "eve"));
}

TEST_F(ContactCacheTest, HoldsOverlappingChangesThatWereGivenDuringTheResume) {
  PresenceDevice& resumed = restart_device(*ann);
  const std::uint32_t list_version = accounts["ann"].list_version;
  resumed.client.handle_command(network.now, {}, {add_contact, "eve"});
  resumed.client.handle_command(network.now, {}, {remove_contact, "bob"});
  resumed.directory.session->list_version = list_version;
  resumed.client.handle_change(network.now, overlay::Change::signed_in);
  ASSERT_TRUE(network.run_until([&] { return resumed.replies.size() == 2; }, reply_deadline));
  EXPECT_THAT(list_offline(restart_device(resumed)), ElementsAre("eve"));
  network.run_for(5s);
  EXPECT_EQ(resumed.directory.list_read_count, 0);
}

TEST_F(ContactCacheTest, HoldsAListThatWasReadJustBeforeTheShutdown) {
  PresenceDevice& bob = add_device("bob");
  network.run_for(2 * PresenceDirectory::latency);
  bob.client.handle_change(network.now, overlay::Change::session_ending);
  EXPECT_THAT(list_offline(restart_device(bob)), ElementsAre("ann"));
}

TEST_F(ContactCacheTest, SurvivesARefusedChange) {
  ann->directory.error_code = ErrorCode::unavailable;
  EXPECT_TRUE(ann->run_command({add_contact, "eve"}).error);
  EXPECT_THAT(list_offline(restart_device(*ann)), ElementsAre("bob"));
  EXPECT_THAT(list_offline(*ann), ElementsAre("bob"));
}

TEST_F(ContactCacheTest, IsErasedWhileItCannotTakeAnAcknowledgedChange) {
  ann->is_disk_full = true;
  EXPECT_FALSE(ann->run_command({remove_contact, "bob"}).error);
  EXPECT_THAT(list_offline(restart_device(*ann)), ElementsAre("unavailable"));
  ann->is_disk_full = false;
  network.run_for(1min);
  EXPECT_THAT(list_offline(restart_device(*ann)), ElementsAre());
}

TEST_F(ContactCacheTest, OverlappingReadsOfALongListAreLimited) {
  for (std::size_t index = 1; index < contacts_max; ++index) {
    accounts["bob"].contacts.insert("user" + std::to_string(index));
  }
  PresenceDevice& bob = add_device("bob");
  network.run_for(3s);
  for (PresenceDevice* device : {ann, &restart_device(bob)}) {
    device->directory.error_code = ErrorCode::unavailable;
    for (int round = 0; round < 2; ++round) {
      device->replies.clear();
      for (int index = 0; index < 100; ++index) {
        device->client.handle_command(network.now, {}, {list_contacts, device->name});
      }
      network.run_for(1s);
      EXPECT_EQ(device->replies.size(), 100);
      EXPECT_EQ(std::ranges::count(device->replies, true, &Reply::is_cached),
                device == ann ? 100 : 16);
    }
  }
  EXPECT_EQ(devices.back().replies.front().error.value().code, ErrorCode::limit_exceeded);
}

}  // namespace
}  // namespace cedarline::test
