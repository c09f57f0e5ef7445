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

constexpr Duration sample_duration = 60ms;
/// Passed datagrams for each served one. Shedding the excess takes about 3% of the CPU time.
constexpr double surplus_factor = 1.4;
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
  const std::uint8_t probe_skip_count = pass_share < probe_pass_share_min ? 7 : 0;
  return {{BPF_LDX | BPF_IMM, 0, 0, 0},
          {BPF_LD | BPF_B | BPF_ABS, 0, 0, family_offset},
          {BPF_JMP | BPF_JEQ, 0, 1, to_underlying(wire::Family::tunnel)},
          {BPF_LDX | BPF_IMM, 0, 0, wire::header_size + sizeof(TunnelRoute)},
          {BPF_LD | BPF_B | BPF_IND, 0, 0, type_offset},
          {BPF_JMP | BPF_JEQ, 8, 0, to_underlying(DatagramType::session_request)},
          {BPF_JMP | BPF_JGT, 7, 0, to_underlying(DatagramType::probe_request)},
          {BPF_JMP | BPF_JEQ, probe_skip_count, 0, to_underlying(DatagramType::probe_request)},
          {BPF_LD | BPF_IND, 0, 0, cookie_offset},
          {BPF_JMP | BPF_JEQ, 0, 4, 0},
          {BPF_LD | BPF_IND, 0, 0, tag_offset},
          {BPF_JMP | BPF_JEQ, 0, 2, 0},
          {BPF_LD | BPF_ABS, 0, 0, random_offset},
          {BPF_JMP | BPF_JGT, 1, 0, static_cast<std::uint32_t>(pass_share * UINT32_MAX)},
          {BPF_RET, 0, 0, UINT32_MAX},
          {BPF_RET, 0, 0, 0}};
}

void PassShareController::record_datagram(TimePoint now, TimePoint arrival_time, bool was_shed) {
  last_datagram_time_ = now;
  if (pass_share_ == 1) {
    detect_flood(now, was_shed);
    return;
  }
  if (arrival_time < period_start_) {
    return;
  }
  if (passed_count_++ == 0) {
    period_start_ = arrival_time;
    first_read_time_ = now;
  }
  shed_count_ += was_shed ? 1 : 0;
  if (arrival_time < period_start_ + sample_duration) {
    return;
  }
  // Behind an older backlog, all are shed whatever their rate, but faster than they arrived.
  const double work = passed_count_ - (1 - shed_work) * shed_count_;
  const double service_rate = work / to_seconds(std::max<Duration>(now - first_read_time_, 1ms));
  const double arrival_rate = passed_count_ / to_seconds(arrival_time - period_start_);
  scale_pass_share(now, std::clamp(surplus_factor * service_rate / arrival_rate,
                                   decrease_factor_min, surplus_factor));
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
  passed_count_ = 0;
  shed_count_ = 0;
}

}  // namespace cedarline::directory
