#pragma once

#include <algorithm>
#include <utility>

#include "overlay/services.hpp"

namespace cedarline::peer {

/// Tells a call that its relays have probably failed with the client's supernodes. A call without
/// audio sends too little to notice that itself before its answer.
class PoolLossDetector {
 public:
  explicit PoolLossDetector(const overlay::AttachmentService& attachments)
      : attachments_(attachments) {}

  /// Returns whether, since the previous call, the cold standby has been activated or lost, or
  /// every attachment has been replaced.
  bool poll_loss() {
    const overlay::AddressList& current = attachments_.get_attachments();
    const bool is_replaced =
        previous_.size() > 1 && std::ranges::find_first_of(previous_, current) == previous_.end();
    previous_ = current;
    const bool had_standby =
        std::exchange(has_cold_standby_, attachments_.get_cold_standby().has_value());
    return is_replaced || (had_standby && !has_cold_standby_);
  }

 private:
  const overlay::AttachmentService& attachments_;
  overlay::AddressList previous_;
  bool has_cold_standby_ = false;
};

}  // namespace cedarline::peer
