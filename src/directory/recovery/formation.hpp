// The rules for forming a new generation when no quorum is running. See docs/recovery.md.
//
// Without an override, each plan keeps these invariants, which check_plan asserts:
// - Every commit quorum has more of its participants than a minority of faulty disks.
// - No participant's log ranks above the source's, and the generation's number is a new one.
// - etcd's quorum of its voters spans a majority of the replica count.
#pragma once

#include <string>

#include <tl/expected.hpp>

#include "directory/recovery/admission.hpp"
#include "directory/recovery/configuration.hpp"
#include "directory/recovery/source_selection.hpp"

namespace cedarline::directory::recovery {

/// A disk that has missed more generations with a leader than this has to be emptied by an
/// operator.
inline constexpr int ancestors_max = 128;

struct FormationPlan {
  /// A hash of the participants' offers. It becomes the generation's id.
  std::uint64_t id = 0;
  std::uint64_t generation_number = 0;
  std::uint32_t history_number = 0;
  std::string signed_history;
  std::optional<UnconfirmedStart> unconfirmed_start;
  std::uint64_t network_id = 0;
  Configuration configuration;
  std::vector<std::uint32_t> participants;
  /// With placeholders, and with replicas that the plan lacks, which never start. Other
  /// participants join as learners.
  std::vector<MemberAddress> voters;
  /// The replica whose log, or store if `source_offer` has no log, the generation continues.
  std::uint32_t source_index = 0;
  Offer source_offer;
  std::vector<StorePosition> stores;
  /// The prefixes that precede the source's store, if it has no log.
  std::vector<StorePosition> store_ancestors;
  /// The generation starts from a store that no majority has, and no log could rebuild it. The plan
  /// is not accepted until enough participants have downloaded that store.
  bool lacks_store_copies = false;

  /// Whether the generation starts a history, so that its seed needs a loss marker.
  bool needs_loss_marker() const;
  /// Whether the source's data belongs to another network than the own key file.
  bool has_foreign_source() const;
};

/// Why the replicas have no plan.
struct Obstacle {
  /// Empty if waiting cannot help.
  ReplicaSet awaited_replicas;
  std::string description;
};

bool have_same_override(const Offer& left, const Offer& right);

/// Returns the replicas that a formation without an override needs besides `available`.
ReplicaSet find_missing_replicas(const ClusterView& view, ReplicaSet available);

/// Replicas that see the same offers compute the same plan.
tl::expected<FormationPlan, Obstacle> plan_formation(const ClusterView& view);

/// A plan is carried out only once this holds: it proves that all its offers stood at one instant.
bool is_plan_unanimous(const FormationPlan& plan, const ClusterView& view);

/// Describes the planned generation, given the last etcd revision of the source's log. Returns
/// nothing if a store has applied entries that this log has lost.
std::optional<Generation> derive_generation(const FormationPlan& plan, std::uint64_t etcd_revision);

/// Whether a generation has had a leader, as far as its `log` shows.
bool has_had_leader(const Generation& generation, const LogPosition& log);

/// Returns the position to offer for a write-ahead log that ends at (`term`, `index`).
std::optional<LogPosition> rank_log(const Generation& generation, std::uint64_t term,
                                    std::uint64_t index);

}  // namespace cedarline::directory::recovery
