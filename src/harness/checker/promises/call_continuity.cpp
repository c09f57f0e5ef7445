#include "harness/checker/promises/call_continuity.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration silence_max = 10s;
/// After one end has finished, the other may need this long to time out and record its last gap.
constexpr Duration close_delay = 120s;

}  // namespace

std::pair<CallContinuity::Call&, CallContinuity::End&> CallContinuity::get_call_end(
    CallId id, const Device& device) {
  Call& call = calls_.try_emplace(id, Call{state_.get_time()}).first->second;
  if (!device.status.is_available) {
    call.hung_up_at = std::min(call.hung_up_at, state_.get_time());
  }
  auto* end = std::ranges::find(call.ends, &device, &End::device);
  return {call, end == call.ends.end() ? call.ends.emplace_back(End{&device}) : *end};
}

void CallContinuity::schedule_close(CallId id) {
  close_times_.emplace_back(state_.get_time() + close_delay, id);
}

void CallContinuity::handle_time() {
  while (!close_times_.empty() && close_times_.front().first < state_.get_time()) {
    close_call(close_times_.front().second);
    close_times_.pop_front();
  }
}

void CallContinuity::handle_record(const Device& device, const record::CallDialed& dial) {
  if (dial.purpose == CallPurpose::traffic) {
    get_call_end(dial.call, device).first.is_media_sampled = dial.is_media_sampled;
  }
}

void CallContinuity::handle_record(const Device& /*device*/, const record::DialReplied& reply) {
  if (reply.error && calls_.contains(reply.call)) {
    schedule_close(reply.call);
  }
}

void CallContinuity::handle_record(const Device& device, const record::CallConnected& connected) {
  End& end = get_call_end(connected.call, device).second;
  end.connected_at = std::min(end.connected_at, state_.get_time());
}

void CallContinuity::handle_record(const Device& device, const record::CallCommandSent& command) {
  if (command.kind != CommandKind::answer && calls_.contains(command.call)) {
    Call& call = get_call_end(command.call, device).first;
    call.hung_up_at = std::min(call.hung_up_at, state_.get_time());
  }
}

void CallContinuity::handle_record(const Device& device, const record::CallEnded& ended) {
  if (!calls_.contains(ended.call)) {
    return;
  }
  End& end = get_call_end(ended.call, device).second;
  if (end.ended_at == infinite_future) {
    end.ended_at = state_.get_time();
    end.reason = ended.reason;
    schedule_close(ended.call);
  }
}

void CallContinuity::handle_record(const Device& device, const record::AudioStarted& audio) {
  End& end = get_call_end(audio.call, device).second;
  end.first_audio_at = std::min(end.first_audio_at, state_.get_time());
}

void CallContinuity::handle_record(const Device& device, const record::AudioGap& gap) {
  const Duration now = state_.get_time();
  const Duration duration = std::chrono::milliseconds(gap.duration_ms);
  auto [call, end] = get_call_end(gap.call, device);
  call.gaps.push_back({&device, now - duration, now, end.first_audio_at > now - duration / 2});
}

void CallContinuity::handle_record(const Device& device, const record::AudioSummary& summary) {
  auto [call, end] = get_call_end(summary.call, device);
  end.has_summary = true;
  call.short_gap_max =
      std::max<Duration>(call.short_gap_max, std::chrono::milliseconds(summary.short_gap_max_ms));
}

void CallContinuity::handle_record(const Device& device, const record::MediaPathChanged& path) {
  auto [call, end] = get_call_end(path.call, device);
  close_path(call, end);
  end.relay = state_.find_device(path.relay);
  end.relay_since = state_.get_time();
}

void CallContinuity::close_path(Call& call, const End& end) const {
  if (end.relay != nullptr) {
    const Duration start = std::max(end.relay_since, state_.get_phase_start(Phase::measurement));
    call.relay_failed_at = std::min(call.relay_failed_at, end.relay->find_interruption(start));
    call.relay_failed_at =
        std::min(call.relay_failed_at, find_separation(*end.device, *end.relay, start));
  }
}

Duration CallContinuity::find_cutoff(const Call& call) const {
  Duration cutoff = std::min(
      {call.hung_up_at, state_.get_phase_start(Phase::read_back), state_.get_time() + 1us});
  for (const End& end : call.ends) {
    cutoff = std::min(
        cutoff, find_interruption(*call.ends.front().device, *end.device, call.first_record_at));
  }
  return cutoff;
}

Duration CallContinuity::find_path_hit(const Call& call) {
  Duration hit_at = call.relay_failed_at;
  for (const End& end : call.ends) {
    if (end.device->rebound_at >= end.connected_at) {
      hit_at = std::min(hit_at, end.device->rebound_at);
    }
  }
  return hit_at;
}

