#pragma once

#include <bit>

#include "base/bytes.hpp"

namespace cedarline::presence {

/// A value with an alignment of 1, for table entries without padding.
template <typename Value>
class Unaligned {
 public:
  Unaligned(Value value = {}) : bytes_(std::bit_cast<Storage>(value)) {}
  operator Value() const { return std::bit_cast<Value>(bytes_); }

 private:
  using Storage = ByteArray<sizeof(std::array<Value, 1>)>;

  Storage bytes_;
};

}  // namespace cedarline::presence
