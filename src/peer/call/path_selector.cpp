#include "peer/call/path_selector.hpp"

#include <tuple>

namespace cedarline::peer {
namespace {

/// How long a search measures the paths that deliver: 20 frames.
constexpr Duration measurement_duration = 400ms;
/// Among the paths whose cost is this close to the lowest, the rank decides.
constexpr Duration cost_tolerance = 120ms;
/// Subtracted from the cost of the selected path, and of the direct one, which loads no supernode.
constexpr Duration cost_discount = 40ms;
/// How long a path that lost a search starts no other, by the number that it has lost.
constexpr Backoff hold_down{2s, 64s};
/// Grows while comparisons find no lasting improvement, as on a poor access link.
constexpr Backoff comparison_pause{500ms, 16s};
/// A path whose cost has risen this much since the last comparison does not wait for the pause.
constexpr Duration urgent_cost_increase = 300ms;

/// The silence that starts a search, by the searches in close succession that the selected path has
/// ended itself. A congested sender delivers in bursts, and searches would add to its load.
constexpr Backoff silence_backoff{audio_silence_timeout, 4 * audio_silence_timeout};
constexpr Duration false_alarm_lifetime = 2s;
constexpr Duration paced_isolation_delay = 1500ms;

/// Lower is better. Both ends use one order, so they normally share a path and both see it fail.
auto get_rank(TimePoint now, const Path& path, PathId selected) {
  const bool was_left = path.is_relay() && path.lost_search_count > 0 && path.id != selected;
  return std::tuple(path.quality.is_degraded(), now < path.hold_down_expiry, was_left, path.id);
}

}  // namespace

void PathSelector::handle_audio(TimePoint now, const AudioFrame& frame) {
  set_streaming(now, frame.sequence + 1, !frame.follows_pause);
  audio_time_ = now;
}

void PathSelector::handle_streaming_state(TimePoint now, const StateFrame& frame) {
  set_streaming(now, frame.audio_frame_count, frame.is_streaming);
}

// Paths differ in delay, so `frame_count` orders the statements. At one count, the pause is later.
void PathSelector::set_streaming(TimePoint now, std::uint32_t frame_count, bool is_streaming) {
  if (std::pair(frame_count, !is_streaming) >
      std::pair(remote_frame_count_, !is_remote_streaming_)) {
    remote_frame_count_ = frame_count;
    stream_start_time_ = is_remote_streaming_ ? stream_start_time_ : now;
    is_remote_streaming_ = is_streaming;
  }
}

TimePoint PathSelector::get_silence_deadline(const Path& path, const RemoteSender& sender) const {
  const RttEstimator& rtt = paths_.get_rtt(path);
  // The time for a request to reach the other end, and for its packets to come back.
  const Duration switch_timeout = get_loss_timeout(rtt);
  if (!is_remote_streaming_) {
    const Duration timeout = sender.silence_timeout;
    const TimePoint heartbeat_deadline = std::max(
        path.receive_time + timeout,
        change_time_ + std::max(switch_timeout, path.receive_time == never ? Duration{} : timeout));
    // An unanswered probe, as of the answer, shows a dead path sooner than slow heartbeats do.
    const TimePoint probe_time =
        std::max({path.probe_timer.get_first_send_time(), path.receive_time, change_time_});
    return path.is_relay() && path.probe_timer.is_unanswered()
               ? std::min(heartbeat_deadline, probe_time + switch_timeout)
               : heartbeat_deadline;
  }
  const Duration timeout = silence_backoff.get_limit(false_alarm_count_ - 1);
  const Duration path_timeout = sender.is_redundant ? std::max(switch_timeout, timeout) : timeout;
  const TimePoint path_deadline =
      std::max(path.audio_time + path_timeout, change_time_ + switch_timeout);
  // A faster path may have announced the stream.
  return std::max({trial_deadline_, stream_start_time_ + rtt.get_rtt() / 2 + audio_silence_timeout,
                   std::min(audio_time_ + timeout, path_deadline)});
}

// The other end hears the same silence and sends on all paths unasked, so a live standby delivers
// after one one-way delay. A false alarm costs a few reservations.
Duration PathSelector::get_isolation_delay(TimePoint now) const {
  Duration delay = paths_.is_paced(now) ? paced_isolation_delay : hedge_interval_min;
  for (const Path& path : paths_) {
    if (path.is_usable() && path.is_confirmed()) {
      delay = std::max(delay, path.rtt.get_rtt() / 2 + get_hedge_interval(path.rtt));
    }
  }
  return delay;
}

// Loss alone rarely leaves two probes unanswered on each of two paths.
TimePoint PathSelector::get_outage_deadline() const {
  TimePoint deadline = never;
  int path_count = 0;
  for (const Path& path : paths_) {
    if (!path.is_usable() || path.receive_time == never) {
      continue;
    }
    const TimePoint probe_time = path.probe_timer.get_first_send_time();
    if (!path.probe_timer.is_unanswered() || path.receive_time > probe_time) {
      return no_deadline;
    }
    const RttEstimator& rtt = paths_.get_rtt(path);
    deadline =
        std::max(deadline, probe_time + rtt.get_retransmit_timeout() + get_hedge_interval(rtt));
    ++path_count;
  }
  return path_count > 1 ? deadline : no_deadline;
}

Path* PathSelector::find_best_path(TimePoint now,
                                   absl::FunctionRef<bool(const Path&)> is_candidate) const {
  absl::InlinedVector<Path*, 4> candidates;
  for (Path& path : paths_) {
    if (path.is_usable() && path.receive_time != never && is_candidate(path)) {
      candidates.push_back(&path);
    }
  }
  if (candidates.empty()) {
    return nullptr;
  }
  const auto get_cost = [this](const Path* path) {
    return std::pair(path->is_draining,
                     path->quality.get_cost() -
                         (path->id == selected_ || !path->is_relay() ? cost_discount : Duration{}));
  };
  auto cost_max = get_cost(std::ranges::min(candidates, {}, get_cost));
  cost_max.second += cost_tolerance;
  return std::ranges::min(candidates, {}, [&](const Path* path) {
    return std::pair(get_cost(path) > cost_max, get_rank(now, *path, selected_));
  });
}

void PathSelector::update_selection(Schedule& schedule, const RemoteSender& sender) {
  if (pool_loss_detector_.poll_loss() && !search_ && !is_remote_streaming_ &&
      selected_ != PathId::direct) {
    start_search(schedule.now, {.follows_silence = true, .follows_pool_loss = true});
  }
  if (search_) {
    continue_search(schedule, *search_);
  }
  if (!search_) {
    check_selected_path(schedule, sender);
    if (search_) {
      continue_search(schedule, *search_);
    }
  }
}

void PathSelector::check_selected_path(Schedule& schedule, const RemoteSender& sender) {
  const TimePoint now = schedule.now;
  false_alarm_count_ = now < change_time_ + false_alarm_lifetime ? false_alarm_count_ : 0;
  const Path* previous = paths_.find_path(selected_);
  const bool is_draining = previous != nullptr && previous->is_draining;
  const Path* best = find_best_path(now, [&](const Path& path) {
    return path.id == selected_ || (now < path.receive_time + audio_silence_timeout / 2 &&
                                    (is_draining || path.hold_down_expiry <= now));
  });
  // A new relay may have a lower id than the one in use, which alone is no reason to move.
  if (best != nullptr && previous != nullptr && is_remote_streaming_ && best->is_relay() &&
      previous->is_relay() && best->creation_time > previous->creation_time && !is_draining &&
      previous->quality.get_cost() <= best->quality.get_cost() + cost_tolerance) {
    best = previous;
  }
  if (best != nullptr && best->id != selected_ && !is_remote_streaming_) {
    select_path(now, best->id);  // There is no audio to lose, and none to measure.
  }
  const Path* path = paths_.find_path(selected_);
  if (path == nullptr || !path->is_usable() ||
      schedule.is_due(std::min(get_silence_deadline(*path, sender), get_outage_deadline()))) {
    start_search(now, {.follows_silence = true});
  } else if (is_remote_streaming_ && best != nullptr &&
             (best != path || path->quality.is_degraded()) &&
             schedule.is_due(change_time_ + get_comparison_pause(*path))) {
    // A path that has served well beyond the pause shows that comparisons succeed.
    const bool has_settled = now - change_time_ > 4 * comparison_pause.get_limit(comparison_count_);
    comparison_count_ = has_settled ? 1 : comparison_count_ + 1;
    start_search(now, {.deadline = now + paths_.get_typical_rtt().get_retransmit_timeout() +
                                   measurement_duration});
  }
}

Duration PathSelector::get_comparison_pause(const Path& selected) const {
  const bool is_urgent =
      selected.is_draining || selected.quality.get_cost() > compared_cost_ + urgent_cost_increase;
  return comparison_pause.get_limit(is_urgent ? 0 : comparison_count_);
}

void PathSelector::start_search(TimePoint now, const Search& search) {
  search_ = search;
  change_time_ = now;
}

void PathSelector::continue_search(Schedule& schedule, Search& search) {
  const TimePoint now = schedule.now;
  const auto has_answered = [this](const Path& path) { return path.receive_time > change_time_; };
  // A relay may forward probes and drop audio, so only audio counts while there is some.
  const Path* best = find_best_path(now, [&](const Path& path) {
    return is_remote_streaming_ ? path.audio_time > change_time_ : has_answered(path);
  });
  search.is_isolated =
      best == nullptr &&
      (search.follows_pool_loss ||
       schedule.is_due(std::min(change_time_ + get_isolation_delay(now), get_outage_deadline())));
  if (best == nullptr) {
    // A relay that is short of uplink forwards audio only on a requested path, or revokes it then.
    best = find_best_path(now, has_answered);
    if (best == nullptr) {
      return;
    }
    search.deadline = std::min(search.deadline, now + get_loss_timeout(paths_.get_typical_rtt()));
  } else if (search.follows_silence && best->id == selected_) {
    ++false_alarm_count_;
    select_path(now, selected_);
    return;
  } else if (search.follows_silence) {
    search.deadline = std::min(search.deadline, now + measurement_duration);
  }
  // The rest of the measurement could not make up for such a difference.
  const Path* selected = paths_.find_path(selected_);
  const bool is_decided =
      !search.follows_silence && selected != nullptr && best->audio_time > change_time_ &&
      !best->quality.is_degraded() &&
      selected->quality.get_cost() > best->quality.get_cost() + urgent_cost_increase;
  if (schedule.is_due(search.deadline - (is_decided ? measurement_duration * 3 / 4 : 0s))) {
    finish_search(now, *best);
  }
}

void PathSelector::finish_search(TimePoint now, const Path& best) {
  for (Path& path : paths_) {
    path.is_degraded = path.quality.is_degraded();
    if (&path != &best && path.is_usable() && path.is_confirmed() &&
        path.creation_time < change_time_) {
      path.hold_down_expiry = now + hold_down.get_limit(path.lost_search_count++);
    }
  }
  if (best.audio_time <= change_time_) {
    trial_deadline_ = now + get_loss_timeout(paths_.get_typical_rtt());
  }
  compared_cost_ = best.quality.get_cost();
  select_path(now, best.id);
}

void PathSelector::select_path(TimePoint now, PathId id) {
  selected_ = id;
  search_.reset();
  change_time_ = now;
}

}  // namespace cedarline::peer
