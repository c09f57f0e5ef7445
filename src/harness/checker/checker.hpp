#pragma once

#include <memory>

#include "harness/checker/model/findings.hpp"
#include "harness/history/header.hpp"

namespace cedarline::harness {

/// Checks every promise and computes every metric in one pass over a history. Its memory grows with
/// the devices, writes and samples of the run, not with its records.
class Checker final : public RecordSink {
 public:
  /// `scenario` outlives the checker.
  Checker(const Scenario& scenario, const HistoryHeader& header);
  ~Checker() override;

  void add_record(const Record& record) override;

  /// Call it once, after the last record.
  Findings compute_findings();

 private:
  struct Analyzers;
  std::unique_ptr<Analyzers> analyzers_;
};

}  // namespace cedarline::harness
