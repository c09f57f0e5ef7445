// A restarted device uses its stored certificate before the directory has granted its resume.
#include <gmock/gmock.h>

#include "command_world.hpp"
#include "protocol/directory/envelope.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class RestoredSessionTest : public testing::Test, public CommandWorld {
 protected:
  RestoredSessionTest() {
    add_supernode();
    ann = &add_user("ann");
    bob = &add_user("bob");
    network.run_for(30s);
  }

  /// Stands for a resume that waits for its sign-in slot.
  void drop_resumes() {
    network.filter = [](const Packet& packet) {
      return !directory::has_type(packet.datagram, directory::DatagramType::resume_request) &&
             !is_tunnelled(packet);
    };
  }

  static bool is_tunnelled(const Packet& packet) {
    const auto header = wire::parse_header(packet.datagram);
    return header && header->family == wire::Family::tunnel;
  }

  /// `is_clone` keeps the identity too, as a copy of the whole machine does.
  WholePeer& start_copy(const std::map<overlay::StateKey, Bytes>& records, bool is_clone = false) {
    WholePeer& copy = add_peer();
    copy.kill_process();
    copy.records = records;
    copy.identity = is_clone ? overlay::StateIdentity{} : overlay::StateIdentity{1, peers.size()};
    copy.start_process();
    return copy;
  }

  CallId connect_call(WholePeer& caller, WholePeer& callee, const std::string& callee_name) {
    const Reply dial = caller.run_command({call, callee_name});
    EXPECT_EQ(get_outcome(dial), ok);
    EXPECT_EQ(get_outcome(callee.run_command({.kind = answer, .call_id = dial.call_id})), ok);
    network.run_for(1s);
    return dial.call_id;
  }

  /// Only a granted session can read the account.
  static bool has_grant(WholePeer& peer) { return !peer.run_command({get_profile}).error; }

  bool wait_for_grant(WholePeer& peer, Duration timeout = 40s) {
    const TimePoint deadline = network.now + timeout;
    while (!has_grant(peer) && network.now <= deadline) {
      network.run_for(100ms);
    }
    return network.now <= deadline;
  }

  static std::vector<ErrorCode> list_final_refusals(const WholePeer& peer) {
    std::vector<ErrorCode> codes;
    for (const Event& event : peer.events) {
      if (event.kind == EventKind::sign_in_refused && event.error.code != ErrorCode::unavailable) {
        codes.push_back(event.error.code);
      }
    }
    return codes;
  }

  WholePeer* ann = nullptr;
  WholePeer* bob = nullptr;
};

TEST_F(RestoredSessionTest, ResumeKeepsTheLoginEpochAndRaisesTheProcessCounter) {
  EXPECT_EQ(ann->get_status().epoch, make_epoch(1, 0));
  for (const std::uint32_t counter : {1, 2}) {
    restart_peer(*ann);
    ASSERT_TRUE(wait_until_signed_in(*ann));
    EXPECT_EQ(ann->get_status().epoch, make_epoch(1, counter));
  }
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 3);
}

TEST_F(RestoredSessionTest, AttachesWithoutTheDirectoryButReportsNoSignIn) {
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
  }
  restart_peer(*ann);
  EXPECT_TRUE(ann->wait_until_attached(1s));
  EXPECT_FALSE(wait_until_signed_in(*ann, 20s));
  EXPECT_EQ(get_outcome(ann->run_command({add_contact, "bob"})), ErrorCode::unavailable);
  cluster.restart_replicas();
  EXPECT_TRUE(wait_until_signed_in(*ann, 40s));
  EXPECT_EQ(ann->get_status().epoch, make_epoch(1, 1));
}

TEST_F(RestoredSessionTest, DirectoryConfirmsASessionWhoseResumeIsOverdue) {
  drop_resumes();
  restart_peer(*ann);
  EXPECT_TRUE(wait_until_signed_in(*ann, 1s));
  EXPECT_FALSE(has_grant(*ann));
  network.filter = nullptr;
  EXPECT_TRUE(wait_for_grant(*ann));
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 2);
}

