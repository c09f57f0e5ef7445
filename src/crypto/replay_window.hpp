#pragma once

#include <cstdint>

namespace cedarline::crypto {

/// Accepts each packet number above 0 at most once, with reordering of up to 64 packets.
class ReplayWindow {
 public:
  /// Call only after the packet has been authenticated.
  bool try_accept(std::uint64_t packet_number) {
    if (packet_number > highest_) {
      const std::uint64_t shift = packet_number - highest_;
      seen_mask_ = (shift < width ? seen_mask_ << shift : 0) | 1;
      highest_ = packet_number;
      return true;
    }
    const std::uint64_t age = highest_ - packet_number;
    if (age >= width || ((seen_mask_ >> age) & 1) != 0) {
      return false;
    }
    seen_mask_ |= std::uint64_t{1} << age;
    return true;
  }

 private:
  static constexpr std::uint64_t width = 64;

  std::uint64_t highest_ = 0;
  std::uint64_t seen_mask_ = 1;
};

}  // namespace cedarline::crypto
