#pragma once

#include "harness/scenario/scenario.hpp"

namespace cedarline::harness {

struct DrawOptions {
  /// Also draws the population, NAT mix, link, supernodes, directory and traffic.
  bool draws_settings = false;
  /// Draws a restart storm, and only events under which all seven promises must hold.
  bool is_storm_only = false;
  /// Draws long outages and splits of the directory, for a network that has witnesses.
  bool draws_outages = false;
  /// Arguments of `--set`, which replace drawn settings too.
  std::vector<std::string> overrides;
};

/// Returns `base` with the given seed, no expectations, and in place of its events a schedule drawn
/// from the seed that has every kind of fault. At most a minority of disks is faulty at a time.
/// `link.duplicate` and `link.reorder` are drawn unless `base` sets them.
Scenario draw_fault_scenario(const Scenario& base, std::uint64_t seed,
                             const DrawOptions& options = {});

}  // namespace cedarline::harness
