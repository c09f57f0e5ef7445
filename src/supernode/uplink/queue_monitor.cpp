#include "supernode/uplink/queue_monitor.hpp"

#include <algorithm>

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

namespace cedarline::uplink {
namespace {

/// Covers a queue of 2 s at the highest rate of probes.
constexpr std::size_t probes_max = 96;
/// A reflector is replaced after this many unanswered probes, over at least this long.
constexpr int unanswered_count_max = 3;
constexpr Duration reflector_timeout = 4s;
/// Beyond the reflector's last round-trip time.
constexpr Duration overdue_margin = 100ms;

/// A queue must show toward this many reflectors, or toward all if fewer answer. One path alone
/// cannot tell whose queue it is.
constexpr std::size_t confirming_reflector_count = 4;
constexpr std::size_t confirming_reflectors_min = 2;

/// What makes a run of probes a queue. TCP empties a shallow buffer after each of its losses, hence
/// the run in which only most are late.
struct Evidence {
  Duration delay_margin;
  double late_share;
  int sample_count;
  Duration duration;
};
constexpr std::array<Evidence, 3> sufficient_evidence{
    {{25ms, 1, 5, 300ms}, {0ms, 1, 16, 1s}, {0ms, 0.7, 32, 1200ms}}};

constexpr int route_change_sample_count = 3;
/// Random loss alone rarely leaves fewer echoes.
constexpr double lossless_echo_share = 0.75;

}  // namespace

bool QueueMonitor::can_detect_congestion() const {
  return reflectors_.size() >= confirming_reflectors_min;
}

void QueueMonitor::add_reflector(const Address& address) {
  if (needs_reflectors() && std::ranges::count(reflectors_, address, &Reflector::address) == 0) {
    reflectors_.push_back({.address = address});
  }
}

bool QueueMonitor::is_overdue(TimePoint now, const Reflector& reflector) {
  return reflector.delay.has_sample() && reflector.unanswered_count > 0 &&
         now - reflector.first_unanswered_time > reflector.rtt + overdue_margin;
}

std::vector<Address> QueueMonitor::get_responsive_reflectors(TimePoint now) const {
  std::vector<Address> addresses;
  for (const Reflector& reflector : reflectors_) {
    if (reflector.delay.has_sample() && !is_overdue(now, reflector)) {
      addresses.push_back(reflector.address);
    }
  }
  return addresses;
}

std::optional<Address> QueueMonitor::start_probe(TimePoint now, std::uint64_t token,
                                                 std::uint64_t sent_byte_count) {
  std::erase_if(reflectors_, [&](const Reflector& reflector) {
    return reflector.unanswered_count >= unanswered_count_max &&
           now - reflector.first_unanswered_time >= reflector_timeout;
  });
  if (reflectors_.empty()) {
    return std::nullopt;
  }
  Reflector& reflector = reflectors_[next_reflector_index_++ % reflectors_.size()];
  if (reflector.unanswered_count++ == 0) {
    reflector.first_unanswered_time = now;
  }
  if (probes_.size() == probes_max) {
    probes_.pop_back();
  }
  probes_.push_front({token, reflector.address, now, sent_byte_count});
  return reflector.address;
}

void QueueMonitor::record_scheduling_delay(Duration delay) {
  for (Probe& probe : probes_) {
    probe.scheduling_delay = std::max(probe.scheduling_delay, delay);
  }
}

bool QueueMonitor::handle_echo(TimePoint arrival_time, const Datagram& echo) {
  const auto probe = std::ranges::find(probes_, echo.token, &Probe::token);
  if (probe == probes_.end() || probe->is_answered) {
    return false;
  }
  const auto reflector = std::ranges::find(reflectors_, probe->reflector, &Reflector::address);
  if (reflector == reflectors_.end()) {
    return false;
  }
  probe->is_answered = true;
  for (auto older = probe; older != probes_.end(); ++older) {
    if (older->reflector == probe->reflector) {
      older->is_lost = !older->is_answered;
    }
  }
  reflector->unanswered_count = 0;
  reflector->rtt = arrival_time - probe->send_time;
  const Duration queue_delay = get_recent_delay(confirming_reflector_count);
  const Duration threshold = get_late_threshold();
  const Duration known_queue_delay = queue_delay > threshold ? queue_delay : Duration{};
  const auto excess = reflector->delay.add_sample(probe->send_time, echo.timestamp, arrival_time,
                                                  known_queue_delay);
  if (!excess) {
    return true;
  }
  // A delay in both directions is a longer route or a worse radio link, and hides any queue.
  if (excess->forward > threshold && excess->reverse > std::max(threshold, excess->forward / 2)) {
    if (++reflector->symmetric_sample_count >= route_change_sample_count) {
      reflector->delay.restart_minimum(reflector->rtt, known_queue_delay);
    }
    return true;
  }
  reflector->symmetric_sample_count = 0;
  const Duration delay = std::max(excess->forward - probe->scheduling_delay, Duration{});
  // Simultaneous probes meet the same queue in the uplink, so their difference is jitter.
  const auto simultaneous = std::ranges::find_if(probes_, [&](const Probe& other) {
    return other.send_time == probe->send_time && other.excess;
  });
  if (simultaneous != probes_.end()) {
    jitter_ +=
        (std::min(std::chrono::abs(delay - *simultaneous->excess), 2 * threshold) - jitter_) / 32;
  }
  probe->excess = delay;
  return true;
}

Duration QueueMonitor::get_late_threshold() const { return 4ms + jitter_ * 5 / 2; }

Duration QueueMonitor::get_recent_delay(int count) const {
  Duration delay = Duration::max();
  for (auto probe = probes_.begin(); probe != probes_.end() && count > 0; ++probe) {
    if (probe->excess) {
      delay = std::min(delay, *probe->excess);
      --count;
    }
  }
  return count > 0 ? Duration{} : delay;
}

bool QueueMonitor::is_suspicious(TimePoint now) const {
  const auto overdue_count = std::ranges::count_if(
      reflectors_, [&](const Reflector& reflector) { return is_overdue(now, reflector); });
  return get_recent_delay(1) > get_late_threshold() || overdue_count > 1;
}

std::optional<Congestion> QueueMonitor::detect_congestion(TimePoint start_time) {
  const auto answering_count = std::ranges::count_if(
      reflectors_, [](const Reflector& reflector) { return reflector.delay.has_sample(); });
  const std::size_t required_count = std::clamp<std::size_t>(
      answering_count, confirming_reflectors_min, confirming_reflector_count);
  const Duration threshold = get_late_threshold();
  absl::InlinedVector<Address, reflectors_max> late_reflectors;
  const Probe* newest = nullptr;
  Duration common_delay = Duration::max();
  int sample_count = 0;
  int late_count = 0;
  for (const Probe& probe : probes_) {
    if (!probe.excess) {
      continue;
    }
    const bool is_late = *probe.excess > threshold;
    if (probe.send_time < start_time || (newest == nullptr && !is_late)) {
      break;
    }
    ++sample_count;
    if (!is_late) {
      continue;
    }
    ++late_count;
    newest = newest == nullptr ? &probe : newest;
    common_delay = std::min(common_delay, *probe.excess);
    if (!absl::c_linear_search(late_reflectors, probe.reflector)) {
      late_reflectors.push_back(probe.reflector);
    }
    const auto is_met = [&](const Evidence& evidence) {
      return common_delay > threshold + evidence.delay_margin &&
             late_count >= evidence.late_share * sample_count &&
             sample_count >= evidence.sample_count &&
             newest->send_time - probe.send_time >= evidence.duration;
    };
    if (late_reflectors.size() < required_count || !absl::c_any_of(sufficient_evidence, is_met)) {
      continue;
    }
    Congestion congestion = measure_congestion(probe, *newest);
    congestion.is_intermittent = late_count < sample_count;
    return congestion;
  }
  return std::nullopt;
}

// The bytes between two probes left the uplink in the time between those probes' departures.
Congestion QueueMonitor::measure_congestion(const Probe& oldest, const Probe& newest) const {
  const std::uint64_t byte_count = newest.sent_byte_count - oldest.sent_byte_count;
  const Duration send_duration = newest.send_time - oldest.send_time;
  const Duration delivery_duration =
      std::max<Duration>(send_duration + *newest.excess - *oldest.excess, 1ms);
  const double echo_share = get_echo_share(oldest.send_time);
  return {.queue_delay = *newest.excess,
          .sent_kbps = compute_kbps(byte_count, send_duration),
          .delivered_kbps = compute_kbps(byte_count, delivery_duration) *
                            (echo_share < lossless_echo_share ? echo_share : 1)};
}

double QueueMonitor::get_echo_share(TimePoint start_time) const {
  int answered_count = 0;
  int lost_count = 0;
  for (const Probe& probe : probes_) {
    if (probe.send_time >= start_time) {
      answered_count += probe.is_answered ? 1 : 0;
      lost_count += probe.is_lost ? 1 : 0;
    }
  }
  return lost_count == 0 ? 1 : static_cast<double>(answered_count) / (answered_count + lost_count);
}

}  // namespace cedarline::uplink
