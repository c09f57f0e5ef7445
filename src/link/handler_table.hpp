#pragma once

#include <bit>

#include <absl/container/inlined_vector.h>

#include "base/check.hpp"
#include "link/port.hpp"

namespace cedarline::link {

/// Maps channels to handlers, and takes no memory for an unbound channel.
class HandlerTable {
 public:
  Handler* find_handler(Channel channel) const {
    return (channel_mask_ & get_bit(channel)) != 0 ? handlers_[get_index(channel)] : nullptr;
  }

  void add_handler(Channel channel, Handler& handler) {
    CEDARLINE_CHECK(to_underlying(channel) < channel_count && find_handler(channel) == nullptr);
    handlers_.insert(handlers_.begin() + get_index(channel), &handler);
    channel_mask_ |= get_bit(channel);
  }

  /// Requires that `channel` has a handler.
  void erase_handler(Channel channel) {
    handlers_.erase(handlers_.begin() + get_index(channel));
    channel_mask_ &= ~get_bit(channel);
  }

 private:
  static constexpr std::size_t client_channel_count = 5;
  static_assert(channel_count <= 32);

  static std::uint32_t get_bit(Channel channel) { return 1U << to_underlying(channel); }
  int get_index(Channel channel) const {
    return std::popcount(channel_mask_ & (get_bit(channel) - 1));
  }

  /// In order of channel: one for each bit of `channel_mask_`.
  absl::InlinedVector<Handler*, client_channel_count> handlers_;
  std::uint32_t channel_mask_ = 0;
};

}  // namespace cedarline::link
