#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/address.hpp"

namespace cedarline::supernode {

/// Learns this peer's public address from other peers, while the directory does not state it.
class AddressObserver {
 public:
  /// Returns `address` once it is what the latest responders, from three /24 networks, all saw.
  std::optional<Address> add_observation(const Address& responder, const Address& address) {
    if (std::exchange(address_, address) != address) {
      networks_.clear();
    }
    if (networks_.size() < network_count_min &&
        std::ranges::count(networks_, responder.ip >> 8) == 0) {
      networks_.push_back(responder.ip >> 8);
    }
    return networks_.size() == network_count_min ? std::optional(address) : std::nullopt;
  }

 private:
  static constexpr std::size_t network_count_min = 3;

  Address address_;
  std::vector<std::uint32_t> networks_;
};

}  // namespace cedarline::supernode
