#include "harness/report/machine_freezes.hpp"

#include <sstream>

#include "harness/checker/history_fixture.hpp"
#include "harness/report/evaluation.hpp"
#include "harness/report/report_json.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::harness {
namespace {

using testing::HasSubstr;

/// Devices 0 to 3 are on machine 0, of 20.
class MachineFreezes : public HistoryFixture {
 protected:
  static constexpr std::uint32_t machine_count = 20;

  nlohmann::ordered_json build_report() {
    header = {
        .runner = "swarm", .scenario = build_scenario().resolved_toml, .host_count = machine_count};
    for (std::uint32_t host = 0; host < machine_count; ++host) {
      header.merged_hosts.push_back({host});
    }
    Evaluation evaluation(header, {directory.get_path()});
    copy_records(evaluation);
    std::ostringstream summary;
    evaluation.write_reports(summary);
    return load_report_json(directory.get_path());
  }

  /// Machine 0 is frozen from 11 s to 17 s, while device 0 resumes.
  void add_frozen_resume(Duration outcome_time) {
    add_restart(10s, 0);
    add_record(11s, no_device, record::MachineFrozen{0, 6000});
    add_record(17s, no_device, record::ActionsDelayed{0, 100, 6000});
    add_record(outcome_time, 0, record::SignedIn{Epoch{2}});
    add_record(30s, no_device, record::ProcessSampled{.action_count = 1000});
  }

  test::TemporaryDirectory directory;
};

TEST_F(MachineFreezes, ProvenFreezeIsExcludedAndBothVerdictsAreReported) {
  add_frozen_resume(21s);
  const auto report = build_report();
  EXPECT_EQ(report["verdict"], "pass");
  EXPECT_EQ(report["counters"]["machine_frozen_ms"], 6000);
  EXPECT_EQ(report["ignoring_freezes"]["verdict"], "invalid");
  EXPECT_EQ(report["ignoring_freezes"]["counters"]["generator_lag_max_ms"], 6000);
  EXPECT_EQ(report["ignoring_freezes"]["promises"]["sign_in_deadline"]["violations"], 1);
}

TEST_F(MachineFreezes, OutcomeThatIsLateBeyondTheFreezeFails) {
  add_frozen_resume(21'001ms);
  EXPECT_EQ(build_report()["verdict"], "fail");
}

TEST_F(MachineFreezes, FreezeExcusesNoOtherMachine) {
  add_frozen_resume(21s);
  add_record(17s, no_device, record::ActionsDelayed{1, 1, 6000});
  EXPECT_THAT(build_report()["invalid_reasons"].dump(), HasSubstr("the worst by 6000 ms"));
}

TEST_F(MachineFreezes, LagBeyondTheFreezeMakesTheRunInvalid) {
  add_frozen_resume(17s);
  add_record(20'100ms, no_device, record::ActionsDelayed{0, 1, 9000});
  EXPECT_THAT(build_report()["invalid_reasons"].dump(), HasSubstr("the worst by 3100 ms"));
}

TEST_F(MachineFreezes, RecordFromTheMachineEndsItsFreeze) {
  add_frozen_resume(21s);
  add_record(12s, 1, record::Rebound{});
  const auto report = build_report();
  EXPECT_EQ(report["promises"]["sign_in_deadline"]["violations"], 1);
  EXPECT_EQ(report["counters"]["generator_lag_max_ms"], 5000);
}

TEST_F(MachineFreezes, DeviceThatTheScenarioSuspendedStaysFrozen) {
  add_frozen_resume(40s);
  add_record(10'500ms, 0, record::FreezeChanged{true});
  add_record(39s, 0, record::FreezeChanged{false});
  EXPECT_EQ(build_report()["verdict"], "pass");
}

TEST_F(MachineFreezes, OverHalfAPercentOfAllMachineTimeMakesTheRunInvalid) {
  add_record(10s, no_device, record::MachineFrozen{1, 10'000});
  EXPECT_EQ(build_report()["verdict"], "pass");
  add_record(30s, no_device, record::MachineFrozen{2, 300});
  EXPECT_THAT(build_report()["invalid_reasons"].dump(), HasSubstr("frozen for 0.52%"));
}

TEST_F(MachineFreezes, ShortFreezeExtendsADeadlineByItsDuration) {
  add_restart(10s, 0);
  add_record(11s, no_device, record::MachineFrozen{0, 1000});
  add_record(16s, 0, record::SignedIn{Epoch{2}});
  const auto report = build_report();
  EXPECT_EQ(report["promises"]["sign_in_deadline"]["violations"], 0);
  EXPECT_EQ(report["ignoring_freezes"]["promises"]["sign_in_deadline"]["violations"], 1);
}

TEST_F(MachineFreezes, ShortFreezeExcusesNoDropAMinuteLater) {
  add_connected_call(5s);
  add_record(10s, no_device, record::MachineFrozen{0, 250});
  add_record(70s, 0, record::AudioSummary{call, 100, 60});
  add_record(70s, 0, record::CallEnded{call, CallEndReason::connection_lost});
  const auto report = build_report();
  EXPECT_EQ(report["metrics"]["dropped_calls"],
            report["ignoring_freezes"]["metrics"]["dropped_calls"]);
}

TEST_F(MachineFreezes, ShortFreezeDoesNotRestartTheRecoveryTime) {
  add_restart(10s, 0);
  for (Duration time = 11s; time < 50s; time += 100ms) {
    add_record(time, 0, record::AttemptStarted{overlay::AttemptKind::resume});
  }
  add_record(55s, no_device, record::MachineFrozen{0, 250});
  const auto report = build_report();
  EXPECT_NEAR(report["metrics"]["recovery_time"].get<double>(),
              report["ignoring_freezes"]["metrics"]["recovery_time"].get<double>(), 1);
}

}  // namespace
}  // namespace cedarline::harness
