#include "directory/core/proposer.hpp"

#include <ranges>

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration recent_commit_age_max = 2500ms;

/// A slow log gets larger entries, not more of them: with this many in flight beyond those of one
/// base latency, further batches are batch_open_duration_max apart. Only this many of the oldest
/// are repeated.
constexpr std::size_t in_flight_window_size = 4;
/// A commit takes a round trip to the leader and one to its quorum. More than this is no distance.
constexpr Duration base_latency_max = 1500ms;
/// The batch interval grows to keep the batches of one base latency below this number.
constexpr int base_batch_count_max = 10;
constexpr std::size_t waiting_count_max = 256;
constexpr std::size_t batch_request_count_max = 4096;
constexpr std::size_t batch_size_max = std::size_t{192} * 1024;
static_assert(batch_size_max + 2 * datagram_size_max <= log_entry_size_max);

/// A batch expires as a whole, so its requests must be of similar age.
constexpr Duration batch_open_duration_max = 100ms;
/// An entry costs the tier as much CPU time as 300 resumes (journal/decisions/log-cost.md), so
/// entries are further apart when CPU time is short. busy_request_rate takes about a third of a
/// front end's time.
constexpr double busy_request_rate = 22'000;
constexpr Duration load_window = 200ms;
constexpr Duration busy_batch_interval = 30ms;
constexpr Duration saturated_batch_interval = 60ms;
static_assert(saturated_batch_interval < batch_open_duration_max);
/// For each entry, so that tick_delay_ is a minimum over about the last 50.
constexpr Duration tick_delay_increment = 20us;
/// Password sign-ins wait while a replica has no exact clock, and only batches end that wait.
constexpr Duration clock_search_heartbeat_interval = heartbeat_interval / 10;
/// With a longer commit, a client retransmits more than once before the reply.
constexpr Duration slow_commit_latency_min = 200ms;

/// How long a batch may exceed the base latency before it is repeated.
constexpr Duration repeat_timeout_min = 100ms;
constexpr Duration repeat_timeout_max = 300ms;
/// The replica that concatenates batches may be what lost one, so it is avoided this long.
constexpr Duration direct_append_duration = 2s;

}  // namespace

Proposer::Proposer(TimePoint now, const DirectoryConfig& config, std::uint64_t proposer_id,
                   const ReplicatedState& state, ReplicatedLog& log)
    : config_(config),
      proposer_id_(proposer_id),
      state_(state),
      log_(log),
      timeout_(now),
      last_append_time_(now - heartbeat_interval) {}

void Proposer::update_batch_interval(TimePoint now, bool is_saturated) {
  if (const Duration elapsed = now - load_window_start_; elapsed >= load_window) {
    is_busy_ = static_cast<double>(std::exchange(load_window_request_count_, 0)) >
               busy_request_rate * config_.front_end_count * to_seconds(elapsed);
    load_window_start_ = now;
  }
  // A multiple, so that the ticks of all replicas coincide.
  Duration base_interval = config_.batch_interval;
  if (base_interval > 0s) {
    // Beyond that the window grows instead: the interval must stay below batch_open_duration_max.
    const Duration latency =
        std::min(get_base_latency(), base_batch_count_max * saturated_batch_interval);
    base_interval *= 1 + latency / (base_batch_count_max * base_interval);
  }
  batch_interval_ = std::max<Duration>({base_interval, is_busy_ ? busy_batch_interval : 0ms,
                                        is_saturated ? saturated_batch_interval : 0ms});
}

Duration Proposer::get_base_latency() const {
  return std::min(commit_latency_min_.get_minimum(), base_latency_max);
}

std::size_t Proposer::get_window_size() const {
  return in_flight_window_size + (batch_interval_ > 0s ? get_base_latency() / batch_interval_ : 0);
}

// An election loses every entry in flight. After a mere stall, they arrive within the interval.
void Proposer::schedule_repeats_after_outage(TimePoint now) {
  for (Batch& batch : in_flight_) {
    if (now - batch.first_append_time > get_base_latency() + repeat_timeout_min) {
      batch.repeat_time = full_repeat_time_ = now + batch_interval_;
    }
  }
  publish_state();
}

