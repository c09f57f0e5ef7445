#include "link/link_eviction.hpp"

#include <algorithm>
#include <ranges>

#include <absl/container/flat_hash_map.h>

namespace cedarline::link {
namespace {

struct Candidate {
  const Link* link = nullptr;
  /// Each counts the links of the same account, or IP address, that are kept in preference.
  std::size_t user_rank = 0;
  std::size_t address_rank = 0;
};

}  // namespace

std::vector<LinkId> select_evicted_links(std::span<const Link* const> links, std::size_t count) {
  std::vector<Candidate> candidates;
  candidates.reserve(links.size());
  for (const Link* link : links) {
    candidates.push_back({link});
  }
  std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) {
    return std::pair(candidate.link->receive_time, candidate.link->id);
  });
  absl::flat_hash_map<UserId, std::vector<Candidate*>> by_user;
  for (Candidate& candidate : candidates) {
    if (const auto session = candidate.link->get_remote_session()) {
      by_user[session->user].push_back(&candidate);
    }
  }
  for (auto& [user, own] : by_user) {
    // A ticket does not expire, so a replaced session must not evict its successor's links.
    std::ranges::stable_sort(own, std::greater(), [](const Candidate* candidate) {
      return candidate->link->remote_session.epoch;
    });
    for (std::size_t rank = links_per_user_max; rank < own.size(); ++rank) {
      own[rank]->user_rank = rank;
    }
  }
  absl::flat_hash_map<std::uint32_t, std::size_t> address_counts;
  for (Candidate& candidate : candidates) {
    candidate.address_rank =
        candidate.user_rank == 0 ? address_counts[candidate.link->remote.address.ip]++ : 0;
  }
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.user_rank, candidate.address_rank);
  });
  std::vector<LinkId> evicted;
  for (const Candidate& candidate : candidates | std::views::reverse | std::views::take(count)) {
    evicted.push_back(candidate.link->id);
  }
  std::ranges::sort(evicted);
  return evicted;
}

}  // namespace cedarline::link
