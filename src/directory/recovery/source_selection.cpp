#include "directory/recovery/source_selection.hpp"

#include <algorithm>
#include <set>
#include <tuple>

#include <fmt/format.h>

namespace cedarline::directory::recovery {
namespace {

auto rank_log_position(const Offer& offer) {
  return std::tuple(offer.has_log(), offer.log().history_number(), offer.log().generation_number(),
                    offer.log().term(), offer.log().index());
}

// Revisions rise throughout a history, and a restored store has no generation number.
auto rank_store(const Offer* offer) {
  return std::tuple(offer->has_store(), offer->store().history_number(), offer->store().revision(),
                    offer->store().generation_number());
}

auto rank_offer(const Offer* offer) {
  // Between equal logs a disk with room to build the seed wins. Without logs the store decides.
  return std::tuple(rank_log_position(*offer), offer->has_log() && !offer->is_disk_full(),
                    rank_store(offer));
}

bool has_store_for_offered_log(const Offers& offers, const Offer& owner) {
  return std::ranges::any_of(offers, [&](const Offer* offer) {
    return offer->has_store() && offer->store().revision() >= owner.trimmed_revision() &&
           is_prefix_of(offer->store(), owner.generation());
  });
}

/// Whether a majority has never had a log, and no store has followed one.
bool is_at_origin(const Offers& offers, Quorum quorum) {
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
  return quorum.is_reached_by(origin_count) && store_generation_ids.size() == 1;
}

/// Whether `offer` shows that `history_number`, or a later one, has had a leader.
bool has_run_history(const Offer& offer, std::uint32_t history_number) {
  return (offer.log().term() != 0 && offer.log().history_number() >= history_number) ||
         (offer.store().generation_number() != 0 &&
          offer.store().history_number() >= history_number);
}

/// An origin that was written or copied after the directory had started has replaced a disk.
bool is_replaced_by_origin(const Offer& offer, const Offers& offers) {
  const Generation& origin = offer.generation();
  const Offer& highest = **std::ranges::max_element(offers, {}, rank_offer);
  return origin.is_origin() &&
         (is_restored_after(offer, highest) ||
          (!origin.has_accepted_plan() && std::ranges::any_of(offers, [&](const Offer* other) {
            return has_run_history(*other, origin.history_number());
          })));
}

}  // namespace

std::optional<Source> select_source(const Offers& offers, bool is_forced) {
  Offers logs = offers;
  std::erase_if(logs, [&](const Offer* offer) {
    return !offer->has_log() || (is_forced && !has_store_for_offered_log(offers, *offer));
  });
  const auto make_source = [&](const Offer* offer) {
    return Source{static_cast<std::size_t>(std::ranges::find(offers, offer) - offers.begin()),
                  *offer};
  };
  const auto newest = std::ranges::max_element(offers, {}, rank_store);
  const bool has_store = newest != offers.end() && (*newest)->has_store();
  if (!logs.empty()) {
    const Offer* const highest = std::ranges::max(logs, {}, rank_offer);
    if (!is_forced ||
        std::pair((*newest)->store().history_number(), (*newest)->store().revision()) <=
            std::pair(highest->log().history_number(), highest->last_revision())) {
      return make_source(highest);
    }
  }
  if (!has_store) {
    return std::nullopt;
  }
  Source source = make_source(*newest);
  source.offer.clear_log();
  return source;
}

bool has_higher_log(const Offer& offer, const Offer& other) {
  return rank_log_position(offer) > rank_log_position(other);
}

bool is_restored_after(const Offer& offer, const Offer& source) {
  return offer.generation().is_origin() && source.has_log() &&
         offer.generation().history_number() > source.generation().history_number();
}

std::optional<std::string> find_visible_loss(const Offers& offers, std::size_t absent_count,
                                             Quorum quorum) {
  const auto is_faulty = [&](const Offer* offer) {
    return !offer->has_generation() || offer->is_log_damaged() ||
           is_replaced_by_origin(*offer, offers);
  };
  const auto faulty_count = std::ranges::count_if(offers, is_faulty);
  if (quorum.is_reached_by(faulty_count + absent_count)) {
    return fmt::format("{} of {} disks are empty or damaged", faulty_count, offers.size());
  }
  const bool has_log = std::ranges::any_of(
      offers, [](const Offer* offer) { return offer->has_log() || offer->is_log_outdated(); });
  if (has_log) {
    return std::nullopt;
  }
  const bool had_log = std::ranges::any_of(offers, [](const Offer* offer) {
    return offer->has_generation() && !offer->generation().is_origin();
  });
  if (had_log && !is_at_origin(offers, quorum)) {
    return "no replica has a log";
  }
  const Offer& newest = **std::ranges::max_element(offers, {}, rank_store);
  if (std::ranges::any_of(offers, [&](const Offer* offer) {
        return offer->generation().is_origin() &&
               offer->generation().revision_base() > newest.store().revision();
      })) {
    return "the store that was imported or restored is missing or damaged";
  }
  std::set<std::uint64_t> backup_revisions;
  for (const Offer* offer : offers) {
    // The origins of `init` and `import` have the number 0.
    if (offer->generation().is_origin() && offer->generation().number() > 0) {
      backup_revisions.insert(offer->generation().revision_base());
    }
  }
  if (backup_revisions.size() > 1) {
    return "the replicas were restored from different backups";
  }
  return std::nullopt;
}

}  // namespace cedarline::directory::recovery
