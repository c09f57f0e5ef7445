#include "harness/checker/metrics/network_traffic.hpp"

namespace cedarline::harness::checker {
namespace {

/// The interval at which supernodes are sampled.
constexpr std::size_t interval_seconds = 10;
/// A shorter sample shows a burst, not a rate.
constexpr std::uint32_t rate_interval_ms_min = 1000;

}  // namespace

void NetworkTraffic::Volume::add_sample(std::uint64_t byte_count, std::uint64_t duration_ms) {
  if (duration_ms > 0) {
    bytes += static_cast<double>(byte_count);
    milliseconds += static_cast<double>(duration_ms);
    ++sample_count;
  }
}

bool NetworkTraffic::is_sample_measured() const {
  // A sample covers the time before its record.
  return state_.is_measured(state_.get_time() - late_action_threshold);
}

void NetworkTraffic::handle_record(const Device& /*device*/,
                                   const record::SupernodeSampled& sample) {
  if (!is_sample_measured()) {
    return;
  }
  const std::size_t index =
      state_.get_second(state_.get_time() - late_action_threshold) / interval_seconds;
  intervals_.resize(std::max(intervals_.size(), index + 1));
  Interval& interval = intervals_[index];
  control_.add_sample(sample.control_bytes, sample.interval_ms);
  interval.control.add_sample(sample.control_bytes, sample.interval_ms);
  interval.media.add_sample(sample.media_bytes, sample.interval_ms);
  uplink_drop_count_ += sample.uplink_drop_count;
  if (sample.interval_ms >= rate_interval_ms_min) {
    const double control_kbps = 8.0 * sample.control_bytes / sample.interval_ms;
    control_kbps_max_ = std::max(control_kbps_max_, control_kbps);
    interval.total_kbps_max = std::max(
        interval.total_kbps_max, control_kbps + 8.0 * sample.media_bytes / sample.interval_ms);
  }
}

void NetworkTraffic::handle_run_record(const record::ProcessSampled& sample) {
  if (is_sample_measured()) {
    ++process_sample_count_;
    directory_datagram_count_ += sample.directory_datagram_count;
    idle_clients_.add_sample(sample.idle_client_bytes, sample.idle_client_ms);
  }
}

void NetworkTraffic::add_findings(Findings& findings) {
  findings.metrics["supernode_control_kbps_mean"] = {control_.get_kbps(), control_.sample_count};
  findings.metrics["supernode_control_kbps_max"] = {control_kbps_max_, control_.sample_count};
  findings.metrics["idle_client_kbps"] = {idle_clients_.get_kbps(), idle_clients_.sample_count};
  findings.metrics["directory_datagrams_per_second"] = {
      directory_datagram_count_ / to_seconds(state_.get_scenario().duration),
      process_sample_count_};
  findings.counters["supernode_uplink_drops"] = uplink_drop_count_;
  std::array series{Series{"supernode_uplink", "control_mean"},
                    Series{"supernode_uplink", "media_mean"},
                    Series{"supernode_uplink", "total_max"}};
  for (const Interval& interval : intervals_) {
    const std::array values{interval.control.get_kbps(), interval.media.get_kbps(),
                            interval.total_kbps_max};
    for (std::size_t index = 0; index < series.size(); ++index) {
      series[index].values.insert(series[index].values.end(), interval_seconds, values[index]);
    }
  }
  findings.timeline.insert(findings.timeline.end(), series.begin(), series.end());
}

}  // namespace cedarline::harness::checker
