#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

using SingleSession = HistoryFixture;

TEST_F(SingleSession, OrderlyTakeoverPasses) {
  add_takeover();
  add_record(10'500ms, 1, record::Superseded{});
  add_command(12s, 1, {.kind = CommandKind::add_contact}, ErrorCode::superseded);
  add_refused_call(14s, 1, {call, 0}, ErrorCode::superseded);
  expect_pass();
}

TEST_F(SingleSession, OneEpochOnTwoDevicesFails) {
  add_login(10s, 10, 1, record::SignedIn{Epoch{1}});
  expect_violation("single_session", "was given epoch 1");
}

TEST_F(SingleSession, LowerEpochFailsUnlessTheLoginsOverlap) {
  add_login(10s, 10, 1, record::SignedIn{Epoch{5}});
  add_login(10'500ms, 11, 1, record::SignedIn{Epoch{3}});
  expect_pass();
  add_login(20s, 12, 1, record::SignedIn{Epoch{4}});
  expect_violation("single_session", "newer login was given the lower epoch 4");
}

TEST_F(SingleSession, RetryOfAnOlderLoginMustNotWin) {
  add_login(1s, 11, 1, record::SignInRefused{ErrorCode::unavailable, 20'000});
  add_takeover();
  add_record(22s, 11, record::SignInRefused{ErrorCode::superseded, 1000});
  expect_pass();
  records.back().body = record::SignedIn{Epoch{3}};
  expect_violation("single_session", "retry of its older login");
}

TEST_F(SingleSession, LoginsOverOneSecondApartAreOrderedUnlessRoundTripsAreLonger) {
  add_login(8900ms, 11, 1, record::SignInRefused{ErrorCode::unavailable, 2000});
  add_takeover();
  add_record(12s, 11, record::SignedIn{Epoch{3}});
  expect_violation("single_session", "retry of its older login");
  add_record(9s, 11, record::ImpairmentChanged{.is_degraded = true});
  expect_pass();
}

TEST_F(SingleSession, NewerLoginMustNotLoseToAnOlderOneThatIsStillRetried) {
  add_login(1s, 10, 1, record::SignInRefused{ErrorCode::unavailable, 20'000});
  add_record(21'500ms, 10, record::SignedIn{Epoch{2}});
  add_login(21s, 11, 1, record::SignInRefused{ErrorCode::superseded, 1000});
  expect_violation("single_session", "no other device has a newer login");
}

TEST_F(SingleSession, EpochThatGoesBackFails) {
  add_record(1s, 0, record::SignedIn{Epoch{3}});
  add_record(2s, 0, record::SignedIn{Epoch{2}});
  expect_violation("single_session", "went back");
}

TEST_F(SingleSession, OldDeviceRegainsTheSessionOnlyByALogin) {
  add_takeover();
  add_restart(20s, 1);
  add_record(21s, 1, record::SignedIn{Epoch{3}});
  expect_violation("single_session", "took the session back");
  add_command(20s, 1, {.kind = CommandKind::sign_in});
  expect_pass();
}

TEST_F(SingleSession, WriteMaySucceedOnlyIfSentBeforeTheReplacement) {
  add_takeover();
  add_command(10'999ms, 1, {.kind = CommandKind::update_profile});
  add_command(161s, 10, {.kind = CommandKind::get_profile});
  expect_pass();
  add_command(11'001ms, 1, {1, CommandKind::update_profile});
  expect_violation("single_session", "update_profile sent at 11.001 s");
  use_two_hosts();
  expect_pass();
  EXPECT_EQ(get_promise("single_session").unordered_count, 1);
}

TEST_F(SingleSession, CallFromAReplacedSessionFails) {
  add_takeover();
  add_ring(12s, 1, {call, 0});
  expect_violation("single_session", "the dial of call 1");
}

TEST_F(SingleSession, AnswerByAReplacedSessionFails) {
  add_takeover();
  add_connected_call(11'100ms);
  expect_violation("single_session", "the answer of call 1");
}

TEST_F(SingleSession, SupersedingTheNewestLoginFails) {
  add_takeover();
  add_record(20s, 10, record::Superseded{});
  expect_violation("single_session", "no other device has a newer login");
}

TEST_F(SingleSession, NewerLoginMayBeOnAHostWithoutAHistory) {
  add_record(20s, 1, record::Superseded{});
  expect_violation("single_session", "no other device has a newer login");
  header.host_count = 2;
  expect_invalid("covers 1 of 2 hosts");
  EXPECT_EQ(get_promise("single_session").violation_count, 0);
}

TEST_F(SingleSession, RefusingTheOwnersResumeFails) {
  add_restart(20s, 1);
  add_record(21s, 1, record::SignInRefused{ErrorCode::superseded, 1000});
  expect_violation("single_session", "no other device has a newer login");
  for (const ErrorCode error : {ErrorCode::stale_state, ErrorCode::not_signed_in}) {
    records.back().body = record::SignInRefused{error, 1000};
    expect_violation("single_session", "no other device has a newer login");
  }
}

TEST_F(SingleSession, LosingAnAcknowledgedLoginFailsAlsoWithoutAResumeAttempt) {
  add_takeover();
  add_record(19s, 10, record::Stopped{StopCause::restart});
  add_record(20s, 10, record::Started{1, StartCause::restart, NatClass::cone, true});
  add_record(20s, 10, record::SignInRefused{ErrorCode::not_signed_in, 1000});
  expect_violation("single_session", "no other device has a newer login");
}

TEST_F(SingleSession, ProcessThatWasKilledDuringItsLoginMayHaveNoSession) {
  add_record(18s, 1, record::CommandSent{.kind = CommandKind::sign_in});
  add_restart(20s, 1);
  add_record(21s, 1, record::SignInRefused{ErrorCode::not_signed_in, 1000});
  EXPECT_EQ(get_promise("single_session").violation_count, 0);
}

TEST_F(SingleSession, NewProcessMustNotRepeatAnEpoch) {
  add_restart(20s, 1);
  add_record(21s, 1, record::SignedIn{Epoch{1}});
  expect_violation("single_session", "repeats epoch 1");
}

TEST_F(SingleSession, ReplacedDeviceMustNotRestartIntoItsOldSession) {
  add_restart(20s, 1);
  add_record(21s, 1, record::SignedIn{Epoch{2}});
  expect_pass();
  add_login(10s, 10, 1, record::SignedIn{Epoch{100}});
  expect_violation("single_session", "it signed in with epoch 2");
}

TEST_F(SingleSession, ConfirmationOfAReplacedSessionMayArriveOnlyWithinItsAttempt) {
  add_login(10s, 10, 1, record::SignedIn{Epoch{100}});
  add_restart(10s, 1);
  add_record(12s, 1, record::SignedIn{Epoch{2}});
  EXPECT_EQ(get_promise("single_session").violation_count, 0);
  records.back().time = 16'100ms;
  expect_violation("single_session", "it signed in with epoch 2");
}

TEST_F(SingleSession, SessionThatWasStoredButNeverReportedIsReplacedToo) {
  add_record(2s, 11, record::Started{.user = 1, .cause = StartCause::second_device});
  add_record(2s, 11, record::CommandSent{.kind = CommandKind::sign_in});
  add_record(3s, 11, record::Stopped{StopCause::restart});
  add_takeover();
  add_record(20s, 11, record::Started{1, StartCause::restart, NatClass::cone, true});
  add_ring(21s, 11, {call, 0});
  expect_violation("single_session", "the dial of call 1");
}

}  // namespace
}  // namespace cedarline::harness
