// The links of a run, as pure functions of the scenario and its seed.
#pragma once

#include "harness/scenario/scenario.hpp"

namespace cedarline::harness {

AccessLink draw_access_link(const Scenario& scenario, std::uint32_t host_index);

/// It is symmetric, and 0 from a replica to itself.
Duration draw_replica_rtt(const Scenario& scenario, std::size_t first_index,
                          std::size_t second_index);

}  // namespace cedarline::harness
