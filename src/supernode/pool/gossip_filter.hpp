#pragma once

#include <optional>
#include <span>
#include <utility>

#include <absl/container/btree_map.h>

#include "base/address.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace cedarline::supernode {

/// Bounds what one account can put into a view of the pool. Any account can gossip, and the newest
/// entries displace the others.
///
/// A supernode of a small pool hears of every member at first hand, so it takes no address on
/// another's word. In a large pool, each account's entries are taken at long intervals.
class GossipFilter {
 public:
  enum class Verdict : std::uint8_t { nothing, own_entry, all_entries };

  /// Returns what to take from the request of a sender that claims to serve at `address`.
  Verdict admit_request(TimePoint now, UserId account, const Address& address);
  /// Returns whether to take what a third party says of `address`.
  bool admit_address(const Address& address);
  /// `address` has itself stated a load.
  void confirm_address(TimePoint now, const Address& address);
  /// Returns an address that was not admitted, for an exchange that may confirm it.
  std::optional<Address> take_unconfirmed_address() { return std::exchange(unconfirmed_, {}); }

  /// Call while this peer serves. Other peers meet too few supernodes to confirm them.
  void set_directory_sample(TimePoint now, std::uint32_t supernode_count,
                            std::span<const Address> supernodes);
  void clear_directory_sample() { is_pool_small_ = false; }
  void erase_expired_entries(TimePoint now);

 private:
  struct Sender {
    Address address;
    TimePoint address_time;
    TimePoint merge_time;
  };

  absl::btree_map<UserId, Sender> senders_;
  absl::btree_map<Address, TimePoint> confirmation_times_;
  std::optional<Address> unconfirmed_;
  bool is_pool_small_ = false;
};

}  // namespace cedarline::supernode
