// The pool is large enough for a roster, so calls ring without the directory.
#include "inbox_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

/// Ann lists Bob, who does not list her.
struct CallPolicyTest : InboxTest {
  CallPolicyTest() : InboxTest(36) {
    run_successfully(ann, {add_contact, "bob"});
    network.run_for(2min);
  }

  /// Returns whether Ann's device rang.
  bool try_ring(WholePeer* caller) {
    const std::ptrdiff_t ring_count = ann->count_events(EventKind::ringing);
    const Reply reply = caller->run_command({call, "ann"});
    ann->run_command({.kind = reject, .call_id = reply.call_id});
    network.run_for(2s);
    return ann->count_events(EventKind::ringing) > ring_count;
  }

  void restart_without_directory() {
    kill_replicas();
    ann->kill_process();
    start_peer(ann);
  }
};

TEST_F(CallPolicyTest, StrangerIsBlockedLeavesNoMissedCallAndCanStillSendARequest) {
  run_successfully(ann, make_policy(CallPolicy::contacts));
  EXPECT_EQ(dial(carl, "ann"), ErrorCode::blocked);
  EXPECT_TRUE(try_ring(bob));
  const Reply lists = ann->run_command({list_contacts});
  EXPECT_EQ(lists.call_policy, CallPolicy::contacts);
  EXPECT_EQ(lists.blocked_users, Lines{});
  run_successfully(carl, {add_contact, "ann"});
  EXPECT_EQ(list_senders(ann), Lines{"carl"});

  kill_replicas();
  EXPECT_EQ(dial(carl, "ann"), ErrorCode::unreachable);
  cluster.restart_replicas();
  network.run_for(40s);
  EXPECT_EQ(list_calls(ann), Lines{});
  run_successfully(ann, make_policy(CallPolicy::anyone));
  EXPECT_TRUE(try_ring(carl));
}

TEST_F(CallPolicyTest, HoldsWithoutTheDirectoryAfterARestart) {
  run_successfully(bob, make_update("Bob B."));
  run_successfully(ann, {list_contacts});
  run_successfully(ann, make_policy(CallPolicy::contacts));
  restart_without_directory();
  EXPECT_FALSE(try_ring(carl));
  ASSERT_TRUE(try_ring(bob));
  EXPECT_EQ(get_last_event(ann, EventKind::ringing).display_name, "Bob B.");
  const Reply lists = ann->run_command({list_contacts});
  EXPECT_TRUE(lists.is_cached);
  EXPECT_EQ(lists.call_policy, CallPolicy::contacts);
  EXPECT_EQ(lists.contacts.at(0).display_name, "Bob B.");
}

TEST_F(CallPolicyTest, StrangerRingsWithoutTheDirectoryUnderTheDefaultPolicy) {
  restart_without_directory();
  EXPECT_TRUE(try_ring(carl));
}

TEST_F(CallPolicyTest, HoldsOnANewDevice) {
  run_successfully(ann, make_policy(CallPolicy::contacts));
  ann = &add_user("ann");
  network.run_for(20s);
  kill_replicas();
  EXPECT_FALSE(try_ring(carl));
  EXPECT_TRUE(try_ring(bob));
}

TEST_F(CallPolicyTest, ChangeWithAnUnknownOutcomeRefusesStrangersAndAdmitsContacts) {
  kill_replicas();
  ASSERT_EQ(get_outcome(ann->run_command(make_policy(CallPolicy::contacts))),
            ErrorCode::outcome_unknown);
  restart_without_directory();
  EXPECT_FALSE(try_ring(carl));
  EXPECT_TRUE(try_ring(bob));
}

TEST_F(CallPolicyTest, RolledBackStateDirectoryDoesNotAdmitARemovedContact) {
  run_successfully(ann, make_policy(CallPolicy::contacts));
  network.run_for(5s);
  const Bytes lists = ann->records.at(overlay::StateKey::contacts);
  run_successfully(ann, {remove_contact, "bob"});
  network.run_for(5s);
  EXPECT_EQ(dial(bob, "ann"), ErrorCode::blocked);
  ann->records[overlay::StateKey::contacts] = lists;
  restart_without_directory();
  EXPECT_FALSE(try_ring(bob));
}

TEST_F(CallPolicyTest, NextAccountOfAContactsNameIsAStranger) {
  run_successfully(ann, make_policy(CallPolicy::contacts));
  ann->kill_process();
  register_again(bob, "bob");
  EXPECT_EQ(dial(bob, "ann"), ErrorCode::blocked);
  restart_without_directory();
  EXPECT_FALSE(try_ring(bob));
}

TEST_F(CallPolicyTest, TakesNoEntryOfAFullBlockList) {
  std::vector<UserId> blocked;
  for (std::size_t index = 0; index < blocked_users_max; ++index) {
    const std::string name = "user" + std::to_string(index);
    cluster.import_account({.name = name}, password);
    blocked.push_back(crypto::derive_user_id(name));
  }
  cluster.import_account({.name = "zoe", .blocked = blocked}, password);
  WholePeer* zoe = &add_user("zoe");
  run_successfully(zoe, make_policy(CallPolicy::contacts));
  EXPECT_EQ(get_outcome(zoe->run_command({block_user, "bob"})), ErrorCode::limit_exceeded);
  run_successfully(zoe, {unblock_user, "user0"});
  run_successfully(zoe, {block_user, "bob"});
  EXPECT_EQ(run_successfully(zoe, {list_contacts}).blocked_users.size(), blocked_users_max);
  kill_replicas();
  zoe->kill_process();
  start_peer(zoe);
  EXPECT_EQ(run_successfully(zoe, {list_contacts}).call_policy, CallPolicy::contacts);
}

}  // namespace
}  // namespace cedarline::test
