#pragma once

#include <future>
#include <vector>

#include "harness/history/record.hpp"

namespace cedarline::harness {

/// Passes records to other sinks in batches, each sink on its own thread, while the producer fills
/// the next batch. A sink's exception is rethrown to the producer.
class BackgroundSink final : public RecordSink {
 public:
  /// `sink` outlives this object.
  void add_sink(RecordSink& sink) { sinks_.push_back(&sink); }

  void add_record(const Record& record) override;

  /// Returns when every sink has received every record.
  void flush_records();

 private:
  void submit_batch();
  void wait_for_sinks();

  std::vector<RecordSink*> sinks_;
  std::vector<Record> filling_batch_;
  std::vector<Record> submitted_batch_;
  /// Declared last: their destructors wait for the threads that read submitted_batch_.
  std::vector<std::future<void>> deliveries_;
};

}  // namespace cedarline::harness
