#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

/// Device 1 is off from 10 s to 40 s, and user 0 dials it at 20 s.
struct MissedCallLag : HistoryFixture {
  MissedCallLag() {
    add_record(10s, 1, record::Stopped{StopCause::restart});
    add_record(20s, 0, record::CallDialed{call, 1});
    add_record(24s, 0, record::DialReplied{call, ErrorCode::unreachable});
    add_record(40s, 1, record::Started{.user = 1, .cause = StartCause::restart, .has_state = true});
    add_record(41s, 1, record::SignedIn{Epoch{2}});
  }
};

TEST_F(MissedCallLag, RunsFromTheReturnToTheEvent) {
  add_record(43s, 1, record::MissedCallSeen{0, MissedCallReason::offline});
  expect_metric("missed_call_lag_max", 3, 1);
}

TEST_F(MissedCallLag, IsInfiniteIfOnlyOtherCallsAreReported) {
  add_record(43s, 1, record::MissedCallSeen{2, MissedCallReason::offline});
  add_record(43s, 1, record::MissedCallSeen{0, MissedCallReason::busy});
  EXPECT_EQ(check_history().metrics.at("missed_call_lag_max").value, infinity);
}

}  // namespace
}  // namespace cedarline::harness
