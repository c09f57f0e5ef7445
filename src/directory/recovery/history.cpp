#include "directory/recovery/history.hpp"

#include <algorithm>

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "base/random.hpp"
#include "directory/recovery/configuration.hpp"

namespace cedarline::directory::recovery {
namespace {

/// The shortest list of ancestors from which any version has dropped one.
constexpr int truncated_ancestor_count_min = 16;

using Positions = absl::InlinedVector<const StorePosition*, 2>;

/// Of the store and of the stopped log.
Positions list_applied_positions(const ReplicaStatus& status) {
  Positions positions;
  if (const StoreStatus& store = status.store(); store.has_position()) {
    positions.push_back(&store.position());
  } else if (store.has_closed_position()) {
    positions.push_back(&store.closed_position());
  }
  if (status.member().has_committed_position()) {
    positions.push_back(&status.member().committed_position());
  }
  return positions;
}

bool is_withheld(const ReplicaStatus& status) { return status.member().offer().is_withheld(); }

std::uint64_t derive_restored_id(std::uint64_t generation_id, std::uint64_t revision) {
  return hash_integers(generation_id, revision);
}

bool is_in_generation(const StorePosition& position, std::uint64_t generation_id) {
  return position.generation_id() == generation_id ||
         position.generation_id() == derive_restored_id(generation_id, position.revision());
}

/// Also among the replicas that peer_addresses lacks.
template <typename Predicate>
std::optional<std::uint32_t> find_replica(const ClusterView& view, const Predicate& predicate) {
  ReplicaSet found = view.select_replicas(predicate);
  for (const auto& [index, status] : view.unlisted_statuses) {
    found[index] = predicate(status);
  }
  return find_first_index(found);
}

/// Whether some replica has a later configuration than `generation`, without replica `index`.
bool is_removal_known(const ClusterView& view, std::uint32_t index, const Generation& generation,
                      std::uint32_t history_number_end) {
  return find_replica(view,
                      [&](const ReplicaStatus& status) {
                        const Generation& other = status.member().generation();
                        return other.has_configuration() &&
                               !is_foreign(other.network_id(), view.network_id) &&
                               other.configuration().replica_count() <= index &&
                               other.history_number() < history_number_end &&
                               is_older(generation.configuration(), other.configuration());
                      })
      .has_value();
}

/// `history` is a Generation or a StorePosition.
template <typename History>
std::optional<std::uint32_t> find_contestant(const ClusterView& view, const History& history) {
  if (!history.has_unconfirmed_start()) {
    return std::nullopt;
  }
  const std::uint32_t history_number = history.history_number();
  const std::pair start(history.unconfirmed_start().previous_history_number(),
                        history.unconfirmed_start().revision());
  const auto is_beyond_start = [&](const StorePosition* position) {
    return !is_foreign(position->network_id(), view.network_id) &&
           position->history_number() < history_number &&
           std::pair(position->history_number(), position->revision()) > start;
  };
  std::optional<std::uint32_t> contestant;
  for (std::uint32_t index = 0; index < ReplicaSet().size(); ++index) {
    const auto unlisted = view.unlisted_statuses.find(index);
    const ReplicaStatus* const status =
        unlisted != view.unlisted_statuses.end() ? &unlisted->second : view.find_status(index);
    if (status == nullptr || !status->member().generation().has_configuration() ||
        is_foreign(status->member().generation().network_id(), view.network_id)) {
      continue;
    }
    const Generation& generation = status->member().generation();
    const Configuration& configuration = generation.configuration();
    if (generation.history_number() > history_number && !generation.has_unconfirmed_start()) {
      return std::nullopt;
    }
    if (generation.history_number() == history_number) {
      // Release 0.2 let it grow once three replicas had its store, a majority of any count.
      if (index > 0 || configuration.participants() != make_replica_range(1)) {
        return std::nullopt;
      }
    } else if (!contestant && index > 0 && index < configuration.replica_count() &&
               std::ranges::any_of(list_applied_positions(*status), is_beyond_start) &&
               !is_removal_known(view, index, generation, history_number)) {
      contestant = index;
    }
  }
  return contestant;
}

/// A file without a network id may be foreign, so it proves nothing about a running directory.
bool has_run_later_history(const ClusterView& view, const ReplicaStatus& status,
                           std::uint32_t history_number) {
  const auto is_later = [&](const auto& history) {
    return history.network_id() == view.network_id && history.history_number() > history_number &&
           !find_contestant(view, history);
  };
  return (status.member().has_leader() && is_later(status.member().generation())) ||
         std::ranges::any_of(list_applied_positions(status), [&](const StorePosition* position) {
           return position->generation_number() != 0 && is_later(*position);
         });
}

/// A store that was downloaded ahead of its disk's generation says nothing about that generation.
bool has_entries_missing_from(const ReplicaStatus& status, const Generation& own_generation,
                              const Generation& generation) {
  return std::ranges::any_of(list_applied_positions(status), [&](const StorePosition* position) {
    const DataVerdict verdict = judge_entries(*position, generation);
    return position->history_number() == generation.history_number() &&
           judge_entries(*position, own_generation) == DataVerdict::contained &&
           (verdict == DataVerdict::missing || verdict == DataVerdict::foreign_data);
  });
}

// A minority can form a generation only with the smaller count of an earlier time.
bool has_entries_of_larger_directory(const ReplicaStatus& status, std::uint64_t network_id,
                                     const Generation& generation) {
  const Generation& other = status.member().generation();
  return other.network_id() == network_id && generation.has_configuration() &&
         other.configuration().replica_count() > generation.configuration().replica_count() &&
         other.history_number() == generation.history_number() &&
         has_entries_missing_from(status, other, generation);
}

/// Whether the disk holds data, all of which an earlier version wrote.
bool lacks_network_id(const ReplicaStatus& disk) {
  const Positions positions = list_applied_positions(disk);
  return disk.member().generation().network_id() == 0 &&
         (!positions.empty() || disk.member().generation().id() != 0) &&
         std::ranges::all_of(positions,
                             [](const auto* position) { return position->network_id() == 0; });
}

std::vector<std::uint64_t> list_generation_ids(const ReplicaStatus& disk) {
  std::vector<std::uint64_t> ids{disk.member().generation().id()};
  for (const StorePosition& ancestor : disk.member().generation().ancestors()) {
    ids.push_back(ancestor.generation_id());
  }
  for (const StorePosition* position : list_applied_positions(disk)) {
    ids.push_back(position->generation_id());
  }
  std::erase(ids, 0);
  return ids;
}

bool have_common_generation(const ReplicaStatus& disk, const ReplicaStatus& other) {
  const std::vector<std::uint64_t> ids = list_generation_ids(disk);
  return std::ranges::find_first_of(ids, list_generation_ids(other)) != ids.end();
}

/// Whether `disk` has entries, and no generation in common with `other`.
bool has_unrelated_entries(const ReplicaStatus& disk, const ReplicaStatus& other) {
  const std::vector<std::uint64_t> other_ids = list_generation_ids(other);
  return !have_common_generation(disk, other) &&
         std::ranges::any_of(list_applied_positions(disk), [&](const StorePosition* position) {
           // An earlier version gave each import a random id.
           return position->revision() > (position->network_id() == 0 ? imported_revision : 0) &&
                  std::ranges::none_of(
                      other_ids, [&](std::uint64_t id) { return is_in_generation(*position, id); });
         });
}

/// Returns a generation of this network, if a majority has one and the own disk may be foreign.
const Generation* find_unrelated_majority(const ClusterView& view) {
  const ReplicaStatus& own = view.get_own_status();
  const ReplicaSet unrelated = view.select_replicas([&](const ReplicaStatus& status) {
    return lacks_network_id(own) && status.member().generation().network_id() == view.network_id &&
           !status.member().generation().is_origin() && has_unrelated_entries(own, status);
  });
  return view.get_address_quorum().is_reached_by(unrelated.count())
             ? &view.statuses[list_indexes(unrelated).back()]->member().generation()
             : nullptr;
}

/// A voter that was paused reports a leader until its election timeout, although its generation may
/// have ended. Only a fork, which has the smaller count, continues a generation that still runs.
bool has_confirmed_quorum(const ClusterView& view, const std::vector<std::uint32_t>& voters,
                          const Generation& own_generation) {
  if (voters.empty()) {
    return false;
  }
  const Generation& generation = view.statuses[voters.front()]->member().generation();
  const bool has_ended = own_generation.configuration().replica_count() >=
                             generation.configuration().replica_count() &&
                         std::ranges::count(own_generation.ancestors(), generation.id(),
                                            &StorePosition::generation_id) > 0;
  return !has_ended &&
         Quorum::from_configuration(generation.configuration()).is_reached_by(voters.size());
}

/// Whether a majority has the key file of one other network, and withholds no disk.
bool has_foreign_key_majority(const ClusterView& view) {
  return std::ranges::any_of(view.statuses, [&](const auto& status) {
    const ReplicaSet holders = view.select_replicas([&](const ReplicaStatus& other) {
      return status && get_key_network_id(other) == get_key_network_id(*status) &&
             is_foreign(get_key_network_id(other), view.network_id) && !is_withheld(other);
    });
    return view.get_address_quorum().is_reached_by(holders.count());
  });
}

/// Whether the unlisted replica `index` may belong to a directory in which the listed replicas are
/// a minority. One that has missed its removal cannot be told from such a one.
bool may_belong_to_majority(const ClusterView& view, std::uint32_t index,
                            const Generation& generation) {
  return index < generation.configuration().replica_count() &&
         !Quorum::from_configuration(generation.configuration())
              .is_reached_by(view.get_replica_count()) &&
         !is_removal_known(view, index, generation, UINT32_MAX);
}

}  // namespace

StorePosition make_position(const Generation& generation, std::uint64_t revision) {
  StorePosition position;
  position.set_generation_id(generation.id());
  position.set_revision(revision);
  position.set_generation_number(generation.number());
  position.set_history_number(generation.history_number());
  position.set_network_id(generation.network_id());
  if (generation.has_unconfirmed_start()) {
    *position.mutable_unconfirmed_start() = generation.unconfirmed_start();
  }
  return position;
}

StorePosition make_restored_position(StorePosition position) {
  position.set_generation_id(derive_restored_id(position.generation_id(), position.revision()));
  position.clear_generation_number();
  return position;
}

DataVerdict judge_entries(const StorePosition& position, const Generation& replacement) {
  if (is_foreign(position.network_id(), replacement.network_id())) {
    return DataVerdict::foreign_data;
  }
  // An earlier version gave each import a random id, also if the accounts were the same.
  const bool is_earlier_import = position.network_id() == 0 &&
                                 position.revision() == imported_revision &&
                                 replacement.revision_base() == imported_revision;
  const auto& ancestors = replacement.ancestors();
  const auto ancestor = std::ranges::find_if(ancestors, [&](const StorePosition& end) {
    return is_in_generation(position, end.generation_id());
  });
  if (position.revision() == 0 || is_earlier_import ||
      is_in_generation(position, replacement.id()) ||
      (ancestor != ancestors.end() && position.revision() <= ancestor->revision())) {
    return DataVerdict::contained;
  }
  if (position.history_number() < replacement.history_number() &&
      (position.network_id() == 0 || position.network_id() == replacement.network_id())) {
    return DataVerdict::abandoned;
  }
  return ancestor == ancestors.end() && ancestors.size() >= truncated_ancestor_count_min &&
                 position.revision() <= ancestors[0].revision()
             ? DataVerdict::unverifiable
             : DataVerdict::missing;
}

std::string describe_objection(const Objection& objection) {
  switch (objection.verdict) {
    case DataVerdict::foreign_data:
      return "data_dir belongs to another network";
    case DataVerdict::foreign_key_file:
      return "the key file belongs to another network";
    case DataVerdict::foreign_generation:
      return fmt::format("generation {} belongs to another network than the key file",
                         objection.generation_number);
    default:
      return fmt::format("data_dir holds entries up to revision {}, which generation {} {}",
                         objection.revision, objection.generation_number,
                         objection.verdict == DataVerdict::unverifiable ? "may lack" : "lacks");
  }
}

std::optional<Objection> find_replacement_objection(const ReplicaStatus& disk,
                                                    const Generation& replacement,
                                                    std::uint64_t key_network_id) {
  if (is_foreign(replacement.network_id(), key_network_id)) {
    return Objection{DataVerdict::foreign_generation, 0, replacement.number()};
  }
  for (const StorePosition* position : list_applied_positions(disk)) {
    if (const DataVerdict verdict = judge_entries(*position, replacement);
        verdict != DataVerdict::contained && verdict != DataVerdict::abandoned) {
      return Objection{verdict, position->revision(), replacement.number()};
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_contested_history(const ClusterView& view) {
  for (const std::uint32_t index : list_indexes(view.get_reachable_replicas())) {
    const Offer& offer = view.statuses[index]->member().offer();
    if (const auto contestant = offer.has_generation() ? find_contestant(view, offer.generation())
                                                       : find_contestant(view, offer.store())) {
      return describe_conflict(*contestant, index);
    }
  }
  return std::nullopt;
}

std::optional<std::uint32_t> find_superseding_replica(const ClusterView& view,
                                                      const Generation& generation) {
  if (const auto index = find_contestant(view, generation)) {
    return index;
  }
  return find_replica(view, [&](const ReplicaStatus& status) {
    return has_run_later_history(view, status, generation.history_number()) ||
           has_entries_of_larger_directory(status, view.network_id, generation);
  });
}

std::optional<std::uint32_t> find_unrelated_replica(const ClusterView& view,
                                                    std::uint32_t source_index) {
  const ReplicaStatus& source = *view.statuses[source_index];
  const Quorum quorum = view.get_address_quorum();
  const ReplicaSet related = view.select_replicas(
      [&](const ReplicaStatus& status) { return have_common_generation(status, source); });
  if (!lacks_network_id(source) || quorum.is_reached_by(related.count())) {
    return std::nullopt;
  }
  // Only a minority can have missed the generations that the source no longer lists.
  return find_replica(view, [&](const ReplicaStatus& status) {
    return &status != &source && has_unrelated_entries(status, source) &&
           (!is_withheld(status) ||
            quorum.is_reached_by(view.select_replicas(is_withheld).count()));
  });
}

std::string describe_conflict(std::uint32_t index, std::uint32_t source_index) {
  if (index == source_index) {
    return fmt::format("the store of replica {} has entries that its log lacks; move it away",
                       index);
  }
  return fmt::format("replica {} has entries that replica {} lacks; empty the wrong data_dir",
                     index, source_index);
}

std::optional<std::uint32_t> find_unlisted_member(const ClusterView& view) {
  if (view.unlisted_statuses.empty()) {
    return std::nullopt;
  }
  const Generation* const known = find_newest_generation(view);
  const Generation& newest = known != nullptr ? *known : Generation::default_instance();
  if (const auto index = find_contestant(view, newest);
      index && *index >= view.get_replica_count()) {
    return index;
  }
  for (const auto& [index, status] : view.unlisted_statuses) {
    const Generation& generation = status.member().generation();
    const bool is_current = generation.history_number() == newest.history_number()
                                ? !is_older(generation.configuration(), newest.configuration())
                                : generation.history_number() > newest.history_number();
    // The history of a restored origin counts only once a majority of the directory was restored.
    if (((is_current || (newest.is_origin() && may_belong_to_majority(view, index, generation))) &&
         generation.configuration().replica_count() > view.get_replica_count()) ||
        has_entries_of_larger_directory(status, view.network_id, newest)) {
      return index;
    }
  }
  return std::nullopt;
}

std::string describe_unlisted_member(std::uint32_t index) {
  return fmt::format(
      "replica.toml is outdated: peer_addresses lacks replica {}; copy the list from that replica"
      ", or if that was removed, stop it and restart this one",
      index);
}

bool is_single_among_foreign_replicas(const ClusterView& view, const Generation& own_generation) {
  return own_generation.configuration().replica_count() == 1 && has_foreign_key_majority(view);
}

std::optional<Objection> find_withholding_reason(const ClusterView& view,
                                                 const Generation& own_generation) {
  const ReplicaStatus& own = view.get_own_status();
  const Positions positions = list_applied_positions(own);
  if (std::ranges::any_of(positions, [&](const StorePosition* position) {
        return is_foreign(position->network_id(), view.network_id);
      })) {
    return Objection{DataVerdict::foreign_data};
  }
  const std::vector<std::uint32_t> voters = list_active_voters(view);
  const bool has_quorum = has_confirmed_quorum(view, voters, own_generation);
  // A disk with the id of the key file may be the only sound one, unless the majority serves.
  const bool has_network_id =
      own_generation.network_id() != 0 ||
      std::ranges::count(positions, view.network_id, &StorePosition::network_id) > 0;
  if (((has_quorum || !has_network_id) && has_foreign_key_majority(view)) ||
      is_single_among_foreign_replicas(view, own_generation)) {
    return Objection{DataVerdict::foreign_key_file};
  }
  if (has_quorum) {
    // A minority of another network shows no fault of the own disk.
    const Generation& generation = view.statuses[voters.front()]->member().generation();
    return is_foreign(generation.network_id(), view.network_id)
               ? std::nullopt
               : find_replacement_objection(own, generation, view.network_id);
  }
  if (const Generation* const generation = find_unrelated_majority(view)) {
    return find_replacement_objection(own, *generation, view.network_id);
  }
  // Any other conflict blocks the formation, because nothing shows which side is faulty.
  std::optional<Objection> reason;
  find_replica(view, [&](const ReplicaStatus& status) {
    const Generation& generation = status.member().generation();
    if (is_foreign(generation.network_id(), view.network_id)) {
      return false;
    }
    const auto is_outdated = [&](const StorePosition* position) {
      return (position->network_id() == 0 || generation.network_id() == view.network_id) &&
             is_prefix_of(status.store().position(), generation) &&
             position->generation_number() < generation.number() &&
             judge_entries(*position, generation) == DataVerdict::unverifiable;
    };
    const bool is_fork = has_entries_of_larger_directory(status, view.network_id, own_generation) &&
                         has_entries_missing_from(own, own_generation, generation);
    if (is_fork || std::ranges::any_of(positions, is_outdated)) {
      reason = find_replacement_objection(own, generation, view.network_id);
    }
    return reason.has_value();
  });
  return reason;
}

bool is_withholding_retained(const ClusterView& view, const Objection& reason) {
  if (reason.verdict == DataVerdict::foreign_key_file) {
    const auto has_own_keys = [&](auto& other) {
      return get_key_network_id(other) == view.network_id;
    };
    return view.select_replicas(has_own_keys).reset(view.own_index).none();
  }
  const Generation* const newest = find_newest_generation(view);
  return newest == nullptr ||
         find_replacement_objection(view.get_own_status(), *newest, view.network_id);
}

std::string describe_withholding(const ClusterView& view, const Objection& reason) {
  const bool has_foreign_keys = reason.verdict == DataVerdict::foreign_key_file;
  const Positions positions = list_applied_positions(view.get_own_status());
  const auto index = find_replica(view, [&](const ReplicaStatus& status) {
    const std::uint64_t key_network_id = get_key_network_id(status);
    return is_foreign(key_network_id, view.network_id) &&
           (has_foreign_keys ||
            std::ranges::count(positions, key_network_id, &StorePosition::network_id) > 0);
  });
  if (has_foreign_keys) {
    return fmt::format(
        "{} than a majority's: if theirs is the right one, copy the key file and network.toml "
        "from {}, and restart",
        describe_objection(reason), index ? fmt::format("replica {}", *index) : "one of them");
  }
  return index
             ? fmt::format(
                   "{} than the key file: copy the key file and network.toml from replica {}, and "
                   "restart",
                   describe_objection({DataVerdict::foreign_data}), *index)
             : fmt::format("{}: stop the replica, and move that data away",
                           describe_objection(reason));
}

}  // namespace cedarline::directory::recovery
