#include "supernode/index/split_detector.hpp"

#include <algorithm>

#include "protocol/presence/constants.hpp"

namespace cedarline::presence {
namespace {

/// The directory counts a supernode for 15 s after its last report.
constexpr std::size_t counted_sweep_count = 20s / sweep_interval;
/// A supernode reports about every 4 s.
constexpr Duration directory_age_max = 3 * sweep_interval;
/// The view of a new supernode has loaded by then.
constexpr std::uint32_t sample_count_min = 45s / sweep_interval;
/// Outlasts the count that a restarted directory restores from its snapshot.
constexpr std::uint32_t minority_sample_count_min = 4;

}  // namespace

bool SplitDetector::has_small_view() const {
  return small_view_sample_count_ == minority_sample_count_min;
}

void SplitDetector::add_sample(TimePoint now, const Sample& sample) {
  std::shift_right(ended_counts_.begin(), ended_counts_.end(), 1);
  ended_counts_.front() = sample.ended_count;
  sample_count_ = std::min(sample_count_ + 1, sample_count_min);
  std::uint64_t missing_count = 0;
  if (sample_count_ == sample_count_min && sample.directory_time > now - directory_age_max) {
    // A supernode that left the view shortly before the directory answered may have crashed.
    const std::uint64_t recent_count =
        sample.ended_count -
        ended_counts_.at(counted_sweep_count + (now - sample.directory_time) / sweep_interval);
    missing_count =
        sample.directory_count -
        std::min<std::uint64_t>(sample.directory_count, sample.view_size + recent_count);
  }
  small_view_sample_count_ =
      sample_count_ == sample_count_min && 2 * sample.view_size < sample.directory_count
          ? std::min(small_view_sample_count_ + 1, minority_sample_count_min)
          : 0;
  minority_sample_count_ = 2 * missing_count > sample.directory_count
                               ? std::min(minority_sample_count_ + 1, minority_sample_count_min)
                               : 0;
  if (minority_sample_count_ == minority_sample_count_min) {
    state_ = State::minority;
  } else {
    state_ = 3 * missing_count > sample.directory_count ? State::split : State::connected;
  }
}

}  // namespace cedarline::presence
