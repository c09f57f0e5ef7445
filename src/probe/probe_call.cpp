#include "probe/probe_call.hpp"

#include <thread>

#include "base/call_outcome.hpp"
#include "runtime/clock.hpp"

namespace cedarline::probe {
namespace {

constexpr Duration audio_timeout = 1s;
constexpr Duration audio_poll_interval = 5ms;
constexpr Duration call_duration = 1s;

std::uint64_t count_received_frames(Client& client) {
  return client.get_status().status.received_audio_frame_count;
}

/// Returns whether both ends receive another frame within `timeout`.
bool wait_for_audio(Client& caller, Client& callee, Duration timeout) {
  const std::uint64_t caller_frame_count = count_received_frames(caller);
  const std::uint64_t callee_frame_count = count_received_frames(callee);
  const TimePoint deadline = runtime::read_boot_clock() + timeout;
  while (count_received_frames(caller) == caller_frame_count ||
         count_received_frames(callee) == callee_frame_count) {
    if (runtime::read_boot_clock() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(audio_poll_interval);
  }
  return true;
}

/// Answers the call, and returns the time until both ends have received audio.
std::optional<Duration> measure_audio_latency(Client& caller, Client& callee, CallId call_id) {
  const TimePoint answer_time = runtime::read_boot_clock();
  if (callee.answer_call(call_id).error || !wait_for_audio(caller, callee, audio_timeout)) {
    return std::nullopt;
  }
  return runtime::read_boot_clock() - answer_time;
}

ProbeOutcome measure_audio(Client& caller, Client& callee, CallId call_id, ProbeResult& result) {
  result.audio_latency = measure_audio_latency(caller, callee, call_id);
  if (!result.audio_latency) {
    return ProbeOutcome::no_audio;
  }
  std::this_thread::sleep_for(call_duration);
  const bool has_audio = wait_for_audio(caller, callee, audio_timeout);
  const auto caller_quality = caller.get_status().status.call_quality;
  const auto callee_quality = callee.get_status().status.call_quality;
  if (!has_audio || !caller_quality || !callee_quality) {
    return ProbeOutcome::dropped;
  }
  result.round_trip = caller_quality->round_trip;
  result.loss_rate = std::max(caller_quality->loss_rate, callee_quality->loss_rate);
  return result.ring_latency > call_setup_duration_max ? ProbeOutcome::late_ring
                                                       : ProbeOutcome::success;
}

}  // namespace

ProbeResult place_probe_call(Client& caller, Client& callee) {
  const Status callee_status = callee.get_status().status;
  if (!callee_status.is_signed_in || !caller.get_status().status.is_signed_in) {
    return {ProbeOutcome::not_signed_in};
  }
  const TimePoint dial_time = runtime::read_boot_clock();
  const Reply reply = caller.place_call(callee_status.user);
  if (reply.error) {
    return {ProbeOutcome::no_ring, reply.error->message};
  }
  ProbeResult result{.ring_latency = runtime::read_boot_clock() - dial_time};
  result.outcome = measure_audio(caller, callee, reply.call_id, result);
  // Neither end may be busy for the next call, even if the other's hang-up is lost.
  caller.hang_up(reply.call_id);
  callee.hang_up(reply.call_id);
  return result;
}

}  // namespace cedarline::probe
