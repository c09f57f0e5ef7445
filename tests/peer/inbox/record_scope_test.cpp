// What any record of a device holds of its user after each kind of ending.
#include <gmock/gmock.h>

#include "inbox_fixture.hpp"
#include "peer/inbox/deletion_checker.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using overlay::StateKey;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view display_name = "Doctor Confidential";

/// Ann has the contact Bob, and her device has stored his display name.
struct RecordScopeTest : InboxTest {
  RecordScopeTest() {
    run_successfully(bob, make_update(std::string(display_name)));
    run_successfully(bob, {add_contact, "ann"});
    run_successfully(ann, {add_contact, "bob"});
    run_successfully(ann, {list_contacts});
    network.run_for(2s);
    EXPECT_THAT(find_records_of_ann(),
                ElementsAre(StateKey::session, StateKey::contacts, StateKey::display_names));
  }

  std::vector<StateKey> find_records(const std::vector<std::string>& patterns) const {
    std::vector<StateKey> keys;
    for (const auto& [key, record] : ann->records) {
      if (std::ranges::any_of(patterns, [text = as_string_view(record)](const auto& pattern) {
            return text.find(pattern) != std::string_view::npos;
          })) {
        keys.push_back(key);
      }
    }
    return keys;
  }

  std::vector<StateKey> find_records_of_ann() const {
    std::vector<std::string> patterns{"ann", "bob", std::string(display_name)};
    for (const char* name : {"ann", "bob"}) {
      const std::string id(
          as_string_view(wire::Writer().write(crypto::derive_user_id(name)).get_view()));
      patterns.insert(patterns.end(), {id, {id.rbegin(), id.rend()}});
    }
    return find_records(patterns);
  }

  /// Leaves Ann's device cut off.
  void queue_report() {
    cut_off_peer(*ann);
    ASSERT_EQ(dial(ann, "bob"), ErrorCode::unreachable);
    ASSERT_FALSE(ann->records[StateKey::missed_calls].empty());
  }

  void delete_ann() {
    AdminDevice admin(cluster);
    ASSERT_TRUE(admin.run_operation(&AdminDevice::Operation::mutable_delete_account, "ann"));
  }

  void register_ann_again() {
    network.run_for(5s);
    run_successfully(carl, {create_account, "ann", password});
  }

  void reconnect_ann(Duration duration = 2min) {
    network.filter = nullptr;
    network.run_for(duration);
  }
};

TEST_F(RecordScopeTest, DeletionLeavesNothingOnADeviceThatWasOff) {
  queue_report();
  ann->kill_process();
  delete_ann();
  network.filter = nullptr;
  start_peer(ann);
  EXPECT_THAT(find_records_of_ann(), IsEmpty());
}

TEST_F(RecordScopeTest, DeletionLeavesNothingOnARunningDevice) {
  queue_report();
  delete_ann();
  reconnect_ann();
  EXPECT_THAT(find_records_of_ann(), IsEmpty());
}

TEST_F(RecordScopeTest, DeletionLeavesNothingAlthoughTheNameIsRegisteredAgain) {
  queue_report();
  delete_ann();
  register_ann_again();
  reconnect_ann();
  EXPECT_THAT(find_records_of_ann(), IsEmpty());
}

TEST_F(RecordScopeTest, TakeoverLeavesOnlyTheReportsUntilTheAccountIsDeleted) {
  queue_report();
  add_user("ann");
  reconnect_ann(2 * peer::DeletionChecker::round_interval);
  EXPECT_THAT(find_records_of_ann(), ElementsAre(StateKey::missed_calls));
  delete_ann();
  network.run_for(peer::DeletionChecker::round_interval);
  EXPECT_THAT(find_records_of_ann(), IsEmpty());
}

TEST_F(RecordScopeTest, DeletionAfterASignOutLeavesNothingAfterTheNextStart) {
  queue_report();
  ann->run_command({sign_out});
  reconnect_ann();
  run_successfully(ann, make_sign_in("dora"));
  EXPECT_THAT(find_records_of_ann(), ElementsAre(StateKey::missed_calls));
  ann->kill_process();
  delete_ann();
  start_peer(ann);
  EXPECT_THAT(find_records_of_ann(), IsEmpty());
}

