#include "harness/workload/probe_target.hpp"

namespace cedarline::harness {
namespace {

/// The interval is half of the elapsed time, within these bounds. A caller retries until its
/// deadline, so some dial is in progress at every moment.
constexpr Duration dial_interval_min = 500ms;
constexpr Duration dial_interval_max = 4s;
static_assert(dial_interval_max < command_timeout);
/// After a ring, the time that the prober gets to report its success.
constexpr Duration success_timeout = 2s;
constexpr std::uint8_t probe_hops_max = 24;
constexpr int prober_draws_max = 8;

}  // namespace

void ProbeTarget::open_probe(CallPurpose purpose) {
  const Workload& workload = device_.get_workload();
  const TimePoint now = device_.get_time();
  if (is_open() || now < workload.measurement_start || now >= workload.measurement_end ||
      device_.get_state().is_superseded || device_.get_state().presence == Presence::invisible ||
      !device_.is_sampled(workload.options.probe_sample_fraction)) {
    return;
  }
  if (purpose == CallPurpose::start_probe) {
    device_.add_record(record::StartProbeOpened{});
  }
  purpose_ = purpose;
  has_rung_ = false;
  open_time_ = now;
  first_dial_time_ = next_dial_ = now;
}

void ProbeTarget::restart_dials() {
  if (is_open()) {
    first_dial_time_ = next_dial_ = device_.get_time();
  }
}

std::uint32_t ProbeTarget::get_probe_number() const {
  return static_cast<std::uint32_t>(to_milliseconds(open_time_.time_since_epoch()).count());
}

void ProbeTarget::handle_success(const host_message::ProbeSucceeded& success, bool has_call) {
  // Until this device's login replaces it, another device of the user rings or is busy.
  const bool may_be_from_other_device =
      !has_rung_ && !has_call &&
      device_.get_workload().population.has_second_device(device_.get_profile().user);
  if (success.probe_number == get_probe_number() && !may_be_from_other_device) {
    close_probe();
  }
}

void ProbeTarget::handle_probe_ring() {
  if (is_open()) {
    has_rung_ = true;
    next_dial_ = device_.get_time() + success_timeout;
  }
}

void ProbeTarget::handle_timeout() {
  const TimePoint now = device_.get_time();
  if (next_dial_ > now) {
    return;
  }
  next_dial_ = now + std::clamp((now - first_dial_time_) / 2, dial_interval_min, dial_interval_max);
  forward_probe_request(
      device_,
      {.target = device_.get_index(), .probe_number = get_probe_number(), .purpose = purpose_});
}

void forward_probe_request(Device& device, host_message::ProbeRequest request) {
  if (++request.hop_count > probe_hops_max) {
    return;
  }
  SeededRandom random = device.make_random(
      Stream::prober, hash_integers(request.target, request.hop_count,
                                    device.get_time().time_since_epoch().count()));
  const Workload& workload = device.get_workload();
  // An eligible host's process may be stopped, and would then dial long after the request.
  DeviceIndex prober = 0;
  for (int count = 0; count < prober_draws_max; ++count) {
    prober = static_cast<DeviceIndex>(random.draw_below(workload.scenario.population.online));
    if (!workload.population.get_profile(prober).is_eligible) {
      break;
    }
  }
  device.send_message(prober, request);
}

}  // namespace cedarline::harness