TEST_F(RestoredSessionTest, CallBetweenUnresumedDevicesRingsAndOutlastsTheirResumes) {
  drop_resumes();
  restart_peer(*ann);
  restart_peer(*bob);
  connect_call(*ann, *bob, "bob");
  EXPECT_FALSE(has_grant(*ann) || has_grant(*bob));
  network.filter = nullptr;
  ASSERT_TRUE(wait_for_grant(*ann) && wait_for_grant(*bob));
  network.run_for(90s);
  EXPECT_EQ(ann->count_events(EventKind::call_connected), 1);
  EXPECT_EQ(ann->count_events(EventKind::call_ended) + bob->count_events(EventKind::call_ended), 0);
}

TEST_F(RestoredSessionTest, PermitsOfARingDoNotPostponeTheGrant) {
  drop_resumes();
  restart_peer(*bob);
  ASSERT_EQ(get_outcome(ann->run_command({call, "bob"})), ok);
  network.filter = nullptr;
  bob->restore_route();
  EXPECT_TRUE(wait_for_grant(*bob, 2 * reply_deadline));
  EXPECT_EQ(bob->count_events(EventKind::call_ended), 0);
}

TEST_F(RestoredSessionTest, TakeoverAfterTheResumeReachesTheOtherEndOfAnEarlierCall) {
  drop_resumes();
  restart_peer(*ann);
  connect_call(*ann, *bob, "bob");
  network.filter = nullptr;
  ASSERT_TRUE(wait_for_grant(*ann));
  ann->kill_process();
  add_user("ann").kill_process();
  network.run_for(reply_deadline);
  ASSERT_EQ(bob->count_events(EventKind::call_ended), 1);
  EXPECT_EQ(bob->events.back().reason, CallEndReason::superseded);
}

TEST_F(RestoredSessionTest, DeviceThatWasReplacedWhileOffNeitherRingsNorDialsNorShowsPresence) {
  ASSERT_EQ(get_outcome(ann->run_command({add_contact, "bob"})), ok);
  ASSERT_EQ(get_outcome(bob->run_command({add_contact, "ann"})), ok);
  network.run_for(10s);
  ann->kill_process();
  add_user("ann").kill_process();
  network.run_for(2min);
  const auto records = ann->records;
  const std::ptrdiff_t change_count = bob->count_events(EventKind::presence_changed);
  drop_resumes();
  for (const bool is_caller : {true, false}) {
    ann->kill_process();
    ann->records = records;
    ann->start_process();
    EXPECT_NE(
        get_outcome(is_caller ? ann->run_command({call, "bob"}) : bob->run_command({call, "ann"})),
        ok);
    network.run_for(20s);
  }
  EXPECT_EQ(ann->count_events(EventKind::ringing) + bob->count_events(EventKind::ringing), 0);
  EXPECT_EQ(ann->count_events(EventKind::signed_in), 1);
  EXPECT_EQ(bob->count_events(EventKind::presence_changed), change_count);
}

TEST_F(RestoredSessionTest, SignOutBeforeTheGrantRevokesTheCertificate) {
  const auto records = ann->records;
  drop_resumes();
  restart_peer(*ann);
  ASSERT_EQ(get_outcome(ann->run_command({sign_out})), ok);
  WholePeer& clone = start_copy(records, /*is_clone=*/true);
  EXPECT_NE(get_outcome(clone.run_command({call, "bob"})), ok);
  EXPECT_EQ(bob->count_events(EventKind::ringing), 0);
  EXPECT_THAT(list_final_refusals(clone), testing::ElementsAre(ErrorCode::not_signed_in));
  EXPECT_EQ(ann->run_command(make_sign_in("ann")).epoch, make_epoch(3));
}

TEST_F(RestoredSessionTest, CopyNeedsTheDirectoryAndGetsANewLoginEpoch) {
  drop_resumes();
  WholePeer& copy = start_copy(ann->records);
  EXPECT_FALSE(copy.wait_until_attached(10s));
  // Its first start has stored its own identity.
  restart_peer(copy);
  EXPECT_FALSE(copy.wait_until_attached(10s));
  network.filter = nullptr;
  ASSERT_TRUE(wait_until_signed_in(copy, 40s));
  EXPECT_EQ(get_login_epoch(copy.get_status().epoch), 2);
  network.run_for(reply_deadline);
  EXPECT_THAT(list_final_refusals(*ann), testing::ElementsAre(ErrorCode::stale_state));
  EXPECT_FALSE(ann->get_status().is_signed_in);
  restart_peer(copy);
  ASSERT_TRUE(wait_until_signed_in(copy));
  EXPECT_EQ(get_login_epoch(copy.get_status().epoch), 2);
}

