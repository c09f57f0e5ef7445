#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

class StormRecovery : public HistoryFixture {
 protected:
  /// Restarts 100 clients, of which `refused_count` never sign in again.
  void add_storm(DeviceIndex refused_count, Duration start_time = 10s) {
    for (DeviceIndex device = 100; device < 200; ++device) {
      add_client(device);
      add_restart(start_time, device);
      if (device < 100 + refused_count) {
        add_record(start_time + 2s, device,
                   record::SignInRefused{ErrorCode::overloaded, 2'000'000});
      } else {
        add_record(start_time + 2s, device, record::SignedIn{Epoch{2}});
      }
    }
  }

  /// The first `count` clients of the storm shut down gracefully.
  void add_departures(DeviceIndex count, Duration time) {
    for (DeviceIndex device = 100; device < 100 + count; ++device) {
      add_record(time, device, record::ShutdownRequested{StopCause::churn});
      add_record(time + 100ms, device, record::Stopped{StopCause::churn});
    }
  }
};

TEST_F(StormRecovery, NinetyFivePercentPasses) {
  add_storm(5);
  expect_pass();
  expect_metric("time_to_sign_in_p95", 2, 100);
}

TEST_F(StormRecovery, NinetyFourPercentFails) {
  add_storm(6);
  expect_violation("storm_recovery", "was not signed in");
  expect_metric("time_to_sign_in_p95", infinity, 100);
}

TEST_F(StormRecovery, ClientsThatStartInTheDrainAreCounted) {
  add_storm(6, 101s);
  expect_violation("storm_recovery", "was not signed in");
}

TEST_F(StormRecovery, RunThatEndsBeforeItsStormIsInvalid) {
  const auto set_storm = [&](const std::string& window, const std::string& downtime) {
    overrides = {"event=[{at='10s',kind='restart',fraction=0.3,window='" + window + "',downtime='" +
                 downtime + "'}]"};
  };
  add_storm(0);
  set_storm("90s", "60s");
  expect_pass();
  set_storm("91s", "1s");
  expect_invalid("event.0 stops clients until 101 s");
  set_storm("90s", "61s");
  expect_invalid("event.0 starts clients until 161 s");
}

TEST_F(StormRecovery, SignInMustComeWithinTenMinutes) {
  for (std::size_t index = 0; index < 3; ++index) {
    records[index].time += 1000s;
  }
  add_storm(6);
  add_record(611s, 100, record::SignedIn{Epoch{2}});
  expect_violation("storm_recovery", "601 s later");
  records.back().time = 610s;
  expect_pass();
}

TEST_F(StormRecovery, ClientsThatWaitLongestAndThenLeaveAreLate) {
  add_storm(6);
  add_departures(6, 90s);
  expect_violation("storm_recovery", "was not signed in");
  expect_metric("time_to_sign_in_p95", infinity, 100);
}

TEST_F(StormRecovery, ClientsThatLeaveAfterTenMinutesAreLate) {
  for (std::size_t index = 0; index < 3; ++index) {
    records[index].time += 1000s;
  }
  add_storm(6);
  add_departures(5, 611s);
  add_record(600s, 105, record::SignedIn{Epoch{2}});
  expect_metric("time_to_sign_in_p95", 590, 100);
  records.back().time = 700s;
  expect_violation("storm_recovery", "601 s later");
}

TEST_F(StormRecovery, ClientThatLeavesCountsLikeThoseThatWaitedLonger) {
  add_storm(10);
  add_departures(8, 20s);
  add_record(30s, 108, record::SignedIn{Epoch{2}});
  add_record(40s, 109, record::SignedIn{Epoch{2}});
  expect_pass();
  expect_metric("time_to_sign_in_p95", 20, 100);
}

TEST_F(StormRecovery, DeviceThatWasReplacedIsNotCounted) {
  add_takeover();
  add_restart(20s, 1);
  add_record(21s, 1, record::SignInRefused{ErrorCode::superseded, 1000});
  expect_pass();
}

}  // namespace
}  // namespace cedarline::harness
