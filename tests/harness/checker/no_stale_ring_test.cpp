#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

using NoStaleRing = HistoryFixture;

TEST_F(NoStaleRing, RingAfterTheReplacementFailsBeyondTheClockError) {
  add_takeover();
  add_ring(10s, 0, {call, 1}, 1001ms);
  add_record(11'002ms, 1, record::CallEnded{call, CallEndReason::superseded});
  expect_violation("no_stale_ring", "which device 10 replaced at 11.000 s");
  use_two_hosts();
  expect_pass();
  EXPECT_GE(get_promise("no_stale_ring").unordered_count, 1);
}

TEST_F(NoStaleRing, RingMustEndByTheReplacement) {
  add_takeover();
  add_ring(10s, 0, {call, 1});
  add_record(12s, 1, record::CallEnded{call, CallEndReason::superseded});
  expect_violation("no_stale_ring", "kept ringing for 1.000 s");
  records.back().time = 10'999ms;
  expect_pass();
}

TEST_F(NoStaleRing, FrozenDeviceMayEndItsRingWhenItResumes) {
  add_ring(8s, 0, {call, 1});
  add_record(9s, 1, record::FreezeChanged{true});
  add_takeover();
  add_record(30s, 1, record::FreezeChanged{false});
  add_record(30s, 1, record::CallEnded{call, CallEndReason::permit_expired});
  expect_pass();
}

TEST_F(NoStaleRing, LateAcknowledgementOfAnOlderEpochDoesNotMakeItCurrent) {
  add_restart(9s, 1);
  add_login(10s, 10, 1, record::SignedIn{Epoch{3}});
  add_record(12s, 1, record::SignedIn{Epoch{2}});
  expect_pass();
  add_ring(13s, 0, {call, 1});
  expect_violation("no_stale_ring", "under epoch 2");
}

TEST_F(NoStaleRing, RingAfterSignOutFails) {
  add_command(1s, 1, {.kind = CommandKind::sign_out});
  add_ring(5s, 0, {call, 1});
  expect_violation("no_stale_ring", "session had ended");
}

TEST_F(NoStaleRing, StrangerMustNotRingAnInvisibleUser) {
  add_command(1s, 1, {.kind = CommandKind::set_presence, .presence = Presence::invisible});
  add_ring(5s, 0, {.call = call, .user = 1, .is_imported_stranger = true});
  expect_violation("no_stale_ring", "rang an invisible user");
}

TEST_F(NoStaleRing, StrangerMayRingAnInvisibleUserOnlyWhileThatUserDialsIt) {
  add_command(1s, 1, {.kind = CommandKind::set_presence, .presence = Presence::invisible});
  add_ring(5s, 0, {.call = call, .user = 1, .is_imported_stranger = true});
  add_refused_call(4100ms, 1, {CallId{2}, 0}, ErrorCode::busy);
  EXPECT_EQ(get_promise("no_stale_ring").violation_count, 0);
  records.back().time = 4500ms;
  expect_violation("no_stale_ring", "rang an invisible user");
}

TEST_F(NoStaleRing, HistoryThatDoesNotShowAStrangerAllowsTheRingOfAnInvisibleUser) {
  add_command(1s, 1, {.kind = CommandKind::set_presence, .presence = Presence::invisible});
  add_ring(5s, 0, {call, 1});
  expect_pass();
}

TEST_F(NoStaleRing, DialNeedsAReplyAndARingOfTheRightUser) {
  add_record(1s, 0, record::CallDialed{call, 1});
  expect_violation("no_stale_ring", "no reply within 5 s");
  add_record(2s, 0, record::DialReplied{call});
  expect_violation("no_stale_ring", "no device rang");
  add_record(2s, 2, record::Ringing{call});
  expect_violation("no_stale_ring", "another user");
  records.back().device = 1;
  expect_pass();
}

TEST_F(NoStaleRing, FrozenCallerMayGetItsReplyLate) {
  add_record(1s, 0, record::CallDialed{call, 1});
  add_record(2s, 0, record::FreezeChanged{true});
  add_record(40s, 0, record::FreezeChanged{false});
  expect_violation("no_stale_ring", "no reply within 5 s");
  add_record(41s, 0, record::DialReplied{call, ErrorCode::unreachable});
  expect_pass();
}

}  // namespace
}  // namespace cedarline::harness