TEST_F(RecordScopeTest, ReportsOfTheNamesLaterAccountAreKept) {
  register_again(ann, "ann");
  queue_report();
  add_user("ann");
  reconnect_ann();
  EXPECT_THAT(find_records_of_ann(), ElementsAre(StateKey::missed_calls));
}

TEST_F(RecordScopeTest, OwnDeletionLeavesNothingOnceTheDiskHasSpace) {
  run_successfully(ann, make_sign_in("dora"));
  run_successfully(ann, {.kind = set_presence, .presence = Presence::away});
  run_successfully(ann, make_sign_in("ann"));
  run_successfully(ann, {.kind = set_presence, .presence = Presence::busy});
  ann->disk_fault = DiskFault::full;
  run_successfully(ann, {.kind = delete_account, .password = password});
  network.run_for(10s);
  ann->disk_fault = DiskFault::none;
  network.run_for(10s);
  EXPECT_THAT(find_records_of_ann(), IsEmpty());
}

TEST_F(RecordScopeTest, SignInOfAUserWithLongListsLeavesNothingOfThePreviousUser) {
  directory::ImportedAccount account{.name = "popular"};
  for (std::size_t index = 0; index < contacts_max; ++index) {
    const std::string name = "contact" + std::to_string(index);
    const auto [key, value] = directory::encode_imported_account({.name = name});
    for (auto& replica : cluster.replicas) {
      replica.store.put_value(key, value);
    }
    account.contacts.push_back(crypto::derive_user_id(name));
  }
  std::ranges::sort(account.contacts);
  cluster.import_account(account, password);
  run_successfully(ann, make_sign_in("popular"));
  EXPECT_THAT(find_records_of_ann(), IsEmpty());
}

TEST_F(RecordScopeTest, LaterAccountOfTheNameInheritsNoRecord) {
  ann->kill_process();
  delete_ann();
  register_ann_again();
  // The sign-in cancels the resume, whose refusal would end the login.
  ann->has_route = false;
  start_peer(ann);
  ann->submit_command(make_sign_in("ann"));
  network.run_for(1s);
  ann->restore_route();
  ASSERT_TRUE(wait_until_signed_in(*ann));
  network.run_for(10s);
  EXPECT_THAT(find_records({"bob", std::string(display_name)}), IsEmpty());
}

TEST_F(RecordScopeTest, RepeatedSignInOfAReusedNameKeepsItsRecords) {
  register_again(ann, "ann");
  run_successfully(ann, {add_contact, "bob"});
  run_successfully(bob, {add_contact, "ann"});
  run_successfully(ann, {list_contacts});
  run_successfully(ann, make_sign_in("ann"));
  EXPECT_THAT(find_records({std::string(display_name)}), ElementsAre(StateKey::display_names));
}

// The read of 60 names takes several rounds.
TEST_F(RecordScopeTest, ReadOfNamesThatATakeoverInterruptsStoresNone) {
  for (int index = 0; index < 60; ++index) {
    const std::string name = "contact" + std::to_string(index);
    cluster.import_account({.name = name,
                            .display_name = std::string(display_name) + std::string(45, 'x'),
                            .contacts = {crypto::derive_user_id("ann")}},
                           password);
    run_successfully(ann, {add_contact, name});
  }
  WholePeer& laptop = add_peer();
  for (int reply_count_max = 1; reply_count_max <= 8; ++reply_count_max) {
    run_successfully(ann, make_sign_in("ann"));
    network.run_for(30s);
    int reply_count = 0;
    network.filter = [&](const Packet& packet) {
      return packet.destination.address != ann->host.address || packet.datagram.size() < 500 ||
             ++reply_count <= reply_count_max;
    };
    ann->submit_command({list_contacts});
    network.run_for(300ms);
    run_successfully(&laptop, make_sign_in("ann"));
    reconnect_ann(10s);
    EXPECT_THAT(find_records_of_ann(), IsEmpty()) << reply_count_max;
  }
}

}  // namespace
}  // namespace cedarline::test
