// What the emulated links allow any protocol. It explains failures, and changes no metric.
#pragma once

#include <string>

#include "harness/checker/model/run_state.hpp"

namespace cedarline::harness::checker {

/// A device's access link and its impairments at one moment.
struct LinkSnapshot {
  /// False for a history that does not describe links.
  bool is_known() const { return link.uplink_kbps > 0; }
  Duration get_extra_delay() const;
  /// What the owner's other traffic leaves of the uplink.
  double get_free_kbps() const;

  record::LinkDescribed link;
  record::ImpairmentChanged impairment;
  NatClass nat{};
};

inline LinkSnapshot get_link_snapshot(const Device& device) {
  return {device.link, device.impairment, device.start.nat};
}

bool can_connect_directly(NatClass first, NatClass second);

/// Returns a lower bound on the one-way delay between two hosts, on any path that their NATs allow.
Duration get_delay_floor(const Scenario& scenario, const LinkSnapshot& first,
                         const LinkSnapshot& second);

/// Returns the direct round trip and both access links, or an empty string if they are not known.
std::string describe_path(const Scenario& scenario, const LinkSnapshot& source,
                          const LinkSnapshot& destination);

}  // namespace cedarline::harness::checker
