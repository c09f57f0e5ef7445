#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/address.hpp"
#include "base/ids.hpp"
#include "base/random.hpp"

namespace cedarline::supernode {

/// The reachable peers that lately asked this supernode for its gossip, and do not serve. Clients
/// cache some, because a failure of the pool spares them. An account has one entry.
class CandidateTable {
 public:
  static constexpr std::size_t entries_max = 16;
  static constexpr Duration entry_lifetime = 1min;

  /// A peer that would not promote itself now displaces no other.
  void add_candidate(TimePoint now, UserId account, const Address& address, bool is_qualified) {
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.account == account || entry.address == address ||
             now - entry.time > entry_lifetime;
    });
    if (entries_.size() == entries_max && is_qualified) {
      entries_.erase(std::ranges::min_element(entries_, {}, &Entry::is_qualified));
    }
    if (entries_.size() < entries_max) {
      entries_.push_back({account, address, now, is_qualified});
    }
  }

  /// Returns up to `count` at random, the qualified ones first.
  std::vector<Address> sample_addresses(Random& random, std::size_t count) const {
    std::vector<Entry> sample = entries_;
    std::ranges::shuffle(sample, random);
    std::ranges::stable_partition(sample, &Entry::is_qualified);
    std::vector<Address> addresses(std::min(count, sample.size()));
    std::transform(sample.begin(), sample.begin() + std::ssize(addresses), addresses.begin(),
                   std::mem_fn(&Entry::address));
    return addresses;
  }

 private:
  struct Entry {
    UserId account{};
    Address address;
    TimePoint time;
    bool is_qualified = false;
  };

  std::vector<Entry> entries_;  ///< Oldest first.
};

}  // namespace cedarline::supernode
