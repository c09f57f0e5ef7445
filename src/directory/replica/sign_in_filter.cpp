#include "directory/replica/sign_in_filter.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <utility>

#include "directory/protocol/tunnel.hpp"

namespace cedarline::directory {
namespace {

/// Filtering starts only above this share of shed datagrams. It causes retransmissions, and so
/// would leave clients unanswered under a load that the front end can still refuse.
constexpr double flood_shed_share = 0.75;
constexpr Duration detection_duration = 200ms;
constexpr std::uint32_t flood_count_min = 100;
/// Datagrams are recorded only in a backlog, so a longer gap separates two backlogs.
constexpr Duration backlog_gap_max = 1s;

/// A surge is this multiple of the rate at which the front end answers.
/// Refusing it is impossible, and shedding it would take most of the CPU time.
constexpr double surge_load_min = 6;
/// Below this multiple in the first sample, the surge was a short loss of CPU time. Filtering would
/// then cause the retransmissions that keep it going.
constexpr double confirmed_surge_load_min = 4;
/// A burst that has already ended looks like any multiple.
constexpr double surge_load_max = 16;
constexpr Duration surge_window_duration = 40ms;

/// Below this share, half of the attempts lose all of their eight transmissions.
constexpr double heavily_filtered_pass_share = 1.0 / 12;

constexpr Duration sample_duration = 60ms;
/// Ends the sample of a sudden excess early.
constexpr Duration sample_work_max = 2 * sample_duration;
/// Passed datagrams for each served one. Shedding the excess takes about 3% of the CPU time.
constexpr double surplus_factor = 1.4;
/// A heavy filter aims at this queue delay instead, so that nothing is shed.
constexpr Duration queue_delay_target = 100ms;
constexpr Duration correction_duration = 400ms;
/// Spans several batches of grants.
constexpr Duration service_history_duration = 500ms;
/// The CPU time of shedding a datagram, relative to answering it.
constexpr double shed_work = 0.12;
/// A sample is noisy, because grants are sent in bursts.
constexpr double decrease_factor_min = 0.5;
constexpr double overflow_factor = 1.0 / 3;
/// Lets a nearly full socket drain if the last decrease was enough.
constexpr Duration overflow_interval = 100ms;
constexpr double pass_share_min = 1.0 / 4096;
/// Unanswered clients probe, and an answer would end their back-off.
constexpr double probe_pass_share_min = 0.5;
/// After this long without a datagram, the flood has ended.
constexpr Duration relaxation_delay = 200ms;
constexpr double relaxation_factor = 3;

constexpr std::uint32_t family_offset = sizeof(udphdr) + 1;
constexpr std::uint32_t type_offset = family_offset + 1;
constexpr std::uint32_t header_offset = sizeof(udphdr) + wire::header_size;
constexpr std::uint32_t cookie_offset = header_offset + offsetof(RequestHeader, cookie);
constexpr std::uint32_t tag_offset = header_offset + offsetof(RequestHeader, token.tag);
constexpr auto random_offset = static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM);

}  // namespace

bool is_filterable(ByteView datagram) {
  const auto tunnelled = parse_tunnelled_datagram(datagram, TunnelDirection::to_replica);
  const auto request = parse_request(tunnelled ? tunnelled->datagram : datagram);
  return request && request->type != DatagramType::session_request && request->header.cookie == 0 &&
         request->header.token.tag == 0;
}

// A jump names how many instructions it skips if its condition is true, and if it is false.
// Register X holds the size of the tunnel prefix. Four bytes of a cookie or tag stand for all
// eight.
std::vector<sock_filter> build_sign_in_filter(double pass_share) {
  const std::uint8_t probe_skip_count = pass_share < probe_pass_share_min ? 3 : 0;
  return {{BPF_LDX | BPF_IMM, 0, 0, 0},
          {BPF_LD | BPF_B | BPF_ABS, 0, 0, family_offset},
          {BPF_JMP | BPF_JEQ, 0, 1, to_underlying(wire::Family::tunnel)},
          {BPF_LDX | BPF_IMM, 0, 0, wire::header_size + sizeof(TunnelRoute)},
          {BPF_LD | BPF_B | BPF_IND, 0, 0, type_offset},
          {BPF_JMP | BPF_JEQ, 9, 0, to_underlying(DatagramType::session_request)},
          {BPF_JMP | BPF_JGT, 8, 0, to_underlying(DatagramType::probe_request)},
          {BPF_LD | BPF_IND, 0, 0, cookie_offset},
          {BPF_JMP | BPF_JEQ, 0, 6, 0},
          {BPF_LD | BPF_IND, 0, 0, tag_offset},
          {BPF_JMP | BPF_JEQ, 0, 4, 0},
          {BPF_LD | BPF_B | BPF_IND, 0, 0, type_offset},
          {BPF_JMP | BPF_JEQ, probe_skip_count, 0, to_underlying(DatagramType::probe_request)},
          {BPF_LD | BPF_ABS, 0, 0, random_offset},
          {BPF_JMP | BPF_JGT, 1, 0, static_cast<std::uint32_t>(pass_share * UINT32_MAX)},
          {BPF_RET, 0, 0, UINT32_MAX},
          {BPF_RET, 0, 0, 0}};
}

