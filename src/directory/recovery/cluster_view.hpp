#pragma once

#include <array>
#include <bitset>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "directory/recovery/quorum.hpp"

namespace cedarline::directory::recovery {

/// Above the revision of an empty store, so that the first generation starts from the import.
inline constexpr std::uint64_t imported_revision = 1;

/// That of `init` and `import`.
inline constexpr std::uint32_t initial_history_number = 1;

/// By replica index.
using ReplicaSet = std::bitset<8>;

/// Replicas 0 to `replica_count` - 1.
inline ReplicaSet make_replica_range(std::uint32_t replica_count) {
  return {(1U << replica_count) - 1};
}

std::vector<std::uint32_t> list_indexes(ReplicaSet replicas);
std::optional<std::uint32_t> find_first_index(ReplicaSet replicas);
inline bool is_subset(ReplicaSet set, ReplicaSet superset) { return (set & ~superset).none(); }

/// The latest status of every replica, as one of them sees it.
struct ClusterView {
  std::uint32_t own_index = 0;
  /// Absent for a replica that does not answer. The own status is always present.
  std::vector<std::optional<ReplicaStatus>> statuses;
  /// The round trip to the most distant replica, without queueing delay.
  Duration rtt_max{};
  /// The same for each replica.
  std::array<Duration, ReplicaSet().size()> rtts{};
  /// From the last few status requests alone, so they may include queueing delay.
  std::array<Duration, ReplicaSet().size()> recent_rtts{};
  std::uint64_t network_id = 0;
  /// Whether anybody asks for the own status. Nobody asks a machine that has been replaced.
  bool is_polled = true;
  /// What the replicas that peer_addresses lacks have last sent with their status requests.
  std::map<std::uint32_t, ReplicaStatus> unlisted_statuses;
  /// For each status that is known only through another replica, the index of that replica.
  std::map<std::uint32_t, std::uint32_t> relay_indexes;
  /// They answer with another state_machine_version, so their statuses are absent.
  ReplicaSet incompatible_replicas;

  const ReplicaStatus& get_own_status() const { return *statuses[own_index]; }
  std::uint32_t get_replica_count() const { return static_cast<std::uint32_t>(statuses.size()); }
  /// Of peer_addresses, for decisions that cannot trust any disk's configuration.
  Quorum get_address_quorum() const { return Quorum::from_replica_count(statuses.size()); }
  /// Of that or the own stored count, whichever is larger. They differ during a change of the
  /// count.
  Quorum get_service_quorum() const;
  /// The number of peer addresses, without those of an addition that has admitted no replica.
  std::uint32_t get_used_address_count() const;
  /// Returns null for a replica that does not answer or has no address.
  const ReplicaStatus* find_status(std::uint32_t index) const;
  ReplicaSet get_relayed_replicas() const;

  /// Returns the replicas that answer with a ReplicaStatus for which `predicate` holds.
  template <typename Predicate>
  ReplicaSet select_replicas(const Predicate& predicate) const {
    ReplicaSet selected;
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      selected[index] = statuses[index] && predicate(*statuses[index]);
    }
    return selected;
  }
  /// The same for a MemberStatus.
  template <typename Predicate>
  ReplicaSet select_members(const Predicate& predicate) const {
    return select_replicas([&](auto& status) { return std::invoke(predicate, status.member()); });
  }
  ReplicaSet get_reachable_replicas() const {
    return select_replicas([](const ReplicaStatus&) { return true; });
  }
};

/// Returns the voters that have a leader in the newest such generation, the leader first. A
/// generation that some replica supersedes does not count.
std::vector<std::uint32_t> list_active_voters(const ClusterView& view);

/// Returns the voters of the own generation, with a leader or without.
ReplicaSet find_generation_voters(const ClusterView& view);

/// Whether each of `replicas` answers, and no voter among them reports a broken link to another.
bool are_connected(const ClusterView& view, ReplicaSet replicas);

/// Whether the entries that led to `position` are a prefix of `generation`'s log.
bool is_prefix_of(const StorePosition& position, const Generation& generation);

/// Whether `member`'s log continues `store`, without a gap.
bool can_follow_log(const StoreStatus& store, const MemberStatus& member);

/// Whether `member`'s log continues the store of any replica that answers.
bool has_store_for_log(const ClusterView& view, const MemberStatus& member);

/// Whether replica `index` belongs to the directory of `voter`, or is being added to it.
bool is_member(std::uint32_t index, const ReplicaStatus& voter);

bool is_excluded(const Override& operator_override, std::uint32_t replica_index);
ReplicaSet find_included_replicas(const ClusterView& view, const Override& operator_override);

}  // namespace cedarline::directory::recovery