std::optional<CallContinuity::Drop> CallContinuity::find_drop(const Call& call,
                                                              Duration cutoff) const {
  Duration earliest = cutoff - state_.get_clock_error(*call.ends[0].device, *call.ends[1].device);
  std::optional<Drop> drop;
  const auto add_candidate = [&](const Drop& candidate) {
    if (candidate.time < earliest) {
      earliest = candidate.time;
      drop = candidate;
    }
  };
  for (const End& end : call.ends) {
    add_candidate({end.device, end.ended_at, to_string(end.reason)});
  }
  for (const Gap& gap : call.gaps) {
    const Duration time =
        std::max(gap.start + silence_max, state_.get_phase_start(Phase::measurement));
    if (gap.end > time) {
      add_candidate({gap.device, time, "silent_for_10s"});
    }
  }
  return drop;
}

void CallContinuity::add_drop(CallId id, const Call& call, const Drop& drop) {
  const Duration hit_at = find_path_hit(call);
  const bool is_hit = hit_at <= drop.time;
  std::string description = fmt::format(
      "call {} between devices {} and {}: {} at {}{}", to_underlying(id),
      call.ends[0].device->index, call.ends[1].device->index, drop.outcome,
      state_.format_time(drop.time), is_hit ? ", path hit at " + state_.format_time(hit_at) : "");
  state_.add_violation(result_, *drop.device, description, drop.time);
  drop_causes_.add_case(std::string(drop.outcome), is_hit ? "path hit" : "", *drop.device,
                        drop.time, [&] { return description; });
  add_at_index(drops_per_second_, state_.get_second(drop.time));
}

void CallContinuity::add_gap_sample(CallId id, const Call& call, Duration cutoff) {
  const Duration hit_at = find_path_hit(call);
  if (hit_at >= cutoff || hit_at > std::min(call.ends[0].ended_at, call.ends[1].ended_at)) {
    return;
  }
  Gap longest{call.ends[0].device, hit_at, hit_at + call.short_gap_max};
  for (Gap gap : call.gaps) {
    gap.end = std::min(gap.end, cutoff);
    const bool is_counted =
        gap.end >= (gap.is_initial ? hit_at : state_.get_phase_start(Phase::measurement));
    if (is_counted && gap.end - gap.start > longest.end - longest.start) {
      longest = gap;
    }
  }
  longest_gaps_.add_sample({.seconds = to_seconds(longest.end - longest.start),
                            .device = longest.device,
                            .start_time = longest.start,
                            .outcome = hit_at == call.relay_failed_at ? "relay_failed" : "rebound",
                            .call = id});
}

void CallContinuity::close_call(CallId id) {
  auto entry = calls_.extract(id);
  if (!entry) {
    return;
  }
  Call& call = entry.mapped();
  const Duration cutoff = find_cutoff(call);
  const auto is_connected = [&](const End& end) { return end.connected_at < cutoff; };
  if (std::ranges::count_if(call.ends, is_connected) < 2) {
    return;
  }
  const std::optional<Drop> drop = find_drop(call, cutoff);
  if ((drop ? drop->time : cutoff) < state_.get_phase_start(Phase::measurement)) {
    return;
  }
  ++result_.checked_count;
  for (const End& end : call.ends) {
    close_path(call, end);
    const bool needs_summary =
        call.is_media_sampled && is_connected(end) && end.ended_at != infinite_future;
    missing_summary_count_ += needs_summary && !end.has_summary ? 1 : 0;
  }
  if (drop) {
    add_drop(id, call, *drop);
  }
  if (call.is_media_sampled) {
    ++sampled_count_;
    add_gap_sample(id, call, cutoff);
  }
}

void CallContinuity::add_findings(Findings& findings) {
  for (const auto& [time, id] : close_times_) {
    close_call(id);
  }
  for (const CallId id : get_sorted_keys(calls_)) {
    close_call(id);
  }
  if (missing_summary_count_ > 0) {
    findings.invalid_reasons.push_back(fmt::format(
        "{} ends of calls with sampled media have no audio_summary", missing_summary_count_));
  }
  findings.metrics["dropped_calls"] = {static_cast<double>(result_.violation_count),
                                       result_.checked_count};
  findings.metrics["audio_gap_p99"] = longest_gaps_.compute_quantile(990);
  findings.counters["calls_connected"] = result_.checked_count;
  findings.counters["calls_with_sampled_media"] = sampled_count_;
  findings.causes["dropped_calls"] = drop_causes_.get_groups();
  findings.causes["longest_audio_gaps"] = longest_gaps_.classify_slowest();
  findings.timeline.push_back({"call_failures", "dropped", drops_per_second_});
  findings.promises.push_back(result_);
}

}  // namespace cedarline::harness::checker
