// A one-way chain of keys: the holder of one derives each later key, and no earlier one.
#pragma once

#include "crypto/suite.hpp"

namespace cedarline::crypto {

/// The most steps from the first key of a chain. It bounds the work to derive or to find a key.
inline constexpr std::uint32_t key_chain_steps_max = 31;

ShortKey advance_key(ShortKey key, std::uint32_t step_count = 1);

}  // namespace cedarline::crypto
