#include "directory/core/member_selection.hpp"

#include <algorithm>
#include <bit>

#include "base/failure_domain.hpp"

namespace cedarline::directory {
namespace {

// A point is worth twice the uptime.

/// Nearly all peers of this age outlast a lease.
constexpr Duration uptime_max = 72h;
/// The supernodes are a failure domain too: a loss of the pool must spare the roster.
constexpr int serving_points = -4;
constexpr std::uint32_t fast_uplink_kbps = 2000;
constexpr int fast_uplink_points = 2;
/// For each better option in the same failure domain.
constexpr int shared_domain_points = -2;
constexpr int incumbent_points = 3;
constexpr int failed_points = -1'000'000;

int compute_score(const MemberOption& option) {
  const WitnessCandidate& candidate = option.candidate;
  const auto minutes = static_cast<std::uint64_t>(std::min(candidate.uptime, uptime_max) / 1min);
  return static_cast<int>(std::bit_width(minutes)) +
         (candidate.role == Role::supernode ? serving_points : 0) +
         (candidate.uplink_kbps >= fast_uplink_kbps ? fast_uplink_points : 0) +
         (option.membership == Membership::incumbent ? incumbent_points : 0) +
         (option.membership == Membership::failed ? failed_points : 0);
}

}  // namespace

std::vector<MemberOption> select_members(std::span<const MemberOption> options, std::size_t count) {
  // The negated score, whether it is new, the negated uptime, and the index.
  std::vector<std::tuple<int, bool, Duration, std::size_t>> ranking;
  ranking.reserve(options.size());
  for (std::size_t index = 0; index < options.size(); ++index) {
    const MemberOption& option = options[index];
    ranking.emplace_back(-compute_score(option), option.membership == Membership::none,
                         -option.candidate.uptime, index);
  }
  std::ranges::sort(ranking);
  absl::flat_hash_map<std::uint32_t, int> domain_counts;
  int serving_count = 0;
  for (auto& [cost, is_new, uptime, index] : ranking) {
    const WitnessCandidate& candidate = options[index].candidate;
    cost -= shared_domain_points * domain_counts[get_failure_domain(candidate.address)]++;
    cost -= candidate.role == Role::supernode ? shared_domain_points * serving_count++ : 0;
  }
  std::ranges::sort(ranking);
  std::vector<MemberOption> members;
  for (auto entry = ranking.begin(); entry != ranking.end() && members.size() < count; ++entry) {
    const MemberOption& option = options[std::get<std::size_t>(*entry)];
    if (std::ranges::none_of(members, [&](const MemberOption& member) {
          return member.candidate.key == option.candidate.key;
        })) {
      members.push_back(option);
    }
  }
  return members;
}

}  // namespace cedarline::directory
