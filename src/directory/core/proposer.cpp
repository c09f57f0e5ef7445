#include "directory/core/proposer.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration recent_commit_age_max = 2500ms;

/// A slow log gets larger entries, not more of them.
constexpr std::size_t in_flight_count_max = 4;
constexpr std::size_t waiting_count_max = 256;
constexpr std::size_t batch_request_count_max = 4096;
constexpr std::size_t batch_size_max = std::size_t{192} * 1024;
static_assert(batch_size_max + 2 * datagram_size_max <= log_entry_size_max);

/// A batch expires as a whole, so its requests must be of similar age.
constexpr Duration batch_open_duration_max = 100ms;
/// An entry costs the tier as much CPU time as 300 resumes (journal/directory-performance.md).
constexpr Duration saturated_batch_interval = 60ms;
static_assert(saturated_batch_interval < batch_open_duration_max);
/// By then the client has retransmitted, or has passed its deadline.
constexpr Duration batch_lifetime = 3s;

/// An election takes up to about 450 ms and loses the entries in flight. Repeating them within this
/// range resumes service in under 1 s.
constexpr Duration repeat_timeout_min = 100ms;
constexpr Duration repeat_timeout_max = 300ms;

}  // namespace

Proposer::Proposer(TimePoint now, const DirectoryConfig& config, std::uint64_t proposer_id,
                   const ReplicatedState& state, ReplicatedLog& log)
    : config_(config),
      proposer_id_(proposer_id),
      state_(state),
      log_(log),
      timeout_(now),
      last_append_time_(now - heartbeat_interval) {}

void Proposer::open_batch(TimePoint now) {
  waiting_.push_back(
      {.creation_time = now, .requests = RequestsByFrontEnd(config_.front_end_count)});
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
  return waiting_.back();
}

RequestsByFrontEnd Proposer::complete_entry(TimePoint now, const EntryHeader& header) {
  const std::scoped_lock lock(mutex_);
  ++statistics_.applied_entry_count;
  const auto batch = std::ranges::find(in_flight_, header.sequence,
                                       [](const Batch& other) { return other.header.sequence; });
  if (header.proposer_id != proposer_id_ || batch == in_flight_.end()) {
    return {};
  }
  last_commit_time_ = now;
  commit_latency_.add_sample(now - batch->first_append_time);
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
  return std::max(now - waiting_.front().creation_time - batch_interval_, Duration{});
}

bool Proposer::has_recent_commit(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return last_commit_time_ >= now - recent_commit_age_max;
}

DirectoryStatistics Proposer::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  return statistics_;
}

void Proposer::handle_timeout(TimePoint now, bool is_saturated) {
  for (Bytes& entry : collect_due_entries(now, is_saturated)) {
    log_.append_entry(std::move(entry));
  }
}

std::vector<Bytes> Proposer::collect_due_entries(TimePoint now, bool is_saturated) {
  const std::scoped_lock lock(mutex_);
  batch_interval_ =
      std::max<Duration>(config_.batch_interval, is_saturated ? saturated_batch_interval : 0ms);
  std::vector<Bytes> entries;
  for (std::deque<Batch>* batches : {&in_flight_, &waiting_}) {
    while (!batches->empty() && now - batches->front().creation_time > batch_lifetime) {
      statistics_.expired_request_count += batches->front().request_count;
      batches->pop_front();
    }
  }
  for (Batch& batch : in_flight_) {
    if (batch.repeat_time <= now) {
      ++statistics_.repeated_entry_count;
      entries.push_back(prepare_entry(now, batch));
    }
  }
  while (get_next_append_time() <= now) {
    if (waiting_.empty()) {
      open_batch(now);
    }
    Batch& batch = in_flight_.emplace_back(std::move(waiting_.front()));
    waiting_.pop_front();
    batch.header = {.proposer_id = proposer_id_,
                    .log_time_ns = state_.get_log_time(now).count(),
                    .sequence = ++sequence_,
                    .replica_index = config_.replica_index};
    batch.first_append_time = now;
    last_append_time_ = now;
    ++statistics_.proposed_entry_count;
    entries.push_back(prepare_entry(now, batch));
  }
  publish_state();
  return entries;
}

TimePoint Proposer::get_next_append_time() const {
  if (waiting_.empty()) {
    return in_flight_.empty() ? last_append_time_ + heartbeat_interval : no_deadline;
  }
  if (in_flight_.size() >= in_flight_count_max) {
    return no_deadline;
  }
  return std::max(waiting_.back().creation_time,
                  last_append_time_ + (waiting_.size() > 1 ? Duration{} : batch_interval_));
}

void Proposer::publish_state() {
  TimePoint timeout = get_next_append_time();
  for (const Batch& batch : in_flight_) {
    timeout = std::min(timeout, batch.repeat_time);
  }
  timeout_ = timeout;
  is_full_ = waiting_.size() >= waiting_count_max;
}

Bytes Proposer::prepare_entry(TimePoint now, Batch& batch) {
  batch.repeat_time = now + std::clamp(2 * commit_latency_.get_retransmit_timeout(),
                                       repeat_timeout_min, repeat_timeout_max);
  Bytes entry;
  entry.reserve(1 + sizeof(EntryHeader) + batch.commands.size());
  append_values(entry, format_version, batch.header);
  append_elements(entry, batch.commands);
  return entry;
}

}  // namespace cedarline::directory
