#include "directory/recovery/formation.hpp"

#include <algorithm>
#include <span>

#include <fmt/format.h>

#include "base/check.hpp"
#include "crypto/suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory::recovery {
namespace {

/// `etcdctl snapshot restore` writes its entries in this term; the first leader has a later one.
constexpr std::uint64_t seed_term = 1;

std::uint64_t hash_plan(const Offers& offers, const Configuration& configuration) {
  wire::Writer writer;
  writer.write_bytes(as_byte_view(configuration.SerializeAsString()));
  for (const Offer* offer : offers) {
    writer.write(offer->nonce());
  }
  const crypto::Digest digest = crypto::get_sodium_suite().compute_hash(writer.get_view());
  return wire::Reader(digest).read<std::uint64_t>();
}

std::vector<MemberAddress> list_voters(const FormationPlan& plan) {
  const Quorum quorum = Quorum::from_configuration(plan.configuration);
  std::vector<MemberAddress> voters;
  for (const std::uint32_t index : quorum.is_reached_by(plan.participants.size())
                                       ? list_indexes(plan.configuration.initial_voters())
                                       : plan.participants) {
    voters.push_back({index});
  }
  const std::size_t copy_count = quorum.get_copy_count(plan.participants.size());
  for (std::uint32_t slot = 0; Quorum::from_voter_count(voters.size()).get_size() < copy_count;
       ++slot) {
    voters.push_back({placeholder_index, slot});
  }
  return voters;
}

/// A store that has followed a log shows its history, also if that log is gone.
bool has_missed_restore(const Offer& offer, const Offer& restored) {
  return is_restored_after(restored, offer) ||
         (restored.generation().is_origin() && offer.store().generation_number() != 0 &&
          restored.generation().history_number() > offer.store().history_number());
}

/// A majority that was restored shows what the operator wants, whichever replicas participate.
std::optional<std::uint32_t> find_missed_restore(const ClusterView& view, ReplicaSet offering,
                                                 Quorum quorum) {
  return find_first_index(offering & view.select_members([&](const MemberStatus& member) {
    const ReplicaSet restored = view.select_members(
        [&](auto& other) { return has_missed_restore(member.offer(), other.offer()); });
    return quorum.is_reached_by((offering & restored).count());
  }));
}

/// Returns the replicas that do not offer, if they could complete a restore whose other replicas
/// would not know that. Only their offers tell it from a mistaken restore of a minority.
ReplicaSet find_possibly_restored_replicas(const ClusterView& view, ReplicaSet offering,
                                           std::uint32_t replica_count) {
  const ReplicaSet silent = make_replica_range(replica_count) & ~offering;
  const ReplicaSet uninformed = view.select_members(
      [](const MemberStatus& member) { return member.offer().generation().may_miss_completion(); });
  for (const std::uint32_t index : list_indexes(offering)) {
    const ReplicaSet restored = offering & view.select_members([&](const MemberStatus& other) {
      return has_missed_restore(view.statuses[index]->member().offer(), other.offer());
    });
    if ((restored & uninformed).any() &&
        Quorum::from_replica_count(replica_count).is_reached_by((restored | silent).count())) {
      return silent;
    }
  }
  return {};
}

// Both numbers exceed those of any generation that may have had a leader. A formation that is
// repeated under one override stays in one history.
void assign_numbers(FormationPlan& plan, const Offers& offers) {
  const Offer& source = plan.source_offer;
  plan.history_number = std::max(source.operator_override().history_number(),
                                 source.has_log() ? 0 : source.store().history_number());
  for (const Offer* offer : offers) {
    if (!is_restored_after(*offer, source)) {
      plan.generation_number = std::max(plan.generation_number, offer->generation().number());
      plan.history_number = std::max(plan.history_number, offer->generation().history_number());
    }
  }
  plan.generation_number += source.has_operator_override() ? forced_generation_step : 1;
}

std::string find_signed_history(const FormationPlan& plan, const Offers& offers) {
  if (const Override& request = plan.source_offer.operator_override();
      request.history_number() == plan.history_number) {
    return request.signed_history();
  }
  const auto found = std::ranges::find_if(offers, [&](const Offer* offer) {
    return offer->generation().history_number() == plan.history_number &&
           !offer->generation().signed_history().empty();
  });
  return found != offers.end() ? (*found)->generation().signed_history() : std::string();
}

/// A start that was unconfirmed stays so when the lone replica repeats a command.
std::optional<UnconfirmedStart> find_unconfirmed_start(const FormationPlan& plan) {
  const Offer& source = plan.source_offer;
  if (plan.needs_loss_marker() && (plan.configuration.replica_count() > 1 ||
                                   source.generation().is_single_replica_confirmed())) {
    return std::nullopt;
  }
  const StorePosition end = source.has_log()
                                ? make_position(source.generation(), source.last_revision())
                                : source.store();
  if (end.has_unconfirmed_start()) {
    return end.unconfirmed_start();
  }
  if (!plan.needs_loss_marker()) {
    return std::nullopt;
  }
  UnconfirmedStart start;
  start.set_previous_history_number(end.history_number());
  start.set_revision(end.revision());
  return start;
}

std::vector<StorePosition> list_store_ancestors(const Offers& offers, const StorePosition& store) {
  for (const Offer* offer : offers) {
    const auto& ancestors = offer->generation().ancestors();
    const auto end =
        std::ranges::find(ancestors, store.generation_id(), &StorePosition::generation_id);
    if (!ancestors.empty() &&
        (end != ancestors.end() || offer->generation().id() == store.generation_id())) {
      return {ancestors.begin(), end};
    }
  }
  return {};
}

bool lacks_store_copies(const FormationPlan& plan) {
  const StorePosition& source = plan.source_offer.store();
  const auto copy_count = std::ranges::count_if(plan.stores, [&](const StorePosition& store) {
    return store.generation_id() == source.generation_id() && store.revision() == source.revision();
  });
  return !plan.source_offer.has_log() &&
         std::cmp_less(copy_count, Quorum::from_configuration(plan.configuration)
                                       .get_copy_count(plan.participants.size()));
}

/// The source may be the foreign side, so its history number abandons no entry of the own disk,
/// which may lack a network id.
bool may_accept_foreign_source(const ReplicaStatus& own, const Offer& source,
                               Generation generation) {
  generation.set_history_number(initial_history_number);
  return own.member().offer().is_withheld() ||
         (!source.has_operator_override() &&
          !find_replacement_objection(own, generation, generation.network_id()));
}

std::uint64_t get_source_network_id(const Offer& source) {
  return source.has_log() ? source.generation().network_id() : source.store().network_id();
}

/// Returns a replica of another network than the source's key file, if the plan depends on it.
std::optional<std::uint32_t> find_key_conflict(const FormationPlan& plan, const ClusterView& view) {
  const std::uint64_t network_id = get_key_network_id(*view.statuses[plan.source_index]);
  if (const Generation* const newest = find_newest_generation(view);
      newest != nullptr && is_foreign(newest->network_id(), network_id) &&
      !plan.source_offer.has_operator_override()) {
    return find_newest_configuration_owner(view);
  }
  if (get_source_network_id(plan.source_offer) != 0) {
    return std::nullopt;
  }
  // The source would label the generation with the id of its key file, which may be the wrong one.
  const auto found = std::ranges::find_if(plan.participants, [&](std::uint32_t index) {
    const ReplicaStatus& status = *view.statuses[index];
    return !status.member().offer().is_withheld() &&
           is_foreign(get_key_network_id(status), network_id);
  });
  return found != plan.participants.end() ? std::optional(*found) : std::nullopt;
}

/// Returns why the planned generation could not serve, or may not replace some participant's data.
std::optional<std::string> find_plan_defect(const FormationPlan& plan, const ClusterView& view) {
  if (const auto index = find_unrelated_replica(view, plan.source_index)) {
    return describe_conflict(*index, plan.source_index);
  }
  const Offer& source = plan.source_offer;
  // A foreign configuration may leave out its own disk, and the replicas that have the last writes.
  if (const auto owner_index = find_newest_configuration_owner(view);
      owner_index && !source.has_operator_override()) {
    if (const auto index = find_unrelated_replica(view, *owner_index)) {
      return describe_conflict(*index, *owner_index);
    }
  }
  const auto generation =
      derive_generation(plan, source.last_revision() - source.generation().revision_base());
  if (!generation) {
    return std::nullopt;  // The source withdraws its log.
  }
  // Only an operator may abandon entries, so the history of the source's own log decides.
  Generation continued = *generation;
  if (!source.has_operator_override() && source.has_log()) {
    continued.set_network_id(source.generation().network_id());
    continued.set_history_number(source.generation().history_number());
  }
  if (const auto index = find_key_conflict(plan, view)) {
    return fmt::format(
        "the key files of replica {} and replica {} belong to different networks; replace the "
        "wrong one",
        *index, plan.source_index);
  }
  // The own key file may be the foreign one, which must not block the others. It then does not
  // vote.
  if (plan.has_foreign_source()) {
    if (!may_accept_foreign_source(view.get_own_status(), source, continued)) {
      return fmt::format("the data of replica {} belongs to another network than the key file",
                         plan.source_index);
    }
    continued.set_network_id(get_source_network_id(source));
  }
  for (const std::uint32_t index : plan.participants) {
    ReplicaStatus disk = *view.statuses[index];
    if (disk.member().committed_position().generation_id() == source.generation().id()) {
      // compare_logs finds out which of the two is damaged.
      disk.mutable_member()->clear_committed_position();
    }
    if (!disk.member().offer().is_withheld() &&
        find_replacement_objection(disk, continued, continued.network_id())) {
      return describe_conflict(index, plan.source_index);
    }
  }
  // A withheld disk with other keys would find its own network's histories newer.
  const bool is_outsider =
      view.get_own_status().member().offer().is_withheld() &&
      is_foreign(get_key_network_id(*view.statuses[plan.source_index]), view.network_id);
  if (const auto index = find_superseding_replica(view, *generation); index && !is_outsider) {
    return fmt::format("replica {} has newer data than replica {}", *index, plan.source_index);
  }
  MemberStatus member;
  *member.mutable_generation() = *generation;
  member.set_trimmed_revision(source.trimmed_revision());
  if (source.has_log() && !has_store_for_log(view, member)) {
    return fmt::format("no store can follow the log of replica {}", plan.source_index);
  }
  return std::nullopt;
}

/// A wrong key file or a full disk can be repaired without a loss, which `recover` and `restore`
/// would risk.
std::string describe_remedy(const ClusterView& view) {
  if (const auto index = find_first_index(view.select_replicas(
          [&](auto& status) { return is_foreign(get_key_network_id(status), view.network_id); }))) {
    return fmt::format(
        "first replace the wrong key file, as this replica and replica {} have different ones",
        *index);
  }
  constexpr const char* commands = "waiting for `cedarline recover` or `cedarline restore`";
  const auto index = find_first_index(
      view.select_replicas([](auto& status) { return status.store().has_open_failed(); }));
  return index ? fmt::format(
                     "first check the disk of replica {}, whose store does not open, as when that "
                     "is full; otherwise {}",
                     *index, commands)
               : commands;
}

Obstacle describe_missing_replicas(const ClusterView& view, ReplicaSet missing) {
  if (const auto index = find_first_index(missing & view.incompatible_replicas)) {
    return {missing,
            fmt::format("no quorum: replica {} runs another version; install the same one on all",
                        *index)};
  }
  // A running member stops only once the unreachable replicas answer.
  const ReplicaSet unreachable = missing & ~view.get_reachable_replicas();
  return {missing, fmt::format("no quorum: waiting for replica {}",
                               fmt::join(list_indexes(unreachable.any() ? unreachable : missing),
                                         " and replica "))};
}

void check_plan(const FormationPlan& plan, const Offers& offers) {
  const Quorum quorum = Quorum::from_configuration(plan.configuration);
  CEDARLINE_CHECK(offers.size() + quorum.get_missing_count_max() >=
                  ReplicaSet(plan.configuration.participants()).count());
  CEDARLINE_CHECK(Quorum::from_voter_count(plan.voters.size()).get_size() >= quorum.get_size());
  for (const Offer* offer : offers) {
    CEDARLINE_CHECK(!has_higher_log(*offer, plan.source_offer));
    CEDARLINE_CHECK(!offer->has_log() || offer->generation().number() < plan.generation_number);
  }
}

bool is_named_by_store(const FormationPlan& plan, std::uint64_t generation_id) {
  return std::ranges::count(plan.stores, generation_id, &StorePosition::generation_id) > 0;
}

void set_ancestors(Generation& generation, const FormationPlan& plan,
                   std::span<const StorePosition> ancestors) {
  std::ptrdiff_t excess_count = std::ssize(ancestors) - ancestors_max;
  for (const StorePosition& ancestor : ancestors) {
    if (excess_count > 0 && !is_named_by_store(plan, ancestor.generation_id())) {
      --excess_count;
      continue;
    }
    StorePosition& added = *generation.add_ancestors();
    added.set_generation_id(ancestor.generation_id());
    added.set_revision(ancestor.revision());
  }
}

}  // namespace

