// The JSON names of the records about one machine of a run.
#pragma once

#include "harness/history/record_schema.hpp"

namespace cedarline::harness::record {

template <>
inline constexpr auto schema<ActionsDelayed> = Schema(
    "actions_delayed", Field("host", &ActionsDelayed::host),
    Field("action_count", &ActionsDelayed::action_count), Field("lag_ms", &ActionsDelayed::lag_ms));

template <>
inline constexpr auto schema<MachineFrozen> =
    Schema("machine_frozen", Field("host", &MachineFrozen::host),
           Field("duration_ms", &MachineFrozen::duration_ms));

}  // namespace cedarline::harness::record
