// The rules for forming a new generation when no quorum is running. See docs/recovery.md.
#pragma once

#include <string>

#include <tl/expected.hpp>

#include "directory/recovery/configuration.hpp"

namespace cedarline::directory::recovery {

/// Added to the generation number by an override or a restore, so that the new generation outranks
/// any that the disks which were left out may hold.
inline constexpr std::uint64_t forced_generation_step = 1000;
/// A store that has missed more generations than this is replaced by a checkpoint.
inline constexpr int ancestors_max = 16;

struct FormationPlan {
  /// A hash of the participants' offers. It becomes the generation's id.
  std::uint64_t id = 0;
  std::uint64_t generation_number = 0;
  Configuration configuration;
  std::vector<std::uint32_t> participants;
  /// May include the index of placeholder_address. Other participants join as learners.
  std::vector<std::uint32_t> voters;
  /// The replica whose log, or store if no replica has a log, the generation continues.
  std::uint32_t source_index = 0;
  Offer source_offer;
  std::vector<StorePosition> stores;
};

/// Returns the replicas that a formation without an override needs besides `available`.
ReplicaSet find_missing_replicas(const ClusterView& view, ReplicaSet available);
std::string describe_missing_replicas(ReplicaSet missing);

/// Returns the plan that follows from the replicas' offers, or what is missing. Replicas that see
/// the same offers compute the same plan.
tl::expected<FormationPlan, std::string> plan_formation(const ClusterView& view);

/// A plan is carried out only once this holds: it proves that all its offers stood at one instant.
bool is_plan_unanimous(const FormationPlan& plan, const ClusterView& view);

/// Describes the planned generation, given the last etcd revision of the source's log. Returns
/// nothing if a store has applied entries that this log has lost.
std::optional<Generation> derive_generation(const FormationPlan& plan, std::uint64_t etcd_revision);

/// Returns the position to offer for a write-ahead log that ends at (`term`, `index`).
std::optional<LogPosition> rank_log(const Generation& generation, std::uint64_t term,
                                    std::uint64_t index);

}  // namespace cedarline::directory::recovery