void PassShareController::record_datagram(TimePoint now, TimePoint arrival_time, bool was_shed) {
  const Duration gap = now - std::exchange(last_datagram_time_, now);
  const double work = was_shed ? shed_work : 1;
  if (pass_share_ == 1) {
    if (gap > backlog_gap_max) {
      reset_windows();
    }
    detect_surge(now, arrival_time, gap, work);
    if (pass_share_ == 1) {
      detect_flood(now, was_shed);
    }
    return;
  }
  // Behind an older backlog, all are shed whatever their rate, but faster than they arrived.
  recent_work_ += work;
  // The front end may have been idle until the arrival. Taking that for service time would make
  // any trickle look like a full load, and so keep the filter closed.
  recent_duration_ += std::min(gap, now - arrival_time);
  if (recent_duration_ > service_history_duration) {
    recent_work_ /= 2;
    recent_duration_ /= 2;
  }
  if (arrival_time < period_start_) {
    return;
  }
  if (passed_count_++ == 0) {
    period_start_ = arrival_time;
  }
  const Duration sample_work = passed_count_ * get_service_duration();
  if (arrival_time < period_start_ + sample_duration && sample_work < sample_work_max) {
    return;
  }
  const double load =
      to_seconds(sample_work) / to_seconds(std::max<Duration>(arrival_time - period_start_, 1ms));
  if (std::exchange(is_surge_unconfirmed_, false) &&
      load < confirmed_surge_load_min * pass_share_) {
    scale_pass_share(now, 1 / pass_share_min);
    return;
  }
  // The delay of a datagram that arrives now.
  const double queue_delay = load * to_seconds(now - arrival_time);
  const double target_load = is_heavily_filtered()
                                 ? std::clamp(1 + (to_seconds(queue_delay_target) - queue_delay) /
                                                      to_seconds(correction_duration),
                                              decrease_factor_min, surplus_factor)
                                 : surplus_factor;
  scale_pass_share(now, std::clamp(target_load / load,
                                   is_heavily_filtered() ? overflow_factor : decrease_factor_min,
                                   surplus_factor));
}

bool PassShareController::is_heavily_filtered() const {
  return pass_share_ < heavily_filtered_pass_share;
}

Duration PassShareController::get_service_duration() const {
  return from_seconds(to_seconds(recent_duration_) / std::max(recent_work_, 1.0));
}

void PassShareController::detect_surge(TimePoint now, TimePoint arrival_time, Duration gap,
                                       double work) {
  SurgeWindow& window = surge_window_;
  if (window.count++ == 0) {
    window.first_read_time = now;
    window.first_arrival_time = arrival_time;
    return;
  }
  window.work += work;
  window.longest_gap = std::max(window.longest_gap, gap);
  const Duration elapsed = now - window.first_read_time;
  const double arrival_seconds =
      to_seconds(std::max<Duration>(arrival_time - window.first_arrival_time, 1us));
  // One stall of the thread is no surge.
  const Duration busy_duration = elapsed - window.longest_gap;
  if (busy_duration < surge_window_duration || window.count < flood_count_min) {
    return;
  }
  const double load_factor = window.count / window.work / arrival_seconds;
  if (load_factor * to_seconds(busy_duration) >= surge_load_min) {
    is_surge_unconfirmed_ = true;
    // The backlog is enough to keep the front end busy.
    scale_pass_share(
        now, decrease_factor_min / std::min(load_factor * to_seconds(elapsed), surge_load_max));
  }
  window = {};
}

void PassShareController::detect_flood(TimePoint now, bool was_shed) {
  // The window starts with a shed datagram.
  if (passed_count_ == 0) {
    if (!was_shed) {
      return;
    }
    first_read_time_ = now;
  }
  ++passed_count_;
  shed_count_ += was_shed ? 1 : 0;
  if (now >= first_read_time_ + detection_duration) {
    const bool is_flood =
        passed_count_ >= flood_count_min && shed_count_ > flood_shed_share * passed_count_;
    recent_work_ = passed_count_ - (1 - shed_work) * shed_count_;
    recent_duration_ = now - first_read_time_;
    scale_pass_share(now, is_flood ? 1 - flood_shed_share : 1);
  }
}

void PassShareController::record_overflow(TimePoint now) {
  if (pass_share_ < 1 && now >= next_overflow_time_) {
    next_overflow_time_ = now + overflow_interval;
    scale_pass_share(now, overflow_factor);
  }
}

void PassShareController::relax_filter(TimePoint now) {
  if (pass_share_ < 1 && now >= last_datagram_time_ + relaxation_delay) {
    scale_pass_share(now, relaxation_factor);
  }
}

void PassShareController::scale_pass_share(TimePoint now, double factor) {
  const double previous_share =
      std::exchange(pass_share_, std::clamp(pass_share_ * factor, pass_share_min, 1.0));
  period_start_ = pass_share_ != previous_share ? now : period_start_;
  if (pass_share_ == 1) {
    is_surge_unconfirmed_ = false;
    recent_work_ = 0;
    recent_duration_ = {};
  }
  reset_windows();
}

void PassShareController::reset_windows() {
  surge_window_ = {};
  passed_count_ = 0;
  shed_count_ = 0;
}

}  // namespace cedarline::directory
