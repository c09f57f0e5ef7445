// Which of a formation's offers are sound, and which one the new generation continues.
#pragma once

#include <string>

#include "directory/recovery/history.hpp"

namespace cedarline::directory::recovery {

using Offers = std::vector<const Offer*>;

struct Source {
  /// Into the offers.
  std::size_t offer_index = 0;
  /// Without a log if the generation starts from its store.
  Offer offer;
};

/// Returns the highest log, or the newest store if there is no log. With `is_forced`, a log counts
/// only if some offered store can follow it, and none is newer.
std::optional<Source> select_source(const Offers& offers, bool is_forced);

bool has_higher_log(const Offer& offer, const Offer& other);

/// Whether `offer` is an origin that `restore` wrote after the history of the log of `source`.
bool is_restored_after(const Offer& offer, const Offer& source);

/// Returns why the offers may lack an acknowledged write or an import, if they show it. The
/// `absent_count` participants without an offer count as faulty.
std::optional<std::string> find_visible_loss(const Offers& offers, std::size_t absent_count,
                                             Quorum quorum);

}  // namespace cedarline::directory::recovery
