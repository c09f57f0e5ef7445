#pragma once

#include <optional>
#include <vector>

#include "base/address.hpp"
#include "base/random.hpp"

namespace cedarline::supernode {

struct PoolLoad {
  /// Primary clients over the target: 1 is on target.
  double slot_load = 0;
  /// The reserved share of the relay's uplink budget.
  double uplink_utilization = 0;
  bool has_primary_slot = false;
  /// The weights of uplink_utilization and slot_load in the pool's mean.
  std::uint32_t uplink_kbps = 1;
  double target_count = 1;
  /// The slot_load above which the pool is short, and does not only lack its reserve.
  double shortage_slot_load = 1;
};

/// The supernodes of which this peer has the most recent news, as in Newscast: a sample of the pool
/// of bounded size, from which dead members age out.
class PoolView {
 public:
  static constexpr std::size_t entries_max = 48;
  static constexpr Duration entry_lifetime = 15s;

  struct Entry {
    Address address;
    TimePoint update_time;
    /// Absent if the supernode was found dead. The entry then suppresses older news of it.
    std::optional<PoolLoad> load;
    /// The peer that passed this entry on. Empty if the supernode itself stated the load.
    Address introducer;
  };

  /// Ignores `entry` unless it is newer than what is known of its address.
  void merge_entry(const Entry& entry);
  void erase_expired_entries(TimePoint now);
  template <typename Predicate>
  void erase_entries(Predicate predicate) {
    std::erase_if(entries_, predicate);
  }
  bool contains_address(const Address& address) const;

  /// The newest first.
  const std::vector<Entry>& get_entries() const { return entries_; }
  std::size_t count_live_entries() const;

  /// Returns the weighted mean over the live entries and `own_load`, or zeros if there is none.
  PoolLoad compute_mean_load(const std::optional<PoolLoad>& own_load) const;

  /// Returns up to `count` live entries at random.
  std::vector<Entry> sample_entries(Random& random, std::size_t count) const;
  std::vector<Address> sample_addresses(Random& random, std::size_t count) const;

  /// Returns the less loaded half of a sample of 2 * `count`, the least loaded first. Always naming
  /// the least loaded of all would send every client to the same supernode.
  std::vector<Entry> select_referrals(Random& random, std::size_t count) const;
  /// Returns a live entry at random, weighted by its free uplink.
  std::optional<Address> select_relay(Random& random) const;

 private:
  std::vector<Entry> entries_;
};

}  // namespace cedarline::supernode
