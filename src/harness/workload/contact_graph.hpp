#pragma once

#include <vector>

#include "harness/history/record.hpp"
#include "harness/workload/distributions.hpp"

namespace cedarline::harness {

/// A configuration model. An account's index is its popularity rank, it owns a Zipf share of all
/// half-edges, and a permutation pairs them. An account lists only its first `contacts_max`
/// half-edges, so the most popular users are on far more lists than their own can hold.
class ContactGraph {
 public:
  ContactGraph(const PopulationSettings& settings, std::uint64_t seed);

  /// Returns the imported contact list, sorted, in O(its size).
  std::vector<UserIndex> list_contacts(UserIndex user) const;

  /// Returns the contacts that list `user` too, sorted. A pair whose two entries come from
  /// different edges is omitted.
  std::vector<UserIndex> list_mutual_contacts(UserIndex user) const;

 private:
  std::vector<UserIndex> list_neighbors(UserIndex user, bool requires_mutual) const;
  bool is_listed(std::uint64_t half_edge, std::uint64_t first_half_edge) const;

  std::uint64_t seed_;
  std::uint32_t contacts_max_;
  ZipfPartition half_edges_;
  Permutation pairing_;
};

}  // namespace cedarline::harness
