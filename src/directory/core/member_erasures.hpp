// Which members have lost their keys (docs/rosters.md, "A member that loses its state").
#pragma once

#include "directory/core/roster_planner.hpp"

namespace cedarline::directory {

/// Returns an erase_member command for each member of `monitors` that `is_key_lost` selects, unless
/// the log has its erasure.
std::vector<proto::RosterCommand> list_erasure_commands(
    const RosterMonitors& monitors, const std::function<bool(const MemberState&)>& is_key_lost);

/// The same for the absent members whose erasure follows from the log: another roster has it, or
/// their location has offered another key.
std::vector<proto::RosterCommand> list_implied_erasures(const RosterMonitors& monitors,
                                                        const WitnessCandidates& candidates);

}  // namespace cedarline::directory
