// A device whose replacement an outage has delayed makes its calls through witnesses.
#include "directory/core/session_table.hpp"
#include "protocol/directory/replacement.hpp"
#include "revocation_world.hpp"
#include "wire/datagram.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

class DelayedReplacementTest : public RevocationWorld {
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
    connect_call(*ann_, *bob_, "bob");
    ASSERT_EQ(get_outcome(ann_->run_command(make_password_change(password, "new"))), ok);
    for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
      cluster.kill_replica(index);
    }
    network.run_for(10s);
    end_call();
  }

  void connect_call(WholePeer& caller, WholePeer& callee, const std::string& callee_name) {
    const Reply dial = caller.run_command({call, callee_name});
    ASSERT_EQ(get_outcome(dial), ok);
    call_id_ = dial.call_id;
    ASSERT_EQ(get_outcome(callee.run_command({.kind = answer, .call_id = call_id_})), ok);
    network.run_for(1s);
  }

  void postpone_resume() {
    restart_peer(*ann_);
    network.run_for(20s);
    connect_call(*bob_, *ann_, "ann");
    network.run_for(reply_deadline);
    ann_->events.clear();
    cluster.restart_replicas();
    network.run_for(20s);
  }

  directory::SessionRow read_session_row() {
    return *directory::SessionTable(cluster.replicas.back().store)
                .find_row(crypto::derive_user_id("ann"));
  }

  void end_call() {
    ASSERT_EQ(get_outcome(ann_->run_command({.kind = hang_up, .call_id = call_id_})), ok);
  }

  WholePeer* ann_ = nullptr;
  WholePeer* bob_ = nullptr;
  CallId call_id_{};
};

TEST_F(DelayedReplacementTest, EveryDialRings) {
  // Each hang-up starts an attempt of the replacement.
  for (const Duration delay : {0ms, 500ms, 1500ms, 3000ms}) {
    network.run_for(delay);
    ASSERT_NO_FATAL_FAILURE(connect_call(*ann_, *bob_, "bob"));
    network.run_for(reply_deadline);
    end_call();
  }
}

TEST_F(DelayedReplacementTest, CallOfARestartedDeviceOutlastsTheReturnOfTheDirectory) {
  restart_peer(*ann_);
  network.run_for(20s);
  connect_call(*bob_, *ann_, "ann");
  network.run_for(reply_deadline);
  ann_->events.clear();
  cluster.restart_replicas();
  network.run_for(1min);
  EXPECT_EQ(ann_->count_events(EventKind::call_ended), 0);
  end_call();
  network.run_for(reply_deadline);
  EXPECT_EQ(get_login_epoch(ann_->get_status().epoch), 2);
}

TEST_F(DelayedReplacementTest, CallOfARestartedDeviceOutlastsTheExpiry) {
  postpone_resume();
  network.filter = [this](const Packet& packet) {
    return !cluster.is_replica(packet.destination.address) ||
           (packet.source != ann_->host.address &&
            wire::parse_header(packet.datagram)->family != wire::Family::tunnel);
  };
  network.run_for(directory::replacement_timeout + 2s);
  ASSERT_EQ(read_session_row().session_id, 0);
  network.filter = nullptr;
  network.run_for(2min);
  ASSERT_EQ(ann_->count_events(EventKind::call_ended), 0);
  end_call();
  network.run_for(reply_deadline);
  EXPECT_GT(get_login_epoch(ann_->get_status().epoch), 1);
  EXPECT_EQ(ann_->count_events(EventKind::superseded), 0);
}

TEST_F(DelayedReplacementTest, InvisibilityIsStoredWhileTheResumeIsPostponed) {
  postpone_resume();
  for (const Presence presence : {Presence::invisible, Presence::away}) {
    ASSERT_EQ(get_outcome(ann_->run_command({.kind = set_presence, .presence = presence})), ok);
    network.run_for(10s);
    EXPECT_EQ(read_session_row().chosen_presence, to_underlying(presence));
  }
  EXPECT_EQ(ann_->count_events(EventKind::call_ended), 0);
}

TEST_F(DelayedReplacementTest, RestartedDeviceReplacesItsCertificateBeforeItExpires) {
  restart_peer(*ann_);
  network.run_for(2min);
  cluster.restart_replicas();
  network.run_for(12s);
  EXPECT_EQ(get_login_epoch(ann_->get_status().epoch), 2);
}

}  // namespace
}  // namespace cedarline::test
