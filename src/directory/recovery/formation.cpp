#include "directory/recovery/formation.hpp"

#include <algorithm>
#include <set>
#include <tuple>

#include <fmt/format.h>

#include "crypto/suite.hpp"
#include "directory/recovery/admission.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory::recovery {
namespace {

/// `etcdctl snapshot restore` writes its entries in this term; the first leader has a later one.
constexpr std::uint64_t seed_term = 1;

using Offers = std::vector<const Offer*>;

auto rank_offer(const Offer* offer) {
  // Between equal logs a disk with room to build the seed wins. Without logs the store decides.
  return std::tuple(offer->has_log(), offer->log().generation_number(), offer->log().term(),
                    offer->log().index(), offer->has_log() && !offer->is_disk_full(),
                    offer->has_store(), offer->store().generation_number(),
                    offer->store().revision());
}

/// Whether a majority has never had a log, and no store has followed one.
bool is_at_origin(const Offers& offers, std::uint32_t majority_size) {
  std::uint32_t origin_count = 0;
  std::set<std::uint64_t> store_generation_ids;
  for (const Offer* offer : offers) {
    if (offer->has_generation() && !offer->generation().is_origin() &&
        !offer->generation().has_seed_position()) {
      return false;  // It joined as a learner, so there was a leader.
    }
    origin_count += offer->generation().is_origin() ? 1 : 0;
    if (offer->has_store()) {
      store_generation_ids.insert(offer->store().generation_id());
    }
  }
  return origin_count >= majority_size && store_generation_ids.size() == 1;
}

/// Returns why the offers may lack an acknowledged write, if they show it.
std::optional<std::string> find_visible_loss(const Offers& offers, std::uint32_t majority_size) {
  const auto faulty_count = std::ranges::count_if(offers, [](const Offer* offer) {
    return !offer->has_generation() || offer->is_log_damaged();
  });
  if (faulty_count >= majority_size) {
    return fmt::format("{} of {} disks are empty or damaged", faulty_count, offers.size());
  }
  const bool has_log = std::ranges::any_of(
      offers, [](const Offer* offer) { return offer->has_log() || offer->is_log_outdated(); });
  const bool had_log = std::ranges::any_of(offers, [](const Offer* offer) {
    return offer->has_generation() && !offer->generation().is_origin();
  });
  if (had_log && !has_log && !is_at_origin(offers, majority_size)) {
    return "no replica has a log";
  }
  return std::nullopt;
}

std::uint64_t hash_plan(const Offers& offers, const Configuration& configuration) {
  wire::Writer writer;
  writer.write_bytes(as_byte_view(configuration.SerializeAsString()));
  for (const Offer* offer : offers) {
    writer.write(offer->nonce());
  }
  const crypto::Digest digest = crypto::get_sodium_suite().compute_hash(writer.get_view());
  return wire::Reader(digest).read<std::uint64_t>();
}

bool have_same_override(const Offer& left, const Offer& right) {
  return left.has_operator_override() == right.has_operator_override() &&
         std::ranges::equal(left.operator_override().excluded_replicas(),
                            right.operator_override().excluded_replicas());
}

std::vector<std::uint32_t> list_voters(const FormationPlan& plan) {
  if (plan.participants.size() < get_majority_size(plan.configuration)) {
    return plan.participants;
  }
  // Replicas that an override excludes are stopped voters, so a write still needs a majority.
  std::vector<std::uint32_t> voters = list_indexes(plan.configuration.initial_voters());
  if (voters.size() + 1 < plan.configuration.replica_count()) {
    voters.push_back(placeholder_address.replica_index);
  }
  return voters;
}

}  // namespace

ReplicaSet find_missing_replicas(const ClusterView& view, ReplicaSet available) {
  const ReplicaSet missing =
      ReplicaSet(find_newest_configuration(view).participants()) & ~available;
  // A minority of disks could all be rolled back to a time with fewer replicas.
  if (missing.none() && 2 * available.count() <= view.get_replica_count()) {
    return make_replica_range(view.get_replica_count()) & ~available;
  }
  return missing;
}

