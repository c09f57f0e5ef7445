#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

class PresenceLag : public HistoryFixture {
 protected:
  PresenceLag() {
    add_record(-10s, 0, record::PresenceWatched{1});
    add_display(-8s, Presence::online);
  }

  void add_display(Duration time, Presence presence) {
    add_record(time, 0, record::PresenceSeen{1, presence});
  }

  void add_change(Duration time, Presence presence) {
    add_command(time - 1s, 1, {.kind = CommandKind::set_presence, .presence = presence});
  }
};

TEST_F(PresenceLag, CrashMustShowWithinSixtySeconds) {
  add_record(10s, 1, record::Stopped{});
  add_display(70s, Presence::offline);
  expect_pass();
  expect_metric("presence_lag_p99", 60, 1);
  records.back().time += 100ms;
  expect_violation("presence_lag", "offline from 10.000 s");
}

TEST_F(PresenceLag, ChangeThatNeverShowsIsInfinite) {
  add_change(10s, Presence::away);
  expect_violation("presence_lag", "still not shown");
  expect_metric("presence_lag_max", infinity, 1);
}

TEST_F(PresenceLag, LaterStateEndsEarlierSamples) {
  add_change(10s, Presence::away);
  add_change(20s, Presence::busy);
  add_change(25s, Presence::invisible);
  add_display(30s, Presence::busy);
  add_display(35s, Presence::offline);
  expect_metric("presence_lag_max", 20, 3);
}

TEST_F(PresenceLag, UnseenOutageEndsWhenTheUserReturns) {
  add_restart(11s, 1);
  add_record(12s, 1, record::SignedIn{Epoch{2}});
  expect_metric("presence_lag_max", 2, 1);
}

TEST_F(PresenceLag, FalseOfflineCountsFromItsStart) {
  add_display(10s, Presence::offline);
  add_display(71s, Presence::online);
  expect_violation("presence_lag", "false_display");
}

TEST_F(PresenceLag, UnknownCountsAsAFalseDisplay) {
  add_display(10s, Presence::unknown);
  add_display(71s, Presence::online);
  expect_violation("presence_lag", "false_display");
}

TEST_F(PresenceLag, UnknownDoesNotShowACrash) {
  add_record(10s, 1, record::Stopped{});
  add_display(55s, Presence::unknown);
  add_display(71s, Presence::offline);
  expect_violation("presence_lag", "offline from 10.000 s");
}

TEST_F(PresenceLag, DisplayThatIsWrongSinceTheWarmUpCounts) {
  records.back().time = 61s;
  expect_violation("presence_lag", "online from 0.000 s");
}

TEST_F(PresenceLag, RestartedWatcherMustLearnTheStateAgain) {
  add_restart(10s, 0);
  add_record(11s, 0, record::SignedIn{Epoch{2}});
  expect_violation("presence_lag", "watcher_came_online");
  add_display(14s, Presence::online);
  expect_metric("presence_lag_max", 3, 1);
}

TEST_F(PresenceLag, UnreachableWatcherIsNotTimed) {
  add_record(5s, 0, record::FreezeChanged{true});
  add_change(10s, Presence::away);
  add_record(90s, 0, record::FreezeChanged{false});
  add_display(95s, Presence::away);
  expect_metric("presence_lag_max", 5, 1);
}

TEST_F(PresenceLag, RemovedContactIsNoLongerWatched) {
  add_command(5s, 1, {.kind = CommandKind::remove_contact, .user = 0}, ErrorCode::outcome_unknown);
  add_display(10s, Presence::offline);
  expect_pass();
}

}  // namespace
}  // namespace cedarline::harness