bool FormationPlan::needs_loss_marker() const {
  return history_number > (source_offer.has_log() ? source_offer.generation().history_number()
                                                  : source_offer.store().history_number());
}

bool FormationPlan::has_foreign_source() const {
  return is_foreign(get_source_network_id(source_offer), network_id);
}

bool have_same_override(const Offer& left, const Offer& right) {
  return left.has_operator_override() == right.has_operator_override() &&
         left.operator_override().SerializeAsString() ==
             right.operator_override().SerializeAsString();
}

ReplicaSet find_missing_replicas(const ClusterView& view, ReplicaSet available) {
  const Configuration configuration = find_newest_configuration(view);
  const ReplicaSet missing = find_needed_participants(view) & ~available;
  const std::uint32_t used_count = view.get_used_address_count();
  // The count may have risen since. A minority of disks could all be rolled back to before that,
  // and one more replica may have missed it.
  if (const ReplicaSet unavailable = make_replica_range(used_count) & ~available;
      missing.none() && configuration.replica_count() < used_count && unavailable.count() > 1 &&
      !has_outdated_addresses(view)) {
    return unavailable;
  }
  return missing;
}

tl::expected<FormationPlan, Obstacle> plan_formation(const ClusterView& view) {
  const Offer& own_offer = view.get_own_status().member().offer();
  const bool is_forced = own_offer.has_operator_override();
  const auto wait_for_operator = [](std::string description) {
    return tl::unexpected(Obstacle{.description = std::move(description)});
  };
  if (const auto index = find_unlisted_member(view)) {
    return wait_for_operator(describe_unlisted_member(*index));
  }
  if (const auto conflict = find_contested_history(view)) {
    return wait_for_operator(*conflict);
  }
  FormationPlan plan{.network_id = view.network_id,
                     .configuration = find_newest_configuration(view)};
  const ReplicaSet offering = view.select_members([&](const MemberStatus& member) {
    return member.has_offer() && have_same_override(own_offer, member.offer());
  });
  const Quorum quorum = Quorum::from_configuration(plan.configuration);
  if (const auto index = find_missed_restore(view, offering, quorum); index && !is_forced) {
    return wait_for_operator(
        fmt::format("replica {} missed the restore: waiting for `cedarline restore` on it, or for "
                    "`cedarline recover`",
                    *index));
  }
  const ReplicaSet participants = is_forced
                                      ? find_included_replicas(view, own_offer.operator_override())
                                      : find_needed_participants(view);
  if (const ReplicaSet missing =
          is_forced ? participants & ~offering : find_missing_replicas(view, offering);
      missing.any()) {
    return tl::unexpected(describe_missing_replicas(view, missing));
  }
  if (const ReplicaSet silent =
          find_possibly_restored_replicas(view, offering, plan.configuration.replica_count());
      silent.any() && !is_forced) {
    Obstacle obstacle = describe_missing_replicas(view, silent);
    obstacle.description += ", because a `restore` may have reached a majority";
    return tl::unexpected(obstacle);
  }
  if (!participants[view.own_index]) {
    return tl::unexpected(
        Obstacle{participants, "no quorum: waiting for the others to form a generation"});
  }
  plan.participants = list_indexes(participants);
  Offers offers;
  for (const std::uint32_t index : plan.participants) {
    offers.push_back(&view.statuses[index]->member().offer());
  }
  const ReplicaSet absent =
      is_forced ? ReplicaSet() : ReplicaSet(plan.configuration.participants()) & ~participants;
  const auto wait_because = [&](const std::string& cause) {
    const std::string remedy =
        absent.any() ? describe_missing_replicas(view, absent).description : describe_remedy(view);
    return tl::unexpected(Obstacle{absent, cause + ": " + remedy});
  };
  if (const auto loss = find_visible_loss(offers, absent.count(), quorum); loss && !is_forced) {
    return wait_because(*loss);
  }
  std::optional<Source> source = select_source(offers, is_forced);
  if (!source) {
    return wait_for_operator("no replica has data: waiting for `cedarline restore`");
  }

  plan.source_index = plan.participants[source->offer_index];
  plan.source_offer = std::move(source->offer);
  assign_numbers(plan, offers);
  if (is_forced) {
    plan.configuration = make_full_configuration(plan.generation_number,
                                                 own_offer.operator_override().replica_count());
    plan.configuration.set_needs_all_participants(
        Quorum::from_configuration(plan.configuration).get_missing_count_max() > 0);
  }
  plan.signed_history = find_signed_history(plan, offers);
  plan.unconfirmed_start = find_unconfirmed_start(plan);
  plan.id = hash_plan(offers, plan.configuration);
  for (const Offer* offer : offers) {
    if (offer->has_store()) {
      plan.stores.push_back(offer->store());
    }
  }
  if (!plan.source_offer.has_log()) {
    plan.store_ancestors = list_store_ancestors(offers, plan.source_offer.store());
  }
  plan.voters = list_voters(plan);
  plan.lacks_store_copies = lacks_store_copies(plan);
  if (const auto defect = find_plan_defect(plan, view)) {
    return wait_because(*defect);
  }
  if (!is_forced) {
    check_plan(plan, offers);
  }
  return plan;
}

