#include "directory/core/log_clock.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// A serving replica commits at least two batches in this time.
constexpr Duration exact_clock_search_duration = heartbeat_interval * 5 / 2;

/// Above the age at which a proposer gives a batch up.
constexpr Duration current_batch_age_max = 4s;

ClockEra load_era(KeyValueStore& store) {
  const auto value = store.get_value(encode_store_key(KeyPrefix::clock_era, 0));
  return value ? open_versioned_value(*value, "the clock era").read<ClockEra>() : ClockEra{};
}

/// Sums of a few such times do not overflow.
bool is_time_in_range(std::int64_t nanoseconds) {
  return nanoseconds > INT64_MIN / 4 && nanoseconds < INT64_MAX / 4;
}

}  // namespace

LogClock::LogClock(TimePoint now, KeyValueStore& store, const ProcessIdentity& identity)
    : store_(store), identity_(identity), origin_(now), era_(load_era(store)) {}

void LogClock::restore_snapshot(TimePoint now, const proto::PoolSnapshot& snapshot, bool is_own) {
  check_stored_value(
      is_time_in_range(snapshot.log_time_ns()) && is_time_in_range(snapshot.log_clock_origin_ns()),
      "the log clock");
  const std::scoped_lock lock(mutex_);
  last_batch_time_ = Duration(snapshot.log_time_ns());
  origin_ = now - last_batch_time_;
  const TimePoint stored_origin{Duration(snapshot.log_clock_origin_ns())};
  if (is_own && snapshot.boot_clock_id() == identity_.boot_clock_id &&
      stored_origin <= origin_.load()) {
    origin_ = stored_origin;
    is_exact_ = snapshot.is_log_clock_exact();
  }
}

void LogClock::fill_snapshot(proto::PoolSnapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  snapshot.set_log_time_ns(last_batch_time_.count());
  snapshot.set_log_clock_origin_ns(origin_.load().time_since_epoch().count());
  snapshot.set_boot_clock_id(identity_.boot_clock_id);
  snapshot.set_is_log_clock_exact(is_exact_);
  is_snapshot_outdated_ = false;
}

Duration LogClock::apply_header(TimePoint now, const BatchHeader& header) {
  const std::scoped_lock lock(mutex_);
  if (header.clock_status == ClockStatus::earlier_era) {
    record_missed_time(header);
    return {};
  }
  last_header_ = header;
  if (header.clock_status == ClockStatus::next_era && header.clock_era == era_) {
    begin_era(now, header);
    return {};
  }
  if (header.proposer_id == identity_.proposer_id) {
    // The cap leaves out the time in which nobody could commit.
    search_duration_ += std::min(now - last_own_batch_time_.value_or(now), heartbeat_interval);
    last_own_batch_time_ = now;
  }
  if (header.clock_era != era_) {
    return {};
  }
  // A batch before this process's first may be of any age.
  if (header.clock_status == ClockStatus::exact && last_own_batch_time_ && !is_exact_) {
    set_exact(true);
  }
  const Duration batch_time = std::max(last_batch_time_, Duration(header.log_time_ns));
  origin_ = std::min(origin_.load(), now - batch_time);
  return batch_time - std::exchange(last_batch_time_, batch_time);
}

// The reporter's clock of the current era can only lag, so the smallest difference is the best.
void LogClock::record_missed_time(const BatchHeader& header) {
  if (last_header_.clock_era == era_ && last_header_.proposer_id == header.proposer_id) {
    const Duration missed_time(header.log_time_ns - last_header_.log_time_ns);
    Duration& minimum = missed_times_.try_emplace(header.clock_era, missed_time).first->second;
    minimum = std::min(minimum, missed_time);
  }
}

void LogClock::begin_era(TimePoint now, const BatchHeader& header) {
  if (is_exact_) {
    earlier_clock_ = {era_, origin_};
  }
  missed_times_.clear();
  ++era_;
  wire::Writer value;
  store_.put_value(encode_store_key(KeyPrefix::clock_era, 0),
                   value.write(format_version, era_.load()).get_view());
  // Logins may have committed since the batch was stamped, and their dates must not look forged.
  last_batch_time_ = std::max(last_batch_time_, Duration(header.log_time_ns));
  search_duration_ = {};
  set_exact(header.proposer_id == identity_.proposer_id);
  if (!is_exact_) {
    origin_ = now - last_batch_time_;
  }
}

void LogClock::set_exact(bool is_exact) {
  is_exact_ = is_exact;
  is_snapshot_outdated_ = true;
}

void LogClock::stamp_header(TimePoint now, BatchHeader& header) const {
  const std::scoped_lock lock(mutex_);
  header.log_time_ns = get_time(now).count();
  header.clock_era = era_;
  if (is_exact_) {
    header.clock_status = ClockStatus::exact;
  } else {
    // No clock is exact before the first era.
    const bool has_search_ended = era_ == 0 || search_duration_ >= exact_clock_search_duration;
    header.clock_status = has_search_ended ? ClockStatus::next_era : ClockStatus::lower_bound;
  }
}

std::optional<BatchHeader> LogClock::stamp_earlier_era(TimePoint now,
                                                       const BatchHeader& header) const {
  const std::scoped_lock lock(mutex_);
  if (!earlier_clock_ || header.clock_status != ClockStatus::exact || header.clock_era != era_) {
    return std::nullopt;
  }
  BatchHeader earlier_header = header;
  earlier_header.log_time_ns = (now - earlier_clock_->origin).count();
  earlier_header.clock_status = ClockStatus::earlier_era;
  earlier_header.clock_era = earlier_clock_->era;
  return earlier_header;
}

std::optional<Duration> LogClock::find_missed_time(ClockEra era) const {
  const std::scoped_lock lock(mutex_);
  if (era == era_) {
    return 0s;
  }
  const auto match = missed_times_.find(era);
  return match != missed_times_.end() ? std::optional(match->second) : std::nullopt;
}

bool LogClock::is_log_current(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return last_own_batch_time_ && get_time(now) - last_batch_time_ < current_batch_age_max;
}

bool LogClock::is_exact_clock_needed() const {
  const std::scoped_lock lock(mutex_);
  return !is_exact_ || last_header_.clock_status != ClockStatus::exact;
}

std::optional<LogDate> LogClock::find_exact_date(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return is_exact_ ? std::optional(LogDate{era_, get_time(now)}) : std::nullopt;
}

}  // namespace cedarline::directory
