// An invisible user has sent a contact request, and has not read its lists since.
#include <gtest/gtest.h>

#include "pool_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class PendingContactTest : public PoolFixture {
 protected:
  PendingContactTest() {
    start_network(roster_pool_size);
    for (WholePeer* peer : {ann, bob}) {
      run_successfully(*peer, {.kind = set_presence, .presence = Presence::invisible});
    }
    run_successfully(*ann, {add_contact, "bob"});
  }

  void start_outage() {
    network.run_for(30s);
    kill_replicas();
    network.run_for(10s);
  }
};

TEST_F(PendingContactTest, InvisibleContactThatHasAcceptedRingsWithoutTheDirectory) {
  run_successfully(*bob, {add_contact, "ann"});
  start_outage();
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann())), ok);
}

TEST_F(PendingContactTest, UserThatHasNotAcceptedDoesNotRing) {
  start_outage();
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann())), ErrorCode::unreachable);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 0);
}

using ReusedNameCallTest = PoolFixture;

TEST_F(ReusedNameCallTest, ContactOfTheNamesPreviousOwnerDoesNotRing) {
  start_network(roster_pool_size);
  run_successfully(*bob, {add_contact, "ann"});
  bob->kill_process();
  run_successfully(*ann, {.kind = delete_account, .password = password});
  run_successfully(*ann, {.kind = create_account, .user = "ann", .password = password});
  run_successfully(*ann, make_sign_in("ann"));
  run_successfully(*ann, {.kind = set_presence, .presence = Presence::invisible});
  run_successfully(*ann, {add_contact, "bob"});
  network.run_for(30s);
  kill_replicas();
  bob->start_process();
  ASSERT_TRUE(wait_until_signed_in(*bob));
  network.run_for(10s);
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann())), ErrorCode::unreachable);
}

// journal/bugs/pending-invisible-contact-fails-in-outage.md
TEST_F(ReusedNameCallTest, ExpectedFailureContactThatHasAcceptedRingsWithoutTheDirectory) {
  start_network(roster_pool_size);
  run_successfully(*ann, {.kind = delete_account, .password = password});
  run_successfully(*ann, {.kind = create_account, .user = "ann", .password = password});
  run_successfully(*ann, make_sign_in("ann"));
  for (WholePeer* peer : {ann, bob}) {
    run_successfully(*peer, {.kind = set_presence, .presence = Presence::invisible});
  }
  run_successfully(*ann, {add_contact, "bob"});
  run_successfully(*bob, {add_contact, "ann"});
  network.run_for(30s);
  kill_replicas();
  network.run_for(10s);
  EXPECT_EQ(get_outcome(bob->run_command(make_call_to_ann())), ok);
}

}  // namespace
}  // namespace cedarline::test