std::string describe_missing_replicas(ReplicaSet missing) {
  return fmt::format("no quorum: waiting for replica {}",
                     fmt::join(list_indexes(missing), " and replica "));
}

tl::expected<FormationPlan, std::string> plan_formation(const ClusterView& view) {
  const Offer& own_offer = view.get_own_status().member().offer();
  const bool is_forced = own_offer.has_operator_override();
  FormationPlan plan{.configuration = find_newest_configuration(view)};
  ReplicaSet offering;
  for (const std::uint32_t index : list_indexes(view.get_reachable_replicas())) {
    const MemberStatus& member = view.statuses[index]->member();
    offering[index] = member.has_offer() && have_same_override(own_offer, member.offer());
  }
  const ReplicaSet participants = is_forced
                                      ? find_included_replicas(view, own_offer.operator_override())
                                      : ReplicaSet(plan.configuration.participants());
  if (const ReplicaSet missing =
          is_forced ? participants & ~offering : find_missing_replicas(view, offering);
      missing.any()) {
    // A running member stops only once the unreachable replicas answer.
    const ReplicaSet unreachable = missing & ~view.get_reachable_replicas();
    return tl::unexpected(describe_missing_replicas(unreachable.any() ? unreachable : missing));
  }
  if (!participants[view.own_index]) {
    return tl::unexpected<std::string>("no quorum: waiting for the others to form a generation");
  }
  plan.participants = list_indexes(participants);
  Offers offers;
  for (const std::uint32_t index : plan.participants) {
    offers.push_back(&view.statuses[index]->member().offer());
    plan.generation_number = std::max(plan.generation_number, offers.back()->generation().number());
  }
  if (const auto loss = find_visible_loss(offers, get_majority_size(plan.configuration));
      loss && !is_forced) {
    return tl::unexpected(*loss + ": waiting for `cedarline recover` or `cedarline restore`");
  }
  const auto source = std::ranges::max_element(offers, {}, rank_offer);
  if (source == offers.end() || (!(*source)->has_log() && !(*source)->has_store())) {
    return tl::unexpected<std::string>("no replica has data: waiting for `cedarline restore`");
  }

  plan.generation_number += is_forced ? forced_generation_step : 1;
  if (is_forced) {
    plan.configuration = make_full_configuration(plan.generation_number, view.get_replica_count());
  }
  plan.id = hash_plan(offers, plan.configuration);
  plan.source_index = plan.participants[source - offers.begin()];
  plan.source_offer = **source;
  for (const Offer* offer : offers) {
    if (offer->has_store()) {
      plan.stores.push_back(offer->store());
    }
  }
  plan.voters = list_voters(plan);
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
  *generation.mutable_configuration() = plan.configuration;
  if (!source.has_log()) {
    generation.set_revision_base(source.store().revision());
    *generation.add_ancestors() = source.store();
    generation.mutable_seed_position();  // An empty log ranks below every other.
    return generation;
  }

  const Generation& parent = source.generation();
  const std::uint64_t last_revision = parent.revision_base() + etcd_revision;
  if (std::ranges::any_of(plan.stores, [&](const StorePosition& store) {
        return store.revision() > last_revision && (store.generation_id() == parent.id() ||
                                                    store.generation_number() > parent.number());
      })) {
    return std::nullopt;
  }
  generation.set_revision_base(parent.revision_base());
  *generation.mutable_seed_position() = source.log();
  const int inherited_count = std::min(parent.ancestors_size(), ancestors_max - 1);
  generation.mutable_ancestors()->Add(parent.ancestors().end() - inherited_count,
                                      parent.ancestors().end());
  StorePosition& ancestor = *generation.add_ancestors();
  ancestor.set_generation_id(parent.id());
  ancestor.set_revision(last_revision);
  return generation;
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
  position.set_generation_number(generation.number());
  position.set_term(term);
  position.set_index(index);
  return position;
}

}  // namespace cedarline::directory::recovery
