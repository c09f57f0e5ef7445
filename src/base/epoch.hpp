// An Epoch is a login epoch, which the directory raises, followed by a process counter, which the
// device raises at each start. It has 53 bits, so that a JSON reader keeps it exact.
#pragma once

#include "base/ids.hpp"

namespace cedarline {

inline constexpr int process_counter_bit_count = 21;
/// No process has this counter: a device that reaches it needs the password.
inline constexpr std::uint32_t process_counter_max = (1U << process_counter_bit_count) - 1;

constexpr Epoch make_epoch(std::uint32_t login_epoch, std::uint64_t process_counter = 0) {
  return Epoch{(std::uint64_t{login_epoch} << process_counter_bit_count) |
               (process_counter & process_counter_max)};
}

constexpr std::uint32_t get_login_epoch(Epoch epoch) {
  return static_cast<std::uint32_t>(to_underlying(epoch) >> process_counter_bit_count);
}

constexpr std::uint32_t get_process_counter(Epoch epoch) {
  return to_underlying(epoch) & process_counter_max;
}

}  // namespace cedarline
