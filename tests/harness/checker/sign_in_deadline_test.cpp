#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

using SignInDeadline = HistoryFixture;

TEST_F(SignInDeadline, OutcomeAtExactlyFiveSecondsPasses) {
  add_restart(10s, 0);
  add_record(15s, 0, record::SignedIn{Epoch{2}});
  expect_pass();
}

TEST_F(SignInDeadline, LateOutcomeFailsDespiteASecondAttempt) {
  add_restart(10s, 0);
  add_record(14s, 0, record::AttemptStarted{overlay::AttemptKind::resume});
  add_record(15'001ms, 0, record::SignedIn{Epoch{2}});
  expect_violation("sign_in_deadline", "0.001 s past");
}

TEST_F(SignInDeadline, AttemptWithoutAnOutcomeFails) {
  add_restart(10s, 0);
  expect_violation("sign_in_deadline", "the outcome");
}

TEST_F(SignInDeadline, KillExcusesOnlyAnAttemptThatIsNotYetLate) {
  add_restart(10s, 0);
  add_record(14s, 0, record::Stopped{});
  expect_pass();
  add_restart(10s, 1);
  add_record(16s, 1, record::Stopped{});
  expect_violation("sign_in_deadline", "1.000 s past");
}

TEST_F(SignInDeadline, FrozenTimeIsExcludedButTimeCutOffIsNot) {
  add_restart(10s, 0);
  add_record(11s, 0, record::ImpairmentChanged{.is_cut_off = true});
  add_record(30s, 0, record::ImpairmentChanged{});
  add_record(33s, 0, record::SignedIn{Epoch{2}});
  expect_violation("sign_in_deadline", "the outcome");
  add_record(11s, 0, record::FreezeChanged{true});
  add_record(30s, 0, record::FreezeChanged{false});
  expect_pass();
}

TEST_F(SignInDeadline, FinalRefusalNeedsARetryAfterTime) {
  add_login(10s, 10, 0, record::SignInRefused{ErrorCode::wrong_password, 1}, 5);
  expect_pass();
  add_login(20s, 11, 0, record::SignInRefused{ErrorCode::wrong_password, 0}, 5);
  expect_violation("sign_in_deadline", "no retry-after");
}

TEST_F(SignInDeadline, ClientMustRetryAfterARefusal) {
  add_restart(10s, 0);
  add_record(11s, 0, record::SignInRefused{ErrorCode::overloaded, 20'000});
  expect_violation("sign_in_deadline", "the retry");
  add_record(31s, 0, record::AttemptStarted{overlay::AttemptKind::resume});
  add_record(35s, 0, record::SignedIn{Epoch{2}});
  expect_pass();
}

TEST_F(SignInDeadline, ClientWithASessionMustResume) {
  add_restart(10s, 0);
  records.pop_back();
  expect_violation("sign_in_deadline", "the first sign-in attempt");
}

TEST_F(SignInDeadline, CommandWithoutAReplyFails) {
  add_takeover();
  records.pop_back();
  expect_violation("sign_in_deadline", "had no reply");
}

}  // namespace
}  // namespace cedarline::harness
