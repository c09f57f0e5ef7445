#pragma once

#include <cstdint>
#include <cstdlib>
#include <ranges>
#include <string>

namespace cedarline::directory::simulation {

/// CEDARLINE_RECOVERY_FIRST_SEED and CEDARLINE_RECOVERY_SEED_COUNT select other or more runs.
inline auto list_seeds(std::uint64_t default_count) {
  const auto read_setting = [](const char* name, std::uint64_t default_value) {
    const char* const text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : default_value;
  };
  const std::uint64_t first_seed = read_setting("CEDARLINE_RECOVERY_FIRST_SEED", 0);
  const std::uint64_t seed_count = read_setting("CEDARLINE_RECOVERY_SEED_COUNT", default_count);
  return std::views::iota(first_seed, first_seed + seed_count);
}

}  // namespace cedarline::directory::simulation
