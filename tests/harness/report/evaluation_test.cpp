#include "harness/report/evaluation.hpp"

#include <sstream>

#include "harness/checker/history_fixture.hpp"
#include "harness/report/report_json.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::harness {
namespace {

using testing::HasSubstr;

class Reports : public HistoryFixture {
 protected:
  std::filesystem::path get_path(const std::string& name) const {
    return directory.get_path() / name;
  }

  int evaluate_stream(const std::string& name) {
    Evaluation evaluation({"simulate", build_scenario().resolved_toml}, {get_path(name)});
    copy_records(evaluation);
    return evaluation.write_reports(summary);
  }

  test::TemporaryDirectory directory;
  std::ostringstream summary;
};

TEST_F(Reports, ExitStatusAndSummaryFollowTheVerdict) {
  EXPECT_EQ(evaluate_stream("run"), 0);
  EXPECT_THAT(
      summary.str(),
      testing::EndsWith("Verdict: PASS\nReport: " + get_path("run/report.html").string() + "\n"));
  add_takeover();
  add_ring(20s, 0, {call, 1});
  EXPECT_EQ(evaluate_stream("run"), 1);
  EXPECT_THAT(summary.str(), HasSubstr("FAIL no_stale_ring"));
  add_record(1s, 3, record::Stopped{StopCause::unexpected});
  EXPECT_EQ(evaluate_stream("run"), 2);
}

TEST_F(Reports, JsonHasMetricsSamplesAndPromises) {
  add_restart(10s, 1);
  add_refused_call(10s, 0, {CallId{1}, 1, CallPurpose::start_probe, false, 1});
  add_ring(20s, 2, {CallId{2}, 3}, 250ms);
  evaluate_stream("run");
  const auto report = load_report_json(get_path("run"));
  EXPECT_EQ(report["metrics"]["ring_latency_p50"], 0.25);
  EXPECT_TRUE(report["metrics"]["time_to_callable_p99"].is_null());
  EXPECT_EQ(report["samples"]["time_to_callable_p99"], 1);
  EXPECT_EQ(report["promises"].size(), 7);
  EXPECT_EQ(report["promises"]["sign_in_deadline"]["checked"], 1);
  EXPECT_EQ(report["promises"]["sign_in_deadline"]["violations"], 1);
  EXPECT_EQ(report["timeline"]["charts"]["clients"]["signed_in"][50], 3);
}

TEST_F(Reports, CheckingTheWrittenHistoryInPlaceGivesTheSameReport) {
  add_connected_call(5'000'000'999ns, 2s);
  add_takeover();
  evaluate_stream("run");
  const auto expected = load_report_json(get_path("run"));
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(evaluate_histories({get_path("run")}, {get_path("run")}, summary), 1);
    EXPECT_EQ(load_report_json(get_path("run")), expected);
  }
}

TEST_F(Reports, ComparedRunIsEmbeddedAndItsNameStaysText) {
  evaluate_stream("first");
  overrides = {R"(name="</script><img src=x>{{script}}\u001b")"};
  evaluate_stream("second");
  EXPECT_THAT(summary.str(), testing::Not(HasSubstr("\x1b")));
  evaluate_histories({get_path("first")}, {get_path("both"), false, get_path("second")}, summary);
  const std::string page = *runtime::read_file(get_path("both/report.html"));
  EXPECT_THAT(page, HasSubstr(R"(\u003c/script>\u003cimg src=x>{{script}})"));
  EXPECT_THAT(page, testing::Not(HasSubstr("<img")));
}

}  // namespace
}  // namespace cedarline::harness