void Proposer::open_batch(TimePoint now) {
  Batch batch{.creation_time = now,
              .due_time = now,
              .requests = RequestsByFrontEnd(config_.front_end_count)};
  if (batch_interval_ > 0s &&
      std::max(last_append_time_, last_entry_time_) + batch_interval_ > now) {
    const Duration log_time = state_.get_log_time(now) - tick_delay_;
    batch.tick = {(log_time / batch_interval_ + 1) * batch_interval_, batch_interval_};
    batch.due_time += batch.tick->time - log_time;
  }
  for (PendingRequests& requests : batch.requests) {
    requests.sign_ins.reserve(sign_in_count_ + sign_in_count_ / 4);
  }
  waiting_.push_back(std::move(batch));
}

Proposer::Batch& Proposer::add_command(TimePoint now, ByteView command) {
  if (waiting_.empty() || waiting_.back().commands.size() >= batch_size_max ||
      waiting_.back().request_count >= batch_request_count_max ||
      now - waiting_.back().creation_time > batch_open_duration_max) {
    open_batch(now);
    publish_state();
  }
  append_elements(waiting_.back().commands, command);
  ++waiting_.back().request_count;
  ++load_window_request_count_;
  return waiting_.back();
}

// One replica's log clock leads the others by the log's latency, because they learn it from its
// entries. All replicas see the same entries, so the newest time in them gives all the same ticks.
void Proposer::update_tick_delay(TimePoint now, std::span<const BatchHeader> headers) {
  tick_delay_ += tick_delay_increment;
  for (const BatchHeader& header : headers) {
    // A time of another era may be ahead of the clock.
    tick_delay_ = std::clamp(state_.get_log_time(now) - Duration(header.log_time_ns), Duration{},
                             tick_delay_);
  }
}

RequestsByFrontEnd Proposer::complete_entry(TimePoint now, std::span<const BatchHeader> headers) {
  const std::scoped_lock lock(mutex_);
  ++statistics_.applied_entry_count;
  update_tick_delay(now, headers);
  if (std::exchange(last_entry_time_, now) < now - repeat_timeout_max) {
    schedule_repeats_after_outage(now);
  }
  const auto header = std::ranges::find(headers, proposer_id_, &BatchHeader::proposer_id);
  if (header == headers.end()) {
    publish_state();
    return {};
  }
  const auto batch = std::ranges::find(in_flight_, header->sequence,
                                       [](const Batch& other) { return other.header.sequence; });
  if (batch == in_flight_.end()) {
    // A second copy shows that the repeated batch was late, not lost.
    last_repeat_time_ = TimePoint::min();
    return {};
  }
  last_commit_time_ = now;
  commit_latency_.add_sample(now - batch->first_append_time);
  is_log_slow_ = commit_latency_.get_rtt() > slow_commit_latency_min;
  commit_latency_min_.add_sample(now, now - batch->first_append_time);
  statistics_.commit_latency_us += (now - batch->first_append_time) / 1us;
  RequestsByFrontEnd requests = std::move(batch->requests);
  in_flight_.erase(batch);
  publish_state();
  return requests;
}

Duration Proposer::get_queue_delay(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const bool is_committing = last_commit_time_ >= now - repeat_timeout_min;
  if (!is_committing || waiting_.empty()) {
    return {};
  }
  return std::max(now - waiting_.front().due_time, Duration{});
}

bool Proposer::has_recent_commit(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return last_commit_time_ >= now - recent_commit_age_max;
}

bool Proposer::expects_commit(TimePoint now, TimePoint proposal_time) const {
  const std::scoped_lock lock(mutex_);
  return last_commit_time_ >= now - recent_commit_age_max &&
         now < proposal_time + batch_open_duration_max + commit_latency_.get_retransmit_timeout();
}

DirectoryStatistics Proposer::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  DirectoryStatistics statistics = statistics_;
  statistics.ignored_command_count = state_.get_ignored_command_count();
  return statistics;
}

