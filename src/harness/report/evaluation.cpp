#include "harness/report/evaluation.hpp"

#include "harness/checker/checker.hpp"
#include "harness/history/merger.hpp"
#include "harness/history/writer.hpp"
#include "harness/report/background_sink.hpp"
#include "harness/report/external_faults.hpp"
#include "harness/report/machine_freezes.hpp"
#include "harness/report/report_html.hpp"
#include "harness/report/report_json.hpp"
#include "harness/report/summary.hpp"
#include "harness/scenario/parser.hpp"
#include "runtime/files.hpp"

namespace cedarline::harness {
namespace {

/// Keeps pace with the checker.
constexpr int history_compression_level = 3;
constexpr runtime::WriteOptions report_write_options{.mode = 0644, .is_durable = false};

}  // namespace

struct Evaluation::State {
  State(const HistoryHeader& run_header, EvaluationOptions evaluation_options)
      : header(run_header),
        options(std::move(evaluation_options)),
        scenario(parse_scenario(header.scenario, "the history's scenario")),
        checker(scenario, header) {}

  /// The history keeps this name until it is complete, since it may replace one of the inputs.
  std::filesystem::path get_temporary_history_path() const {
    return (options.output_directory / history_file_name) += ".tmp";
  }

  HistoryHeader header;
  EvaluationOptions options;
  Scenario scenario;
  std::optional<nlohmann::ordered_json> comparison;
  Checker checker;
  MachineFreezeSink freeze_sink{checker};
  /// Of a run on several machines: it takes no freeze of a machine into account.
  std::optional<Checker> uncorrected_checker;
  std::optional<HistoryWriter> writer;
  BackgroundSink sinks;
};

Evaluation::Evaluation(const HistoryHeader& header, EvaluationOptions options)
    : state_(std::make_unique<State>(header, std::move(options))) {
  if (state_->options.comparison) {
    state_->comparison = load_report_json(*state_->options.comparison);
  }
  std::filesystem::create_directories(state_->options.output_directory);
  if (header.host_count > 1) {
    state_->sinks.add_sink(state_->freeze_sink);
    state_->sinks.add_sink(state_->uncorrected_checker.emplace(state_->scenario, header));
  } else {
    state_->sinks.add_sink(state_->checker);
  }
  if (state_->options.writes_history) {
    state_->sinks.add_sink(state_->writer.emplace(state_->get_temporary_history_path(), header,
                                                  history_compression_level));
  }
}

Evaluation::~Evaluation() {
  std::error_code ignored_error;
  std::filesystem::remove(state_->get_temporary_history_path(), ignored_error);
}

void Evaluation::add_record(const Record& record) { state_->sinks.add_record(record); }

int Evaluation::write_reports(std::ostream& output) {
  const std::filesystem::path& directory = state_->options.output_directory;
  state_->sinks.flush_records();
  if (state_->writer) {
    state_->writer->close_file();
    std::filesystem::rename(state_->get_temporary_history_path(), directory / history_file_name);
  }
  const Findings findings = state_->checker.compute_findings();
  std::vector<nlohmann::ordered_json> reports;
  reports.push_back(build_report_json(state_->scenario, state_->header, findings));
  if (findings.counters.at("machine_freezes") > 0 && state_->uncorrected_checker) {
    const nlohmann::ordered_json uncorrected_report = build_report_json(
        state_->scenario, state_->header, state_->uncorrected_checker->compute_findings());
    for (const char* key :
         {"verdict", "invalid_reasons", "promises", "metrics", "samples", "counters"}) {
      reports[0]["ignoring_freezes"][key] = uncorrected_report[key];
    }
  }
  runtime::write_file_atomically(directory / report_json_file_name, reports[0].dump(1) + '\n',
                                 report_write_options);
  if (state_->comparison) {
    reports.push_back(*state_->comparison);
  }
  const auto html_path = std::filesystem::absolute(directory / "report.html").lexically_normal();
  runtime::write_file_atomically(html_path, render_report_html(reports), report_write_options);
  output << format_summary(state_->scenario, findings) << "Report: " << html_path.string() << '\n'
         << std::flush;
  return static_cast<int>(findings.verdict);
}

int evaluate_histories(const std::vector<std::filesystem::path>& inputs,
                       const EvaluationOptions& options, std::ostream& output) {
  HistoryMerger merger(inputs);
  HistoryHeader header = merger.get_header();
  for (HostClock& clock : header.merged_hosts) {
    clock.error_bound = std::max(clock.error_bound, options.clock_error_bound_min);
  }
  Evaluation evaluation(header, options);
  if (options.fault_file) {
    ExternalFaultSink sink(*options.fault_file, header, evaluation);
    merger.copy_records(sink);
  } else {
    merger.copy_records(evaluation);
  }
  return evaluation.write_reports(output);
}

}  // namespace cedarline::harness
