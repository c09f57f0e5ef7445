// The entry points of `storm`, `simulate` and `check`: from records to reports and an exit status.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <ostream>
#include <vector>

#include "harness/history/header.hpp"
#include "harness/history/record.hpp"

namespace cedarline::harness {

struct EvaluationOptions {
  /// Receives report.json, report.html and history.jsonl.zst. It is created if it is missing.
  std::filesystem::path output_directory;
  bool writes_history = true;
  /// Another run's report.json, or its directory, to show beside this run in report.html.
  std::optional<std::filesystem::path> comparison;
  /// For evaluate_histories: the file of an ExternalFaultSink.
  std::optional<std::filesystem::path> fault_file;
  /// For evaluate_histories: raises each host's recorded clock error bound to this value.
  Duration clock_error_bound_min{};
};

/// Checks a stream of records and writes it as a history, on threads of its own.
class Evaluation final : public RecordSink {
 public:
  Evaluation(const HistoryHeader& header, EvaluationOptions options);
  ~Evaluation() override;

  void add_record(const Record& record) override;

  /// Writes the reports, prints the summary to `output` and returns the exit status: 0 if all
  /// promises and expectations hold, 1 if one does not, and 2 if the run is invalid.
  int write_reports(std::ostream& output);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Merges `inputs` (output directories or history files) into an Evaluation, and returns the
/// result of its write_reports. Afterwards the caller may delete the parts.
int evaluate_histories(const std::vector<std::filesystem::path>& inputs,
                       const EvaluationOptions& options, std::ostream& output);

}  // namespace cedarline::harness
