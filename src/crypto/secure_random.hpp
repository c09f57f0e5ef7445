#pragma once

#include <array>

#include "base/random.hpp"

namespace cedarline::crypto {

/// The kernel's random source, read in blocks. Use one per thread, and none across a fork.
class SecureRandom final : public Random {
 public:
  SecureRandom() = default;
  SecureRandom(const SecureRandom&) = delete;
  SecureRandom& operator=(const SecureRandom&) = delete;

  std::uint64_t operator()() override;

 private:
  std::array<std::uint64_t, 32> words_{};
  std::size_t unused_count_ = 0;
};

}  // namespace cedarline::crypto
