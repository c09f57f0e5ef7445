#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/address.hpp"
#include "base/ids.hpp"
#include "base/random.hpp"
#include "supernode/pool/pool_view.hpp"

namespace cedarline::supernode {

/// In ascending order of use to a client that has lost the pool.
enum class Candidacy : std::uint8_t {
  unqualified,
  qualified,     ///< It would promote itself now if there were a deficit.
  cold_standby,  ///< It also accepts registrations.
};

/// The reachable peers that lately asked this supernode for its gossip, and do not serve. Clients
/// cache some, because a failure of the pool spares them. An account has one entry.
class CandidateTable {
 public:
  static constexpr std::size_t entries_max = 16;
  static constexpr Duration entry_lifetime = 1min;

  struct Entry {
    UserId account{};
    Address address;
    TimePoint time;
    Candidacy candidacy{};
  };

  /// A peer displaces none with a higher `candidacy`.
  void add_candidate(TimePoint now, UserId account, const Address& address, Candidacy candidacy) {
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.account == account || entry.address == address ||
             now - entry.time > entry_lifetime;
    });
    if (const auto worst = std::ranges::min_element(entries_, {}, &Entry::candidacy);
        entries_.size() == entries_max && worst->candidacy <= candidacy) {
      entries_.erase(worst);
    }
    if (entries_.size() < entries_max) {
      entries_.push_back({account, address, now, candidacy});
    }
  }

  /// Returns up to `count` at random, by descending candidacy, except those that `view` has as
  /// supernodes.
  std::vector<Entry> sample_entries(Random& random, std::size_t count, const PoolView& view) const {
    std::vector<Entry> sample = entries_;
    std::erase_if(sample, [&](const Entry& entry) { return view.contains_address(entry.address); });
    std::ranges::shuffle(sample, random);
    std::ranges::stable_sort(sample, std::greater{}, &Entry::candidacy);
    sample.resize(std::min(count, sample.size()));
    return sample;
  }

 private:
  std::vector<Entry> entries_;  ///< Oldest first.
};

}  // namespace cedarline::supernode
