#include "peer/call/path_selector.hpp"

#include <tuple>

namespace cedarline::peer {
namespace {

/// The most by which two paths differ in one-way delay.
constexpr Duration delay_spread = 250ms;
/// A live standby usually delivers within this time. A false alarm costs one reservation.
constexpr Duration isolation_delay = 180ms;
/// The time for a request to reach the other end, and for its audio to come back.
constexpr Duration switch_timeout = 700ms;
/// Doubles with each failure of the path.
constexpr Duration hold_down_min = 2s;
constexpr int hold_down_exponent_max = 5;

/// Lower is better. Both ends use one order, so they normally share a path and both see it fail.
auto get_rank(TimePoint now, const Path& path) {
  return std::tuple(path.is_draining, now < path.hold_down_expiry, path.id);
}

template <typename Predicate>
Path* find_best_path(TimePoint now, PathSet& paths, Predicate is_candidate) {
  Path* best = nullptr;
  for (Path& path : paths) {
    if (path.is_usable() && is_candidate(path) &&
        (best == nullptr || get_rank(now, path) < get_rank(now, *best))) {
      best = &path;
    }
  }
  return best;
}

}  // namespace

void PathSelector::handle_audio(TimePoint now) {
  start_stream(now);
  audio_time_ = now;
}

void PathSelector::handle_streaming_state(TimePoint now, bool is_streaming) {
  if (is_streaming) {
    start_stream(now);
  } else if (audio_time_ + audio_silence_timeout <= now) {
    is_remote_streaming_ = false;  // With recent audio, the statement is a delayed one.
  }
}

void PathSelector::start_stream(TimePoint now) {
  if (!std::exchange(is_remote_streaming_, true)) {
    stream_start_time_ = now;
  }
}

TimePoint PathSelector::get_silence_deadline(const Path& path, const RemoteSender& sender) const {
  if (!is_remote_streaming_) {
    // Tolerates one lost heartbeat, and jitter.
    const Duration timeout = sender.heartbeat_interval * 23 / 10;
    return std::max(
        path.receive_time + timeout,
        change_time_ + std::max(switch_timeout, path.receive_time == never ? Duration{} : timeout));
  }
  const Duration path_timeout = sender.is_redundant ? switch_timeout : audio_silence_timeout;
  const TimePoint path_deadline =
      std::max(path.audio_time + path_timeout, change_time_ + switch_timeout);
  return std::max(stream_start_time_ + delay_spread,
                  std::min(audio_time_ + audio_silence_timeout, path_deadline));
}

void PathSelector::update_selection(Schedule& schedule, const RemoteSender& sender) {
  const TimePoint now = schedule.now;
  if (is_searching_) {
    continue_search(schedule);
  }
  if (is_searching_) {
    return;
  }
  const Path* path = find_best_path(now, paths_, [&](const Path& candidate) {
    return candidate.id == selected_ || now < candidate.receive_time + audio_silence_timeout / 2;
  });
  if (path != nullptr && path->id != selected_) {
    select_path(now, path->id);
  }
  if (path == nullptr || schedule.is_due(get_silence_deadline(*path, sender))) {
    is_searching_ = true;
    change_time_ = now;
    search_deadline_ = no_deadline;
    continue_search(schedule);
  }
}

void PathSelector::continue_search(Schedule& schedule) {
  const TimePoint now = schedule.now;
  // A relay may forward probes and drop audio, so only audio counts while there is some.
  const Path* best = find_best_path(now, paths_, [this](const Path& path) {
    return (is_remote_streaming_ ? path.audio_time : path.receive_time) > change_time_;
  });
  is_isolated_ = best == nullptr && schedule.is_due(change_time_ + isolation_delay);
  if (best == nullptr) {
    return;
  }
  if (best->id != selected_) {
    search_deadline_ = std::min(search_deadline_, now + delay_spread);
    if (!schedule.is_due(search_deadline_)) {
      return;
    }
    if (Path* failed = paths_.find_path(selected_)) {
      failed->hold_down_expiry = now + hold_down_min * (1 << failed->failure_count);
      failed->failure_count = std::min(failed->failure_count + 1, hold_down_exponent_max);
    }
  }
  select_path(now, best->id);
}

void PathSelector::select_path(TimePoint now, PathId id) {
  selected_ = id;
  is_searching_ = false;
  change_time_ = now;
}

}  // namespace cedarline::peer
