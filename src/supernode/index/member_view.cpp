#include "supernode/index/member_view.hpp"

#include <ranges>

namespace cedarline::presence {
namespace {

template <typename Leases>
auto find_group_range(Leases& leases, Group group) {
  return std::ranges::subrange(
      std::ranges::lower_bound(leases, group.get_first(), {}, get_lease_position),
      std::ranges::upper_bound(leases, group.get_last(), {}, get_lease_position));
}

/// Returns the indexes of the groups of `depth` that overlap `group`.
auto list_overlapping(Group group, std::uint32_t depth) {
  return std::views::iota(Group::from_position(group.get_first(), depth).index,
                          Group::from_position(group.get_last(), depth).index + 1);
}

}  // namespace

MemberView::MemberView(RecordPool* pool, std::uint32_t depth)
    : pool_(pool), depth_(depth), rosters_(std::size_t{1} << depth, share_roster(pool, {})) {}

void MemberView::set_depth(std::uint32_t depth) {
  if (depth != depth_) {
    const std::vector<Lease> leases = list_leases({});
    *this = MemberView(pool_, depth);
    replace_leases({}, leases);
  }
}

Lease MemberView::find_lease(const Address& address) const {
  const std::vector<Lease>& leases = get_roster(get_position(address)).leases;
  const auto lease = std::ranges::find_if(
      leases, [&](Lease other) { return other == make_lease(address, get_incarnation(other)); });
  return lease != leases.end() ? *lease : Lease{};
}

bool MemberView::contains(Lease lease) const {
  const std::vector<Lease>& leases = get_roster(get_lease_position(lease)).leases;
  return std::find(leases.begin(), leases.end(), lease) != leases.end();
}

std::vector<Lease> MemberView::list_leases(Group group) const {
  std::vector<Lease> leases;
  for (const std::uint32_t index : list_overlapping(group, depth_)) {
    const auto range = find_group_range(rosters_[index]->leases, group);
    leases.insert(leases.end(), range.begin(), range.end());
  }
  return leases;
}

std::uint32_t MemberView::compute_digest(Group group) const {
  return group.depth == depth_ ? rosters_[group.index]->digest
                               : compute_roster_digest(list_leases(group));
}

void MemberView::replace_leases(Group group, std::span<const Lease> leases) {
  for (const std::uint32_t index : list_overlapping(group, depth_)) {
    std::vector<Lease> roster = rosters_[index]->leases;
    const auto removed = find_group_range(roster, group);
    const auto added = find_group_range(leases, {depth_, index});
    size_ = size_ - removed.size() + added.size();
    roster.insert(roster.erase(removed.begin(), removed.end()), added.begin(), added.end());
    rosters_[index] = share_roster(pool_, std::move(roster));
  }
}

}  // namespace cedarline::presence
