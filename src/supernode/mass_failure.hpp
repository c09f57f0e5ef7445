// The timing of a candidate's reaction to the loss of all its attachments.
#pragma once

#include "base/time.hpp"

namespace cedarline::supernode {

/// A client notices a total loss no sooner. Older news of a supernode may precede its death.
inline constexpr Duration total_loss_delay_min = 500ms;
/// The attachments have not answered for at least this long when they are reported silent.
inline constexpr Duration silence_duration_min = 300ms;
/// Without the directory, the peers that replace a failed pool search for each other this long.
inline constexpr Duration pool_replacement_duration = 10s;
/// For the first part of that, with or without it, they gossip at this interval.
inline constexpr Duration bootstrap_duration = 2s;
inline constexpr Duration bootstrap_tick_interval = 250ms;

}  // namespace cedarline::supernode
