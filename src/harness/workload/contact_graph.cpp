#include "harness/workload/contact_graph.hpp"

#include <algorithm>
#include <bit>

namespace cedarline::harness {
namespace {

/// One half-edge in this many is not listed, which leaves its partner one-sided.
constexpr std::uint64_t one_sided_period = 20;

/// Returns how many half-edges are among the first `contacts_max` of their account.
std::uint64_t count_listable(const PopulationSettings& settings, std::uint64_t half_edge_count) {
  const ZipfPartition half_edges(settings.accounts, half_edge_count, settings.popularity_zipf);
  std::uint32_t full_count = 0;
  for (std::uint32_t step = std::bit_floor(settings.accounts); step > 0; step /= 2) {
    if (full_count + step <= settings.accounts &&
        half_edges.count_slots(full_count + step - 1) > settings.contacts_max) {
      full_count += step;
    }
  }
  return std::uint64_t{full_count} * settings.contacts_max + half_edge_count -
         half_edges.get_first_slot(full_count);
}

/// Returns the even number of half-edges for which lists have a mean size of `contacts_mean`.
std::uint64_t compute_half_edge_count(const PopulationSettings& settings) {
  const auto expected_count = static_cast<std::uint64_t>(
      settings.contacts_mean * settings.accounts * one_sided_period / (one_sided_period - 1));
  // An extreme skew cannot reach the mean, so the search is bounded.
  constexpr std::uint64_t inflation_max = 16;
  std::uint64_t count = 0;
  for (std::uint64_t step = std::bit_floor(expected_count * inflation_max); step >= 2; step /= 2) {
    if (count_listable(settings, count + step) <= expected_count) {
      count += step;
    }
  }
  return count;
}

}  // namespace

ContactGraph::ContactGraph(const PopulationSettings& settings, std::uint64_t seed)
    : seed_(hash_integers(seed, Stream::one_sided_contact)),
      contacts_max_(settings.contacts_max),
      half_edges_(settings.accounts, compute_half_edge_count(settings), settings.popularity_zipf),
      pairing_(half_edges_.get_slot_count(), hash_integers(seed, Stream::contact_pairing)) {}

bool ContactGraph::is_listed(std::uint64_t half_edge, std::uint64_t first_half_edge) const {
  return half_edge - first_half_edge < contacts_max_ &&
         mix_bits(seed_ ^ half_edge) % one_sided_period != 0;
}

std::vector<UserIndex> ContactGraph::list_neighbors(UserIndex user, bool requires_mutual) const {
  const std::uint64_t first = half_edges_.get_first_slot(user);
  const std::uint64_t end = std::min(half_edges_.get_first_slot(user + 1), first + contacts_max_);
  std::vector<UserIndex> neighbors;
  neighbors.reserve(end - first);
  for (std::uint64_t half_edge = first; half_edge < end; ++half_edge) {
    if (!is_listed(half_edge, first)) {
      continue;
    }
    const std::uint64_t partner = pairing_.map_backward(pairing_.map_forward(half_edge) ^ 1);
    const UserIndex neighbor = half_edges_.find_rank(partner);
    if (neighbor != user &&
        (!requires_mutual || is_listed(partner, half_edges_.get_first_slot(neighbor)))) {
      neighbors.push_back(neighbor);
    }
  }
  std::ranges::sort(neighbors);
  neighbors.erase(std::unique(neighbors.begin(), neighbors.end()), neighbors.end());
  return neighbors;
}

std::vector<UserIndex> ContactGraph::list_contacts(UserIndex user) const {
  return list_neighbors(user, false);
}

std::vector<UserIndex> ContactGraph::list_mutual_contacts(UserIndex user) const {
  return list_neighbors(user, true);
}

}  // namespace cedarline::harness
