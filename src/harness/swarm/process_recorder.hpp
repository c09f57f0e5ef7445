#pragma once

#include "harness/history/writer.hpp"
#include "runtime/event_loop.hpp"

namespace cedarline::harness {

/// Writes one worker's part of the history, with samples of its scheduling lag and traffic.
class ProcessRecorder final : public RecordSink {
 public:
  ProcessRecorder(runtime::EventLoop& loop, const std::filesystem::path& path,
                  const HistoryHeader& header, TimePoint measurement_start,
                  Duration sample_interval);

  /// A command reaches the kernel before this returns, and any other record in this turn of the
  /// loop, so that a killed process has recorded every command that may have had an effect.
  void add_record(const Record& record) override;

  /// Counts one action that was due at `deadline`.
  void add_action(TimePoint now, TimePoint deadline);
  /// Actions that fell due before `time` are not late: the scenario had stopped the process.
  void exclude_lag_before(TimePoint time) { lag_origin_ = time; }
  record::ProcessSampled& get_totals() { return totals_; }
  record::VerificationsReused& get_reused_verifications() { return reused_verifications_; }
  void close_file();

 private:
  void record_totals(TimePoint now);
  void record_late_actions();

  HistoryWriter writer_;
  TimePoint measurement_start_;
  TimePoint lag_origin_ = runtime::read_boot_clock();
  record::ProcessSampled totals_;
  record::VerificationsReused reused_verifications_;
  /// The late actions since the last record, in this turn of the loop.
  record::ActionsDelayed late_actions_;
  TimePoint earliest_late_deadline_ = no_deadline;
  TimePoint last_late_action_time_;
  bool is_measuring_;
  runtime::Timer flush_timer_;
  runtime::Timer sample_timer_;
};

}  // namespace cedarline::harness
