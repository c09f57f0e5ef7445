#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

using TakeoverWait = HistoryFixture;

TEST_F(TakeoverWait, RunsFromTheCommandToTheGrantOfALoginThatReplacesASession) {
  add_takeover();
  add_login(20s, 11, 2, record::SignInRefused{ErrorCode::unavailable, 15'000});
  add_record(37s, 11, record::SignedIn{Epoch{2}});
  add_login(20s, 12, 3, record::SignInRefused{ErrorCode::wrong_password, 1000}, 1);
  add_login(20s, 13, 9, record::SignedIn{Epoch{1}});
  expect_metric("takeover_wait_p50", 1, 2);
  expect_metric("takeover_wait_max", 17, 2);
  expect_metric("takeover_delayed_rate", 0.5, 2);
}

TEST_F(TakeoverWait, LoginThatIsNeverGrantedWaitsForEver) {
  add_takeover();
  add_login(20s, 11, 2, record::SignInRefused{ErrorCode::unavailable, 200'000});
  EXPECT_EQ(check_history().metrics.at("takeover_wait_max").value, infinity);
  expect_metric("takeover_delayed_rate", 0.5, 2);
}

}  // namespace
}  // namespace cedarline::harness
