// The replacement of a certificate after a password change neither ends a call nor refuses a ring.
#include "directory/core/session_table.hpp"
#include "protocol/witness/constants.hpp"
#include "revocation_world.hpp"
#include "wire/datagram.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class ReplacementCallTest : public RevocationWorld {
 protected:
  void SetUp() override {
    for (int index = 0; index < 36; ++index) {
      const std::string name = "supernode" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_user(name, SupernodeMode::always);
    }
    ann_ = &add_user("ann");
    bob_ = &add_user("bob");
    ASSERT_EQ(get_outcome(ann_->run_command({add_contact, "bob"})), ok);
    ASSERT_EQ(get_outcome(bob_->run_command({add_contact, "ann"})), ok);
    network.run_for(2min);
  }

  void connect_call(WholePeer& caller) {
    const Reply dial = caller.run_command({call, "ann"});
    ASSERT_EQ(get_outcome(dial), ok);
    call_id_ = dial.call_id;
    ASSERT_EQ(get_outcome(ann_->run_command({.kind = answer, .call_id = call_id_})), ok);
    network.run_for(1s);
    ann_->events.clear();
  }

  void end_call() {
    ASSERT_EQ(get_outcome(ann_->run_command({.kind = hang_up, .call_id = call_id_})), ok);
  }

  /// The requests of `ann_` reach the directory only after `delay`.
  void delay_requests(Duration delay) {
    network.filter = [this, end_time = network.now + delay](Packet& packet) {
      if (cluster.is_replica(packet.destination.address) &&
          (packet.source == ann_->host.address ||
           wire::parse_header(packet.datagram)->family == wire::Family::tunnel)) {
        packet.extra_delay = std::max(end_time - network.now, Duration{});
      }
      return true;
    };
  }

  void kill_replicas() {
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
  }

  /// The fence of the change then waits for the witnesses' permit to expire.
  void change_password_after_witness_permit() {
    delay_requests(3s);
    ASSERT_NO_FATAL_FAILURE(connect_call(*bob_));
    network.run_for(2s);
    end_call();
    ASSERT_EQ(get_outcome(ann_->run_command(make_password_change(password, "new"))), ok);
    network.run_for(3s);
    ASSERT_EQ(get_stored_login_epoch(), 2);
  }

  std::uint32_t get_stored_login_epoch() {
    return directory::SessionTable(cluster.replicas.back().store)
        .find_row(crypto::derive_user_id("ann"))
        ->epoch;
  }

  void expect_call_to_last_and_replacement_to_follow() {
    network.run_for(2min);
    ASSERT_EQ(ann_->count_events(EventKind::call_ended), 0);
    end_call();
    network.run_for(reply_deadline);
    EXPECT_EQ(get_login_epoch(ann_->get_status().epoch), 2);
    EXPECT_EQ(ann_->count_events(EventKind::superseded), 0);
    EXPECT_EQ(get_outcome(ann_->run_command({call, "bob"})), ok);
  }

  void restart_with_unacknowledged_change() {
    network.filter = [this](const Packet& packet) {
      return packet.destination.address != ann_->host.address;
    };
    ann_->submit_command(make_password_change(password, "new"));
    network.run_for(1s);
    ann_->kill_process();
    kill_replicas();
    network.filter = nullptr;
    ann_->start_process();
    network.run_for(20s);
  }

  WholePeer* ann_ = nullptr;
  WholePeer* bob_ = nullptr;
  CallId call_id_{};
};

TEST_F(ReplacementCallTest, CallOutlastsTheRecoveryOfAnUnacknowledgedChange) {
  restart_with_unacknowledged_change();
  ASSERT_NO_FATAL_FAILURE(connect_call(*bob_));
  cluster.restart_replicas();
  expect_call_to_last_and_replacement_to_follow();
}

TEST_F(ReplacementCallTest, TakeoverEndsTheCallAfterAnUnacknowledgedChange) {
  restart_with_unacknowledged_change();
  ASSERT_NO_FATAL_FAILURE(connect_call(*bob_));
  cluster.restart_replicas();
  network.run_for(1min);
  ASSERT_EQ(get_outcome(add_peer().run_command(make_sign_in("ann", "new"))), ok);
  network.run_for(2s);
  EXPECT_EQ(ann_->count_events(EventKind::call_ended), 1);
  EXPECT_EQ(ann_->count_events(EventKind::superseded), 1);
}

