#include "directory/core/member_erasures.hpp"

#include <ranges>

#include <absl/container/flat_hash_set.h>

namespace cedarline::directory {

std::vector<proto::RosterCommand> list_erasure_commands(
    const RosterMonitors& monitors, const std::function<bool(const MemberState&)>& is_key_lost) {
  std::vector<proto::RosterCommand> commands;
  for (const auto& [position, monitor] : monitors) {
    for (std::uint32_t index = 0; index < witness::roster_size; ++index) {
      if (const MemberState& member = monitor.get_members()[index];
          !member.erasure_time && is_key_lost(member)) {
        proto::RosterCommand& command = commands.emplace_back();
        command.set_position(position);
        command.set_erase_member(index);
      }
    }
  }
  return commands;
}

std::vector<proto::RosterCommand> list_implied_erasures(const RosterMonitors& monitors,
                                                        const WitnessCandidates& candidates) {
  absl::flat_hash_set<crypto::PublicKey> erased_keys;
  for (const RosterMonitor& monitor : monitors | std::views::values) {
    for (const MemberState& member : monitor.get_members()) {
      if (member.erasure_time && !member.is_present()) {
        erased_keys.insert(member.key);
      }
    }
  }
  return list_erasure_commands(monitors, [&](const MemberState& member) {
    if (!member.is_absent()) {
      return false;
    }
    const WitnessCandidate* reported = candidates.find_candidate(member.user);
    return erased_keys.contains(member.key) ||
           (reported != nullptr && reported->key != member.key && member.state_location != 0 &&
            reported->state_location == member.state_location);
  });
}

}  // namespace cedarline::directory