TEST_F(RestoredSessionTest, TicketOfAnUnresumedCloneMakesTheOriginalReplaceItsCertificate) {
  drop_resumes();
  WholePeer& clone = start_copy(ann->records, /*is_clone=*/true);
  network.filter = [&, is_delivered = network.filter](Packet& packet) {
    return packet.source == ann->host.address || is_delivered(packet);
  };
  ASSERT_TRUE(
      network.run_until([&] { return get_login_epoch(ann->get_status().epoch) == 2; }, 40s));
  network.filter = nullptr;
  EXPECT_NE(get_outcome(clone.run_command({call, "bob"})), ok);
  network.run_for(40s);
  EXPECT_THAT(list_final_refusals(clone), testing::ElementsAre(ErrorCode::stale_state));
  EXPECT_TRUE(ann->get_status().is_callable);
}

TEST_F(RestoredSessionTest, PasswordChangeReplacesTheCertificateAndKeepsLaterCommands) {
  const auto records = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command(make_password_change(password, "new password"))), ok);
  EXPECT_EQ(run_together(*ann, {{add_contact, "bob"}, {call, "bob"}}), (Outcomes{ok, ok}));
  EXPECT_EQ(get_login_epoch(ann->get_status().epoch), 2);
  EXPECT_EQ(ann->count_events(EventKind::superseded), 0);
  WholePeer& copy = start_copy(records);
  network.run_for(reply_deadline);
  EXPECT_THAT(list_final_refusals(copy), testing::ElementsAre(ErrorCode::not_signed_in));
}

TEST_F(RestoredSessionTest, ReplacementAfterAPasswordChangeWaitsForTheEndOfTheCall) {
  const CallId call_id = connect_call(*ann, *bob, "bob");
  ASSERT_EQ(get_outcome(ann->run_command(make_password_change(password, "new password"))), ok);
  network.run_for(90s);
  EXPECT_EQ(ann->count_events(EventKind::call_ended), 0);
  ASSERT_EQ(get_outcome(ann->run_command({.kind = hang_up, .call_id = call_id})), ok);
  network.run_for(reply_deadline);
  EXPECT_EQ(get_login_epoch(ann->get_status().epoch), 2);
}

TEST_F(RestoredSessionTest, CommandsAtTheStartWaitForTheReplacementAfterAPasswordChange) {
  std::string current_password = password;
  // The first process stops before the reply to its change, the others during their replacement.
  for (const Duration run_time : {0ms, 0ms, 500ms}) {
    const bool loses_reply = current_password == password;
    const std::string old_password = std::exchange(current_password, current_password + "!");
    const auto drop_answers = [&](const Packet& packet) {
      return packet.destination.address != ann->host.address;
    };
    if (loses_reply) {
      network.filter = drop_answers;
      ann->submit_command(make_password_change(old_password, current_password));
      network.run_for(500ms);
    } else {
      ASSERT_EQ(get_outcome(ann->run_command(make_password_change(old_password, current_password))),
                ok);
      network.filter = drop_answers;
      network.run_for(run_time);
    }
    network.filter = nullptr;
    restart_peer(*ann);
    EXPECT_EQ(run_together(*ann, {{list_contacts}, make_update("Ann"), {call, "bob"}}),
              (Outcomes{ok, ok, ok}));
    network.run_for(reply_deadline);
    EXPECT_EQ(ann->count_events(EventKind::call_ended), 0);
    restart_peer(*ann);
    network.run_for(30s);
  }
}

TEST_F(RestoredSessionTest, CallThatArrivesDuringAReplacementRingsTheNewSession) {
  network.filter = [](Packet& packet) {
    if (directory::has_type(packet.datagram, directory::DatagramType::resume_request)) {
      packet.extra_delay = 1s;
    }
    return !is_tunnelled(packet);
  };
  ann->run_command(make_password_change(password, "new password"));
  EXPECT_EQ(get_outcome(bob->run_command({call, "ann"})), ok);
  network.run_for(2 * reply_deadline);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 1);
  EXPECT_EQ(ann->count_events(EventKind::call_ended), 0);
}

