// Which data a replica may give up, and for what. See docs/recovery.md.
//
// A history is the sequence of generations between two runs of `recover` or `restore`. Generation
// numbers order only the generations of one history, and only while no machine has forked it.
// Every function here that compares data does so through judge_entries.
#pragma once

#include <string>

#include "directory/recovery/cluster_view.hpp"
#include "overlay/config.hpp"

namespace cedarline::directory::recovery {

/// Added to the generation number by an override or a restore.
inline constexpr std::uint64_t forced_generation_step = 1000;

inline overlay::History get_log_history(const Generation& generation) {
  return {generation.history_number(), generation.configuration().resize_count(),
          generation.configuration().replica_count()};
}

/// Files of earlier versions have the id 0, and belong to any network.
inline bool is_foreign(std::uint64_t stored_network_id, std::uint64_t network_id) {
  return stored_network_id != 0 && network_id != 0 && stored_network_id != network_id;
}

inline std::uint64_t get_key_network_id(const ReplicaStatus& status) {
  return status.store().keys().network_id();
}

StorePosition make_position(const Generation& generation, std::uint64_t revision);

/// Returns the position of a store that `restore` made from a backup at `position`. Its generation
/// id is new, so that the abandoned history cannot continue that store.
StorePosition make_restored_position(StorePosition position);

/// What becomes of a disk's entries if a generation replaces them.
enum class DataVerdict : std::uint8_t {
  contained,
  /// By a later `recover` or `restore`.
  abandoned,
  // With the others, the disk's data has to be kept.
  missing,
  /// They precede the ancestors that the generation still lists.
  unverifiable,
  foreign_data,
  /// The generation belongs to another network than the disk's key file.
  foreign_generation,
  /// A majority has the key file of another network.
  foreign_key_file,
};

/// The only decision on whose data wins.
DataVerdict judge_entries(const StorePosition& position, const Generation& replacement);

struct Objection {
  DataVerdict verdict = DataVerdict::missing;
  /// Of the disk's entries, and of their replacement.
  std::uint64_t revision = 0;
  std::uint64_t generation_number = 0;
};

std::string describe_objection(const Objection& objection);

/// Precedes each deletion or replacement of a log or a store. It judges each entry that `disk` has
/// applied, and whether `replacement` belongs to `key_network_id`.
std::optional<Objection> find_replacement_objection(const ReplicaStatus& disk,
                                                    const Generation& replacement,
                                                    std::uint64_t key_network_id);

/// A history with an UnconfirmedStart is contested by a replica of a larger directory that has
/// entries beyond that start. It then does not serve, and replaces nothing. Describes the conflict
/// if a replica offers a disk of such a history.
std::optional<std::string> find_contested_history(const ClusterView& view);

/// Returns a replica which proves that `generation` must not serve: it has run a later history,
/// contests this one, or has entries of a larger directory from which a rolled-back machine forked
/// `generation`.
std::optional<std::uint32_t> find_superseding_replica(const ClusterView& view,
                                                      const Generation& generation);

/// If the disk of replica `source_index` has no network id, and no majority shares a generation
/// with it, returns a replica whose entries share none. One of the two may be foreign, so their
/// numbers decide nothing.
std::optional<std::uint32_t> find_unrelated_replica(const ClusterView& view,
                                                    std::uint32_t source_index);
std::string describe_conflict(std::uint32_t index, std::uint32_t source_index);

/// Returns a replica of the directory that peer_addresses lacks, as after a machine's rollback.
std::optional<std::uint32_t> find_unlisted_member(const ClusterView& view);
std::string describe_unlisted_member(std::uint32_t index);

/// Whether the own disk is a directory of one replica, while most peer addresses have another
/// network's keys. It serves no client with those addresses, so it loses nothing by giving way.
bool is_single_among_foreign_replicas(const ClusterView& view, const Generation& own_generation);

/// Returns why the own disk, whose log belongs to `own_generation`, can neither join the directory
/// nor be replaced. Such a replica offers an empty disk, and never votes.
std::optional<Objection> find_withholding_reason(const ClusterView& view,
                                                 const Generation& own_generation);

/// Whether `reason` still applies. It outlasts the generation that gave it, unless the newest one
/// may replace the data. If it is the key file, it ends once another replica has the same network
/// id.
bool is_withholding_retained(const ClusterView& view, const Objection& reason);

/// Returns the advice for a replica that withholds its disk for `reason`.
std::string describe_withholding(const ClusterView& view, const Objection& reason);

}  // namespace cedarline::directory::recovery
