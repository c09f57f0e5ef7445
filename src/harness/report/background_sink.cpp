#include "harness/report/background_sink.hpp"

#include <utility>

namespace cedarline::harness {
namespace {

/// Large enough that starting the threads costs under 1% of a batch.
constexpr std::size_t batch_size = 1 << 17;

}  // namespace

void BackgroundSink::add_record(const Record& record) {
  filling_batch_.push_back(record);
  if (filling_batch_.size() == batch_size) {
    submit_batch();
  }
}

void BackgroundSink::flush_records() {
  submit_batch();
  wait_for_sinks();
}

void BackgroundSink::submit_batch() {
  wait_for_sinks();
  submitted_batch_.swap(filling_batch_);
  filling_batch_.clear();
  for (RecordSink* sink : sinks_) {
    deliveries_.push_back(std::async(std::launch::async, [this, sink] {
      for (const Record& record : submitted_batch_) {
        sink->add_record(record);
      }
    }));
  }
}

void BackgroundSink::wait_for_sinks() {
  for (std::future<void>& delivery : std::exchange(deliveries_, {})) {
    delivery.get();
  }
}

}  // namespace cedarline::harness
