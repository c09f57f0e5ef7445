#include "directory/supervisor/stored_round_trips.hpp"

#include <fstream>

namespace cedarline::directory {
namespace {

constexpr Duration change_min = 20ms;
/// No status request with a longer one succeeds.
constexpr Duration rtt_max = 1s;

}  // namespace

StoredRoundTrips::StoredRoundTrips(std::filesystem::path path) : path_(std::move(path)) {
  std::ifstream input(path_);
  std::uint32_t index = 0;
  for (std::uint32_t rtt_ms = 0; input >> index >> rtt_ms;) {
    rtts_.modify([&](auto& rtts) { rtts[index] = std::min<Duration>(rtt_ms * 1ms, rtt_max); });
  }
}

void StoredRoundTrips::update_rtt(std::uint32_t replica_index, Duration rtt) {
  if (std::chrono::abs(rtt - get_rtt(replica_index)) < change_min) {
    return;
  }
  rtts_.modify([&](auto& rtts) { rtts[replica_index] = rtt; });
  std::ofstream output(path_);
  for (const auto& [index, stored_rtt] : rtts_.load()) {
    output << index << ' ' << stored_rtt / 1ms << '\n';
  }
}

}  // namespace cedarline::directory