bool is_plan_unanimous(const FormationPlan& plan, const ClusterView& view) {
  const auto has_accepted = [&](std::uint32_t index) {
    return view.statuses[index] && view.statuses[index]->member().plan_id() == plan.id;
  };
  const auto has_started = [&](std::uint32_t index) {
    return has_accepted(index) && view.statuses[index]->member().role() != ROLE_STOPPED;
  };
  // A participant that has started saw unanimity, and now waits for those that still accept the
  // plan.
  return std::ranges::all_of(plan.participants, has_accepted) ||
         std::ranges::any_of(plan.participants, has_started);
}

std::optional<Generation> derive_generation(const FormationPlan& plan,
                                            std::uint64_t etcd_revision) {
  const Offer& source = plan.source_offer;
  Generation generation;
  generation.set_number(plan.generation_number);
  generation.set_id(plan.id);
  generation.set_history_number(plan.history_number);
  generation.set_signed_history(plan.signed_history);
  if (plan.unconfirmed_start) {
    *generation.mutable_unconfirmed_start() = *plan.unconfirmed_start;
  }
  generation.set_network_id(plan.network_id);
  *generation.mutable_configuration() = plan.configuration;
  if (!source.has_log()) {
    generation.set_revision_base(source.store().revision());
    std::vector<StorePosition> ancestors = plan.store_ancestors;
    ancestors.push_back(source.store());
    set_ancestors(generation, plan, ancestors);
    // An empty log ranks below every other of its history.
    generation.mutable_seed_position()->set_history_number(source.store().history_number());
    return generation;
  }

  const Generation& parent = source.generation();
  const std::uint64_t last_revision = parent.revision_base() + etcd_revision;
  if (std::ranges::any_of(plan.stores, [&](const StorePosition& store) {
        return store.revision() > last_revision &&
               (store.generation_id() == parent.id() ||
                (store.history_number() == parent.history_number() &&
                 store.generation_number() > parent.number()));
      })) {
    return std::nullopt;
  }
  generation.set_revision_base(parent.revision_base());
  *generation.mutable_seed_position() = source.log();
  std::vector<StorePosition> ancestors(parent.ancestors().begin(), parent.ancestors().end());
  // No store follows a generation without a leader, and a fault can cause one every second.
  if (has_had_leader(parent, source.log()) || is_named_by_store(plan, parent.id())) {
    ancestors.push_back(make_position(parent, last_revision));
  }
  set_ancestors(generation, plan, ancestors);
  return generation;
}

bool has_had_leader(const Generation& generation, const LogPosition& log) {
  return log.term() > seed_term && log.generation_number() == generation.number();
}

std::optional<LogPosition> rank_log(const Generation& generation, std::uint64_t term,
                                    std::uint64_t index) {
  if (term <= seed_term) {
    // A generation that never elected a leader may be on too few disks for its number to be
    // unique, so its log ranks as the log that it was copied from.
    return generation.has_seed_position() ? std::optional(generation.seed_position())
                                          : std::nullopt;
  }
  LogPosition position;
  position.set_history_number(generation.history_number());
  position.set_generation_number(generation.number());
  position.set_term(term);
  position.set_index(index);
  return position;
}

}  // namespace cedarline::directory::recovery
