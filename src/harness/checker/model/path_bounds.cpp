#include "harness/checker/model/path_bounds.hpp"

#include <fmt/format.h>

namespace cedarline::harness::checker {
namespace {

Duration get_direct_rtt(const Scenario& scenario, const LinkSnapshot& first,
                        const LinkSnapshot& second) {
  return first.is_known() && second.is_known()
             ? draw_path_parameters(scenario.link, scenario.seed, first.link.ip, second.link.ip).rtt
             : scenario.link.rtt_min;
}

std::string describe_link(const LinkSnapshot& snapshot) {
  std::string text =
      fmt::format("{:.0f} of {} kbit/s free", snapshot.get_free_kbps(), snapshot.link.uplink_kbps);
  if (snapshot.get_extra_delay() > Duration{}) {
    text += fmt::format(", +{} ms each way", snapshot.get_extra_delay() / 1ms);
  }
  if (snapshot.impairment.busy_delay_ms) {
    text += fmt::format(", inputs up to {} ms late", *snapshot.impairment.busy_delay_ms);
  }
  return text;
}

}  // namespace

Duration LinkSnapshot::get_extra_delay() const {
  return std::chrono::milliseconds(link.extra_delay_ms + impairment.extra_delay_ms.value_or(0));
}

double LinkSnapshot::get_free_kbps() const {
  return link.uplink_kbps * (1 - impairment.cross_traffic_permille.value_or(0) / 1000.0);
}

bool can_connect_directly(NatClass first, NatClass second) {
  return first == NatClass::public_address || second == NatClass::public_address ||
         (first == NatClass::cone && second == NatClass::cone);
}

// Round trips are drawn independently, so two hops may be shorter than one.
Duration get_delay_floor(const Scenario& scenario, const LinkSnapshot& first,
                         const LinkSnapshot& second) {
  Duration delay = scenario.link.rtt_min;
  if (can_connect_directly(first.nat, second.nat)) {
    delay = std::min(delay, get_direct_rtt(scenario, first, second) / 2);
  }
  return delay + first.get_extra_delay() + second.get_extra_delay();
}

std::string describe_path(const Scenario& scenario, const LinkSnapshot& source,
                          const LinkSnapshot& destination) {
  if (!source.is_known() || !destination.is_known()) {
    return "";
  }
  return fmt::format("; link.rtt {} ms from ({}) to ({})",
                     get_direct_rtt(scenario, source, destination) / 1ms, describe_link(source),
                     describe_link(destination));
}

}  // namespace cedarline::harness::checker
