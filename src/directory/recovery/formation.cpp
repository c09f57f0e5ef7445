#include "directory/recovery/formation.hpp"

#include <algorithm>
#include <numeric>
#include <set>
#include <tuple>

#include <fmt/format.h>

#include "crypto/suite.hpp"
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
                    offer->has_store(), offer->store().revision());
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

std::uint64_t hash_offers(const Offers& offers) {
  wire::Writer writer;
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

}  // namespace

tl::expected<FormationPlan, std::string> plan_formation(const ClusterView& view) {
  const Offer& own_offer = view.get_own_status().member().offer();
  FormationPlan plan;
  Offers offers;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    if (is_excluded(own_offer.operator_override(), index)) {
      continue;
    }
    const auto& status = view.statuses[index];
    if (!status || !status->member().has_offer() ||
        !have_same_override(own_offer, status->member().offer())) {
      return tl::unexpected(fmt::format("no quorum: waiting for replica {}", index));
    }
    plan.participants.push_back(index);
    offers.push_back(&status->member().offer());
    plan.generation_number = std::max(plan.generation_number, offers.back()->generation().number());
  }
  const bool is_forced = own_offer.has_operator_override();
  if (const auto loss = find_visible_loss(offers, view.get_majority_size()); loss && !is_forced) {
    return tl::unexpected(*loss + ": waiting for `cedarline recover` or `cedarline restore`");
  }
  const auto source = std::ranges::max_element(offers, {}, rank_offer);
  if (source == offers.end() || (!(*source)->has_log() && !(*source)->has_store())) {
    return tl::unexpected<std::string>("no replica has data: waiting for `cedarline restore`");
  }

  plan.id = hash_offers(offers);
  plan.generation_number += is_forced ? forced_generation_step : 1;
  plan.source_index = plan.participants[source - offers.begin()];
  plan.source_offer = **source;
  for (const Offer* offer : offers) {
    if (offer->has_store()) {
      plan.stores.push_back(offer->store());
    }
  }
  plan.voters = plan.participants;
  if (plan.participants.size() >= view.get_majority_size()) {
    // Excluded replicas count as stopped voters, so a write still needs a majority of all disks.
    plan.voters.resize(view.get_replica_count());
    std::iota(plan.voters.begin(), plan.voters.end(), 0);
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
  if (!source.has_log()) {
    generation.set_revision_base(source.store().revision());
    *generation.add_ancestors() = source.store();
    generation.mutable_seed_position();  // An empty log ranks below every other.
    return generation;
  }

  const Generation& parent = source.generation();
  const std::uint64_t last_revision = parent.revision_base() + etcd_revision;
  if (std::ranges::any_of(plan.stores, [&](const StorePosition& store) {
        return store.generation_id() == parent.id() && store.revision() > last_revision;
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
