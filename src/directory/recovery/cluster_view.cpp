#include "directory/recovery/cluster_view.hpp"

#include <algorithm>

namespace cedarline::directory::recovery {

std::vector<std::uint32_t> list_active_voters(const ClusterView& view) {
  std::vector<std::uint32_t> voters;
  std::uint64_t newest_number = 0;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    if (!view.statuses[index]) {
      continue;
    }
    const MemberStatus& member = view.statuses[index]->member();
    if (member.role() != ROLE_VOTER || !member.has_leader() ||
        member.generation().number() < newest_number) {
      continue;
    }
    if (member.generation().number() > newest_number) {
      newest_number = member.generation().number();
      voters.clear();
    }
    voters.insert(member.is_leader() ? voters.begin() : voters.end(), index);
  }
  return voters;
}

bool is_prefix_of(const StorePosition& position, const Generation& generation) {
  if (position.revision() < generation.revision_base()) {
    return false;
  }
  return position.generation_id() == generation.id() ||
         std::ranges::any_of(generation.ancestors(), [&](const StorePosition& ancestor) {
           return position.generation_id() == ancestor.generation_id() &&
                  position.revision() <= ancestor.revision();
         });
}

bool can_follow_log(const StoreStatus& store, const MemberStatus& member) {
  return store.has_position() && store.position().revision() >= member.trimmed_revision() &&
         is_prefix_of(store.position(), member.generation());
}

std::vector<std::uint32_t> list_checkpoint_sources(const ClusterView& view) {
  const std::vector<std::uint32_t> voters = list_active_voters(view);
  if (voters.empty()) {
    return {};
  }
  const MemberStatus& member = view.statuses[voters.front()]->member();
  if (can_follow_log(view.get_own_status().store(), member)) {
    return {};
  }
  std::vector<std::uint32_t> sources;
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    const auto& status = view.statuses[index];
    if (status && status->store().is_verified() && can_follow_log(status->store(), member)) {
      sources.push_back(index);
    }
  }
  return sources;
}

bool is_excluded(const Override& operator_override, std::uint32_t replica_index) {
  return std::ranges::count(operator_override.excluded_replicas(), replica_index) > 0;
}

}  // namespace cedarline::directory::recovery
