// How often an end without audio sends, and after what silence the other end searches for a path.
#pragma once

#include "peer/call/call_timers.hpp"

namespace cedarline::peer {

struct Heartbeat {
  Duration interval;
  Duration silence_timeout;
};

/// The interval of a muted end's packets.
inline constexpr Duration heartbeat_interval = 1s;

/// Tolerates one lost heartbeat, and jitter.
constexpr Heartbeat make_tolerant_heartbeat(Duration interval) {
  return {interval, interval * 23 / 10};
}

/// Of a caller while the callee rings. The callee learns of a dead path from its answer.
inline constexpr Heartbeat waiting_caller_heartbeat = make_tolerant_heartbeat(2s);

/// Returns the heartbeat of a ringing callee. Audio is due within 1 s of the answer, so the caller
/// must notice a dead path, or a change of its own address, early enough to join another relay.
/// `relay_rtt` is the typical round trip through one.
inline Heartbeat get_ringing_callee_heartbeat(bool is_relayed, Duration relay_rtt) {
  constexpr Heartbeat fast_heartbeat = make_tolerant_heartbeat(100ms);
  constexpr Duration jitter_margin = 100ms;
  // The last heartbeat in transit, the relay's challenge, the bind, the answer and the first frame.
  const Duration timeout = audio_delay_max - relay_rtt * 9 / 4;
  // A direct heartbeat costs no supernode anything.
  return is_relayed && timeout > fast_heartbeat.silence_timeout
             ? Heartbeat{timeout - jitter_margin, timeout}
             : fast_heartbeat;
}

}  // namespace cedarline::peer
