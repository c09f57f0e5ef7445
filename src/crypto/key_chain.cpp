#include "crypto/key_chain.hpp"

#include <array>
#include <bit>

namespace cedarline::crypto {

// SipHash is a pseudorandom function, so two of its outputs are a key that does not reveal `key`.
ShortKey advance_key(ShortKey key, std::uint32_t step_count) {
  for (; step_count > 0; --step_count) {
    key = std::bit_cast<ShortKey>(std::array{compute_short_tag(key, as_byte_view("chain 0")),
                                             compute_short_tag(key, as_byte_view("chain 1"))});
  }
  return key;
}

}  // namespace cedarline::crypto