TEST_F(RestoredSessionTest, UnexpectedReplacementGivesWaitingCommandsNoFinalError) {
  const auto backup = cluster.create_backup();
  ASSERT_EQ(get_outcome(ann->run_command(make_update("Ann"))), ok);
  // The restore loses the replacement of the copy, and so the login epoch of its certificate.
  ann->kill_process();
  WholePeer& copy = start_copy(ann->records);
  ASSERT_TRUE(wait_until_signed_in(copy));
  network.run_for(10s);
  copy.kill_process();
  cluster.restore_backup(backup);
  network.run_for(40s);
  copy.start_process();
  EXPECT_THAT(run_together(copy, {make_update("Ann"), {list_contacts}}),
              testing::Each(testing::AnyOf(ok, ErrorCode::unavailable)));
  EXPECT_TRUE(wait_until_signed_in(copy));
}

TEST_F(RestoredSessionTest, RefusalOfTheTokenFromBeforeAPasswordChangeIsNotFinal) {
  // The power fails after the directory has applied the change, and before its reply.
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != ann->host.address;
  };
  ann->submit_command(make_password_change(password, "new password"));
  network.run_for(500ms);
  // The first resume is refused at once, the permit request later, and the grant is the last.
  bool has_refused_resume = false;
  network.filter = [&](Packet& packet) {
    if (packet.source == ann->host.address &&
        directory::has_type(packet.datagram, directory::DatagramType::resume_request)) {
      packet.extra_delay = std::exchange(has_refused_resume, true) ? 2s : 0s;
    }
    return !is_tunnelled(packet);
  };
  restart_peer(*ann);
  network.run_for(100ms);
  bob->submit_command({call, "ann"});
  EXPECT_TRUE(wait_until_signed_in(*ann, 40s));
  EXPECT_THAT(list_final_refusals(*ann), testing::IsEmpty());
}

TEST_F(RestoredSessionTest, SnapshotFromBeforeTheDevicesOwnLoginIsNotSuperseded) {
  const auto records = ann->records;
  ASSERT_EQ(get_outcome(ann->run_command({sign_out})), ok);
  restart_peer(*ann);
  ASSERT_EQ(get_outcome(ann->run_command(make_sign_in("ann"))), ok);
  ann->kill_process();
  ann->records = records;
  ann->start_process();
  network.run_for(reply_deadline);
  EXPECT_THAT(list_final_refusals(*ann), testing::ElementsAre(ErrorCode::not_signed_in));
  EXPECT_EQ(ann->count_events(EventKind::superseded), 0);
}

TEST_F(RestoredSessionTest, LoginOfACopyAtAnotherLocationSupersedesItsOriginal) {
  ann->kill_process();
  WholePeer& copy = start_copy(ann->records);
  ASSERT_EQ(get_outcome(copy.run_command(make_sign_in("ann"))), ok);
  ann->start_process();
  network.run_for(reply_deadline);
  EXPECT_THAT(list_final_refusals(*ann), testing::ElementsAre(ErrorCode::superseded));
}

TEST_F(RestoredSessionTest, ResumedCopyTellsItsOwnLaterLoginFromThatOfItsOriginal) {
  ann->kill_process();
  WholePeer& copy = start_copy(ann->records);
  ASSERT_TRUE(wait_until_signed_in(copy));
  network.run_for(1s);
  const auto records = copy.records;
  for (WholePeer* device : {&copy, ann}) {
    restart_peer(*device);
    ASSERT_EQ(get_outcome(device->run_command(make_sign_in("ann"))), ok);
    device->kill_process();
    copy.records = records;
    copy.events.clear();
    copy.start_process();
    network.run_for(reply_deadline);
    EXPECT_THAT(
        list_final_refusals(copy),
        testing::ElementsAre(device == &copy ? ErrorCode::not_signed_in : ErrorCode::superseded));
    copy.kill_process();
  }
}

TEST_F(RestoredSessionTest, DeviceOutranksALoginThatARestoreHasLost) {
  const auto backup = cluster.create_backup();
  ann->kill_process();
  WholePeer& lost_device = add_user("ann");
  network.run_for(10s);
  cluster.restore_backup(backup);
  ann->start_process();
  network.run_for(40s);
  EXPECT_GT(get_login_epoch(ann->get_status().epoch), 1000);
  EXPECT_FALSE(lost_device.get_status().is_signed_in);
  EXPECT_EQ(ann->count_events(EventKind::superseded), 0);
  connect_call(*bob, *ann, "ann");
}

}  // namespace
}  // namespace cedarline::test
