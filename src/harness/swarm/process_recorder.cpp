#include "harness/swarm/process_recorder.hpp"

namespace cedarline::harness {

ProcessRecorder::ProcessRecorder(runtime::EventLoop& loop, const std::filesystem::path& path,
                                 const HistoryHeader& header, TimePoint measurement_start,
                                 Duration sample_interval)
    : writer_(path, header),
      measurement_start_(measurement_start),
      late_actions_{.host = header.host_index},
      is_measuring_(lag_origin_ >= measurement_start),
      flush_timer_(loop,
                   [this](TimePoint) {
                     record_late_actions();
                     writer_.flush_records();
                   }),
      sample_timer_(loop, [this, sample_interval](TimePoint now) {
        record_totals(now);
        sample_timer_.set_deadline(now + sample_interval);
      }) {
  sample_timer_.set_deadline(is_measuring_ ? lag_origin_ + sample_interval : measurement_start);
}

void ProcessRecorder::add_record(const Record& record) {
  record_late_actions();
  writer_.add_record(record);
  if (std::holds_alternative<record::CommandSent>(record.body) ||
      std::holds_alternative<record::CallDialed>(record.body) ||
      std::holds_alternative<record::CallCommandSent>(record.body)) {
    writer_.flush_records();
  } else {
    flush_timer_.set_deadline(TimePoint{});
  }
}

void ProcessRecorder::add_action(TimePoint now, TimePoint deadline) {
  const Duration lag = std::max(now - std::max(deadline, lag_origin_), Duration{});
  ++totals_.action_count;
  if (lag <= late_action_threshold) {
    totals_.lag_max_ms = std::max(totals_.lag_max_ms, static_cast<std::uint32_t>(lag / 1ms));
    return;
  }
  ++late_actions_.action_count;
  earliest_late_deadline_ = std::min(earliest_late_deadline_, now - lag);
  last_late_action_time_ = now;
  flush_timer_.set_deadline(TimePoint{});
}

void ProcessRecorder::record_late_actions() {
  if (late_actions_.action_count == 0) {
    return;
  }
  const TimePoint deadline = std::exchange(earliest_late_deadline_, no_deadline);
  late_actions_.lag_ms = static_cast<std::uint32_t>((last_late_action_time_ - deadline) / 1ms);
  writer_.add_record({.time = last_late_action_time_ - measurement_start_, .body = late_actions_});
  late_actions_.action_count = 0;
}

// Of the warm-up, only the worst lag matters: promises apply there, but metrics do not.
void ProcessRecorder::record_totals(TimePoint now) {
  record::ProcessSampled totals = std::exchange(totals_, {});
  if (!std::exchange(is_measuring_, true)) {
    totals = {.lag_max_ms = totals.lag_max_ms};
  }
  add_record({.time = now - measurement_start_, .body = totals});
  if (reused_verifications_.count > 0) {
    add_record(
        {.time = now - measurement_start_, .body = std::exchange(reused_verifications_, {})});
  }
}

void ProcessRecorder::close_file() {
  record_totals(runtime::read_boot_clock());
  flush_timer_.set_deadline(no_deadline);
  sample_timer_.set_deadline(no_deadline);
  writer_.close_file();
}

}  // namespace cedarline::harness