TEST_F(ReplacementCallTest, CallThatRingsWhileTheDirectoryIsSilentOutlastsItsLateAnswer) {
  ASSERT_NO_FATAL_FAILURE(connect_call(*bob_));
  ASSERT_EQ(get_outcome(ann_->run_command(make_password_change(password, "new"))), ok);
  network.run_for(reply_deadline);
  delay_requests(4s);
  end_call();
  network.run_for(200ms);
  ASSERT_NO_FATAL_FAILURE(connect_call(*bob_));
  expect_call_to_last_and_replacement_to_follow();
}

TEST_F(ReplacementCallTest, OutageBetweenTheTwoStepsKeepsTheSession) {
  network.filter = [this](const Packet& packet) {
    return get_stored_login_epoch() == 1 || !cluster.is_replica(packet.destination.address) ||
           (packet.source != ann_->host.address &&
            wire::parse_header(packet.datagram)->family != wire::Family::tunnel);
  };
  ASSERT_EQ(get_outcome(ann_->run_command(make_password_change(password, "new"))), ok);
  network.run_for(2min);
  ASSERT_EQ(get_stored_login_epoch(), 2);
  EXPECT_TRUE(ann_->get_status().is_signed_in);
  EXPECT_EQ(bob_->run_command({list_contacts}).contacts.at(0).presence, Presence::online);
  EXPECT_EQ(get_outcome(ann_->run_command({.kind = set_presence, .presence = Presence::away})), ok);
  network.filter = nullptr;
  EXPECT_EQ(get_outcome(ann_->run_command({call, "bob"})), ok);
  EXPECT_EQ(get_login_epoch(ann_->get_status().epoch), 2);
}

TEST_F(ReplacementCallTest, DeviceRingsWhileItsCertificateIsBeingFenced) {
  ASSERT_NO_FATAL_FAILURE(change_password_after_witness_permit());
  EXPECT_TRUE(ann_->get_status().is_signed_in);
  EXPECT_EQ(get_outcome(ann_->run_command(make_update("Ann"))), ok);
  ASSERT_NO_FATAL_FAILURE(connect_call(add_user("carl")));
  expect_call_to_last_and_replacement_to_follow();
}

TEST_F(ReplacementCallTest, RingOfARevokedCertificateDoesNotEndAsSupersededInAnOutage) {
  ASSERT_NO_FATAL_FAILURE(change_password_after_witness_permit());
  ASSERT_EQ(get_outcome(bob_->run_command({call, "ann"})), ok);
  kill_replicas();
  network.run_for(reply_deadline);
  for (const WholePeer* peer : {ann_, bob_}) {
    EXPECT_EQ(std::ranges::find(peer->events.rbegin(), peer->events.rend(), EventKind::call_ended,
                                &Event::kind)
                  ->reason,
              CallEndReason::permit_expired);
  }
}

TEST_F(ReplacementCallTest, InvisibilityKeepsTheSessionOfARevokedCertificateInAnOutage) {
  ASSERT_NO_FATAL_FAILURE(change_password_after_witness_permit());
  kill_replicas();
  for (const Presence presence : {Presence::invisible, Presence::online}) {
    ASSERT_EQ(get_outcome(ann_->run_command({.kind = set_presence, .presence = presence})), ok);
    network.run_for(15s);
    ASSERT_TRUE(ann_->get_status().is_signed_in);
  }
  cluster.restart_replicas();
  network.run_for(1min);
  EXPECT_EQ(get_outcome(ann_->run_command({call, "bob"})), ok);
}

TEST_F(ReplacementCallTest, DeviceDialsOnceItsCertificateIsFenced) {
  ASSERT_NO_FATAL_FAILURE(change_password_after_witness_permit());
  network.run_for(witness::witness_wait - 9s);
  EXPECT_EQ(get_outcome(ann_->run_command({call, "bob"})), ok);
}

// journal/bugs/replacement-ends-late-call.md
TEST_F(ReplacementCallTest, ExpectedFailureDeviceRingsInAnOutageBetweenTheTwoSteps) {
  ASSERT_NO_FATAL_FAILURE(change_password_after_witness_permit());
  kill_replicas();
  network.run_for(1min);
  EXPECT_EQ(get_outcome(bob_->run_command({call, "ann"})), ok);
}

TEST_F(ReplacementCallTest, ExpectedFailureDeviceDialsWhileItsCertificateIsBeingFenced) {
  ASSERT_NO_FATAL_FAILURE(change_password_after_witness_permit());
  EXPECT_EQ(get_outcome(ann_->run_command({call, "bob"})), ok);
}

}  // namespace
}  // namespace cedarline::test
