#include "crypto/secure_random.hpp"

#include <unistd.h>

#include "base/check.hpp"

namespace cedarline::crypto {

std::uint64_t SecureRandom::operator()() {
  if (unused_count_ == 0) {
    CEDARLINE_CHECK(getentropy(words_.data(), words_.size() * sizeof(result_type)) == 0);
    unused_count_ = words_.size();
  }
  return words_[--unused_count_];
}

}  // namespace cedarline::crypto
