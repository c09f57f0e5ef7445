#include "audio/jitter_buffer.hpp"

#include <algorithm>
#include <utility>

namespace cedarline::audio {
namespace {

/// Depth that was not needed for a whole second is removed.
constexpr std::int64_t window_interval_count = 50;
/// The target loses half of the depth that was not needed for this long.
constexpr std::int64_t period_interval_count = 750;

}  // namespace

void JitterBuffer::insert_frame(std::uint32_t sequence, Bytes frame) {
  if (!std::exchange(has_received_frame_, true)) {
    due_sequence_ = sequence - target_depth_;
    underrun_count_ = 0;
  }
  if (sequence < due_sequence_) {
    period_depth_min_ = window_depth_min_ = 0;
    if (target_depth_ < target_depth_max) {
      ++target_depth_;
      ++hold_count_;
    }
    return;
  }
  // The frame was delayed, not lost, so the delay that the underrun has added is needed. A longer
  // underrun is a pause of the sender or an outage, which no depth covers.
  if (sequence == due_sequence_ && underrun_count_ <= target_depth_max) {
    target_depth_ = std::min(target_depth_ + underrun_count_, target_depth_max);
    underrun_count_ = 0;
  }
  frames_.emplace(sequence, std::move(frame));
  skip_to(sequence - depth_max);
}

Bytes JitterBuffer::pop_frame() {
  reduce_delay();
  // With no frame at all the due one may only be delayed, so it keeps its turn.
  if (frames_.empty() || hold_count_ > 0) {
    underrun_count_ += hold_count_ == 0 ? 1 : 0;
    hold_count_ = std::max<std::int64_t>(hold_count_ - 1, 0);
    return {};
  }
  underrun_count_ = 0;
  // The frames that an outage lost were concealed while the buffer was empty.
  skip_to(std::min(frames_.begin()->first, frames_.rbegin()->first - target_depth_));
  const auto entry = frames_.extract(due_sequence_++);
  return entry ? std::move(entry.mapped()) : Bytes{};
}

std::int64_t JitterBuffer::get_depth() const {
  return frames_.empty() ? 0 : frames_.rbegin()->first - due_sequence_;
}

void JitterBuffer::skip_to(std::int64_t sequence) {
  due_sequence_ = std::max(due_sequence_, sequence);
  frames_.erase(frames_.begin(), frames_.lower_bound(due_sequence_));
}

void JitterBuffer::reduce_delay() {
  window_depth_min_ = std::min(window_depth_min_, get_depth());
  period_depth_min_ = std::min(period_depth_min_, get_depth());
  if (++interval_count_ % period_interval_count == 0) {
    const std::int64_t unused_depth =
        std::min(std::exchange(period_depth_min_, depth_max), target_depth_) - target_depth_min;
    target_depth_ -= std::max<std::int64_t>(unused_depth + 1, 0) / 2;
  }
  if (interval_count_ % window_interval_count == 0) {
    skip_to(due_sequence_ + std::exchange(window_depth_min_, depth_max) - target_depth_);
  }
}

}  // namespace cedarline::audio