void Proposer::handle_timeout(TimePoint now, bool is_saturated) {
  for (auto& [bytes, tick] : collect_due_entries(now, is_saturated)) {
    if (tick) {
      log_.append_scheduled_entry(std::move(bytes), *tick);
    } else {
      log_.append_entry(std::move(bytes));
    }
  }
}

std::vector<Proposer::DueEntry> Proposer::collect_due_entries(TimePoint now, bool is_saturated) {
  const std::scoped_lock lock(mutex_);
  update_batch_interval(now, is_saturated);
  std::vector<DueEntry> entries;
  for (std::deque<Batch>* batches : {&in_flight_, &waiting_}) {
    while (!batches->empty() && now - batches->front().creation_time > batch_lifetime) {
      statistics_.expired_request_count += batches->front().request_count;
      batches->pop_front();
    }
  }
  std::size_t repeat_count_max = in_flight_window_size;
  if (full_repeat_time_ <= now) {
    full_repeat_time_ = no_deadline;
    repeat_count_max = in_flight_.size();
  }
  for (Batch& batch : in_flight_ | std::views::take(repeat_count_max)) {
    if (batch.repeat_time <= now) {
      ++statistics_.repeated_entry_count;
      last_repeat_time_ = now;
      entries.push_back({prepare_entry(now, batch), std::nullopt});
    }
  }
  while (get_next_append_time() <= now) {
    if (waiting_.empty()) {
      open_batch(now);
    }
    Batch& batch = in_flight_.emplace_back(std::move(waiting_.front()));
    waiting_.pop_front();
    sign_in_count_ = batch.requests.front().sign_ins.size();
    batch.header = {.proposer_id = proposer_id_,
                    .sequence = ++sequence_,
                    .replica_index = static_cast<std::uint8_t>(config_.replica_index)};
    batch.first_append_time = now;
    last_append_time_ = now;
    ++statistics_.proposed_entry_count;
    const bool is_direct = now < last_repeat_time_ + direct_append_duration || now < batch.due_time;
    entries.push_back({prepare_entry(now, batch), is_direct ? std::nullopt : batch.tick});
  }
  publish_state();
  return entries;
}

TimePoint Proposer::get_next_append_time() const {
  if (waiting_.empty()) {
    const Duration interval = state_.get_clock().is_exact_clock_needed()
                                  ? clock_search_heartbeat_interval
                                  : heartbeat_interval;
    return in_flight_.empty() ? last_append_time_ + interval : no_deadline;
  }
  if (in_flight_.size() >= get_window_size()) {
    // Batches that waited for the window of a slow log would all expire before they commit.
    return last_append_time_ + batch_open_duration_max;
  }
  return waiting_.size() > 1 ? waiting_.back().creation_time : waiting_.back().due_time;
}

void Proposer::publish_state() {
  TimePoint timeout = std::min(get_next_append_time(), full_repeat_time_);
  for (const Batch& batch : in_flight_ | std::views::take(in_flight_window_size)) {
    timeout = std::min(timeout, batch.repeat_time);
  }
  timeout_ = timeout;
  is_full_ = waiting_.size() >= waiting_count_max;
}

Bytes Proposer::prepare_entry(TimePoint now, Batch& batch) {
  batch.repeat_time =
      now + get_base_latency() +
      std::clamp(2 * (commit_latency_.get_retransmit_timeout() - get_base_latency()),
                 repeat_timeout_min, repeat_timeout_max);
  state_.get_clock().stamp_header(now, batch.header);
  Bytes entry;
  entry.reserve(1 + sizeof(BatchHeader) + sizeof(std::uint32_t) + batch.commands.size());
  append_values(entry, LogRules::latest, batch.header,
                static_cast<std::uint32_t>(batch.commands.size()));
  append_elements(entry, batch.commands);
  if (const auto header = state_.get_clock().stamp_earlier_era(now, batch.header)) {
    append_values(entry, LogRules::latest, *header, std::uint32_t{0});
  }
  return entry;
}

}  // namespace cedarline::directory
