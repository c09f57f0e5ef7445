#pragma once

#include <atomic>
#include <cstdint>

namespace cedarline::directory {

/// Since the start of the process.
struct IntegrityCounters {
  std::atomic<std::uint64_t> log_damage_count = 0;
  std::atomic<std::uint64_t> store_damage_count = 0;
  // Scrubs that found no damage.
  std::atomic<std::uint64_t> log_scrub_count = 0;
  std::atomic<std::uint64_t> store_scrub_count = 0;
  std::atomic<std::uint64_t> digest_confirmation_count = 0;
  std::atomic<std::uint64_t> digest_mismatch_count = 0;
};

}  // namespace cedarline::directory
