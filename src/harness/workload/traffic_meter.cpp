#include "harness/workload/traffic_meter.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration sample_interval = 10s;
/// 50 packets a second, each with a frame of 100 bytes and about 60 of headers.
constexpr std::uint32_t full_rate_direction_kbps = 64;
/// A packet every 120 ms, with six frames of 20 bytes and 72 of headers.
constexpr std::uint32_t low_rate_direction_kbps = 13;

}  // namespace

TrafficMeter::TrafficMeter(Device& device)
    : device_(device),
      interval_start_(device.get_time()),
      counters_at_start_(device.get_link().get_sent_traffic()) {}

void TrafficMeter::handle_relay_charge(DeviceIndex caller,
                                       const host_message::RelayCharge& charge) {
  const std::uint32_t low_count = std::min(charge.low_rate_direction_count, 2U);
  charges_[caller] = {
      device_.get_time() + std::chrono::milliseconds(charge.duration_ms),
      low_count * low_rate_direction_kbps + (2 - low_count) * full_rate_direction_kbps};
  update_background_load();
}

void TrafficMeter::update_background_load() {
  std::erase_if(charges_,
                [&](const auto& entry) { return entry.second.expiry <= device_.get_time(); });
  std::uint32_t kbps = 0;
  for (const auto& [caller, charge] : charges_) {
    kbps += charge.kbps;
  }
  device_.get_link().set_background_load(device_.get_time(), kbps);
}

void TrafficMeter::handle_timeout(bool is_serving) {
  const TimePoint now = device_.get_time();
  if (poll_timeout() > now) {
    return;
  }
  const TrafficCounters counters = device_.get_link().get_sent_traffic();
  const auto get_increase = [&](std::uint64_t TrafficCounters::* counter) {
    return static_cast<std::uint32_t>(counters.*counter - counters_at_start_.*counter);
  };
  const record::SupernodeSampled sample{
      .interval_ms = static_cast<std::uint32_t>(to_milliseconds(now - interval_start_).count()),
      .control_bytes = get_increase(&TrafficCounters::control_bytes),
      .media_bytes = get_increase(&TrafficCounters::media_bytes),
      .uplink_drop_count = get_increase(&TrafficCounters::uplink_drop_count)};
  if (is_serving) {
    device_.add_record(sample);
  } else if (is_idle_) {
    record::ProcessSampled& totals = device_.get_platform().get_process_totals();
    totals.idle_client_ms += sample.interval_ms;
    totals.idle_client_bytes += sample.control_bytes + sample.media_bytes;
  }
  interval_start_ = now;
  counters_at_start_ = counters;
  is_idle_ = !is_serving;
  update_background_load();
}

TimePoint TrafficMeter::poll_timeout() const { return interval_start_ + sample_interval; }

}  // namespace cedarline::harness
