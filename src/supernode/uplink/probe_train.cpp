#include "supernode/uplink/probe_train.hpp"

#include <algorithm>
#include <cmath>

namespace cedarline::uplink {
namespace {

constexpr int burst_count = 40;
constexpr Duration burst_interval = ProbeTrain::duration / burst_count;
/// These carry no probe. They empty the token bucket of a shaper.
constexpr int leading_burst_count = 8;
constexpr Duration scheduling_delay_max = 25ms;
constexpr Duration first_echo_timeout = 3s;
/// Beyond the longest round trip of the train so far.
constexpr Duration echo_margin = 150ms;
/// Closer probes measure mostly jitter.
constexpr Duration pair_distance_min = ProbeTrain::duration / 4;
constexpr std::size_t pair_count_min = 4;
/// In a train that falls short by less, loss is taken for chance.
constexpr double loss_tolerance = 0.1;

}  // namespace

ProbeTrain::ProbeTrain(TimePoint now, link::UplinkScheduler& uplink, Random& random,
                       std::vector<Address> reflectors, double rate_kbps)
    : uplink_(uplink),
      random_(random),
      reflectors_(std::move(reflectors)),
      rate_kbps_(rate_kbps),
      start_time_(now),
      initial_byte_count_(uplink.get_sent_byte_count()),
      deadline_(now + first_echo_timeout) {}

bool ProbeTrain::is_sending() const { return burst_index_ < burst_count; }

TimePoint ProbeTrain::poll_timeout() const {
  return is_sending() ? start_time_ + burst_index_ * burst_interval : deadline_;
}

void ProbeTrain::record_scheduling_delay(Duration delay) {
  if (delay > scheduling_delay_max) {
    is_disturbed_ = true;
    burst_index_ = burst_count;  // The overdue bursts would fill the queue at once.
  }
}

void ProbeTrain::handle_timeout(TimePoint now) {
  while (is_sending() && poll_timeout() <= now) {
    send_burst(now);
    ++burst_index_;
  }
}

// A full queue drops large datagrams and the end of a burst first, so the probe has the size of the
// padding and a random position.
void ProbeTrain::send_burst(TimePoint now) {
  const double due_size = rate_kbps_ * 1000 / 8 * to_seconds((burst_index_ + 1) * burst_interval) -
                          static_cast<double>(uplink_.get_sent_byte_count() - initial_byte_count_);
  const auto burst_size =
      static_cast<std::size_t>(std::max<double>(due_size, probe_size_min + link::udp_header_size));
  const std::size_t count = 1 + (burst_size - 1) / (datagram_size_max + link::udp_header_size);
  const std::size_t probe_index =
      burst_index_ < leading_burst_count ? count : random_.draw_below(count);
  const std::size_t reflector_index = burst_index_ % reflectors_.size();
  for (std::size_t index = 0; index < count; ++index) {
    const Datagram datagram{index == probe_index ? DatagramType::probe : DatagramType::padding,
                            random_()};
    send_datagram(uplink_, reflectors_[reflector_index], datagram,
                  burst_size / count - link::udp_header_size);
    if (index == probe_index) {
      probes_.push_back({datagram.token, reflector_index, now, uplink_.get_sent_byte_count()});
    }
  }
}

bool ProbeTrain::handle_echo(TimePoint now, const Datagram& echo) {
  const auto probe = std::ranges::find(probes_, echo.token, &Probe::token);
  if (probe == probes_.end() || probe->timestamp) {
    return false;
  }
  probe->timestamp = echo.timestamp;
  rtt_max_ = std::max(rtt_max_, now - probe->send_time);
  const bool is_complete = !is_sending() && std::ranges::all_of(probes_, [](const Probe& other) {
    return other.timestamp.has_value();
  });
  deadline_ = is_complete ? now : start_time_ + duration + rtt_max_ + echo_margin;
  return true;
}

// The median over pairs of probes to one reflector (Theil-Sen) needs no clock offset, and ignores a
// minority of slow or busy reflectors.
std::optional<double> ProbeTrain::compute_delivered_kbps(double expected_echo_share) const {
  std::vector<double> rates;
  std::vector<int> echo_counts(reflectors_.size());
  for (const Probe& first : probes_) {
    if (!first.timestamp) {
      continue;
    }
    ++echo_counts[first.reflector_index];
    for (const Probe& second : probes_) {
      if (second.timestamp && second.reflector_index == first.reflector_index &&
          second.send_time - first.send_time >= pair_distance_min) {
        rates.push_back(
            compute_kbps(second.sent_byte_count - first.sent_byte_count,
                         std::max<Duration>(*second.timestamp - *first.timestamp, 1us)));
      }
    }
  }
  if (rates.size() < pair_count_min) {
    return std::nullopt;
  }
  double probe_count = 0;
  double echo_count = 0;
  for (const Probe& probe : probes_) {
    probe_count += echo_counts[probe.reflector_index] > 0 ? 1 : 0;
    echo_count += probe.timestamp ? 1 : 0;
  }
  const double delivered_share = echo_count / probe_count / expected_echo_share;
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  const double arrival_kbps = std::min(*median, rate_kbps_);
  const double delivered_kbps = arrival_kbps * std::min(delivered_share, 1.0);
  return delivered_kbps < (1 - loss_tolerance) * rate_kbps_ ? delivered_kbps : arrival_kbps;
}

}  // namespace cedarline::uplink
