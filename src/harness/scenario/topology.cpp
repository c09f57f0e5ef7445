#include "harness/scenario/topology.hpp"

namespace cedarline::harness {
namespace {

/// Distinct from the workload's streams.
enum class TopologyStream : std::uint8_t { uplink = 128, slow_link, replica_rtt };

}  // namespace

AccessLink draw_access_link(const Scenario& scenario, std::uint32_t host_index) {
  const SupernodeSettings& settings = scenario.supernode;
  SeededRandom random(hash_integers(scenario.seed, TopologyStream::uplink, host_index));
  const bool has_slow_uplink = random.draw_bernoulli(settings.slow_fraction);
  AccessLink access{
      .uplink_kbps = static_cast<std::uint32_t>(draw_in_range(
          random, has_slow_uplink ? settings.slow_uplink_kbps : settings.uplink_kbps)),
      .queue_delay_max = draw_in_range(random, settings.queue_delay_max)};
  SeededRandom delay_random(hash_integers(scenario.seed, TopologyStream::slow_link, host_index));
  if (delay_random.draw_bernoulli(scenario.slow_link.fraction)) {
    access.extra_delay = draw_in_range(delay_random, scenario.slow_link.extra_delay);
  }
  return access;
}

Duration draw_replica_rtt(const Scenario& scenario, std::size_t first_index,
                          std::size_t second_index) {
  const auto [low_index, high_index] = std::minmax(first_index, second_index);
  SeededRandom random(
      hash_integers(scenario.seed, TopologyStream::replica_rtt, low_index, high_index));
  return low_index == high_index ? Duration{} : draw_in_range(random, scenario.directory.rtt);
}

}  // namespace cedarline::harness
