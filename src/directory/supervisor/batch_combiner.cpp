#include "directory/supervisor/batch_combiner.hpp"

#include <algorithm>

#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

/// A replica whose next batch is overdue by this much is idle or down, and is not waited for.
constexpr Duration source_lifetime = 50ms;

}  // namespace

BatchCombiner::BatchCombiner(std::size_t replica_count, std::function<void(ByteView)> append_entry)
    : append_entry_(std::move(append_entry)),
      sources_(replica_count),
      thread_([this](const std::stop_token& stop_token) { flush_late_entries(stop_token); }) {}

void BatchCombiner::add_batch(const rpc::ScheduledBatch& batch) {
  const std::scoped_lock lock(mutex_);
  if (batch.replica_index() >= sources_.size()) {
    return;
  }
  Source& source = sources_[batch.replica_index()];
  if (source.is_in_entry) {
    flush_entry();
  }
  const bool is_first = entry_.empty();
  const Duration tick(batch.tick_ns());
  const Duration interval(batch.interval_ns());
  source = {.next_tick = tick + interval, .is_in_entry = true};
  entry_ += batch.data();
  const auto is_awaited = [&](const Source& other) {
    return other.next_tick <= tick && tick - other.next_tick < source_lifetime;
  };
  if (std::ranges::none_of(sources_, is_awaited)) {
    flush_entry();
  } else if (is_first) {
    deadline_ = runtime::read_boot_clock() + interval / 3;
    entry_opened_.notify_one();
  }
}

void BatchCombiner::flush_entry() {
  append_entry_(as_byte_view(entry_));
  entry_.clear();
  for (Source& source : sources_) {
    source.is_in_entry = false;
  }
}

void BatchCombiner::flush_late_entries(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (entry_opened_.wait(lock, stop_token, [this] { return !entry_.empty(); }) &&
         !stop_token.stop_requested()) {
    if (const Duration remaining = deadline_ - runtime::read_boot_clock(); remaining > 0s) {
      entry_opened_.wait_for(lock, stop_token, remaining, [] { return false; });
    } else {
      flush_entry();
    }
  }
}

}  // namespace cedarline::directory
