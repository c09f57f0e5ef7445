#pragma once

#include <cstdint>

namespace cedarline {

/// One switch for each defence. Production runs the defaults; the harness turns defences off to
/// measure them. State machines read a switch at each use, because a run may change it.
struct Policy {
  /// On: full jitter and exponential back-off. Off: fixed retry and retransmission timers.
  bool jittered_backoff = true;
  /// On: the directory sheds load early and books a retry slot for each refused client. Off: it
  /// queues requests in arrival order, whatever their age.
  bool booked_retries = true;
  /// On: a client re-attaches with its ticket. Off: it signs in after each supernode loss.
  bool ticket_reattach = true;
  /// Attachments besides the primary, from 0 to attachments_max - 1.
  std::uint32_t standby_count = 2;
  /// On: a full supernode refuses newcomers. Off: it admits everyone, and quits under load.
  bool refuse_when_full = true;
  /// On: candidates are judged on persisted history. Off: on current uptime alone.
  bool history_election = true;
  /// On: a supernode moves its clients and calls before it leaves. Off: it leaves at once.
  bool draining = true;
  /// On: clients test that their supernodes forward, and leave those that do not.
  bool forwarding_checks = true;
  /// On: a client pings its primary between keepalives, and so notices a total loss sooner.
  bool liveness_pings = true;
  /// On: a client registers at a candidate, which notifies it when it replaces a failed pool.
  bool cold_standby = true;
  /// On: a caller asks the directory for a location when the index has none or a stale one.
  bool location_hints = true;
  /// On: a call reserves a standby relay and replaces lost ones. Off: it has one relay.
  bool dual_relays = true;

  bool operator==(const Policy&) const = default;
};

/// The negative control: every defence is off.
inline constexpr Policy naive_policy{.jittered_backoff = false,
                                     .booked_retries = false,
                                     .ticket_reattach = false,
                                     .standby_count = 0,
                                     .refuse_when_full = false,
                                     .history_election = false,
                                     .draining = false,
                                     .forwarding_checks = false,
                                     .liveness_pings = false,
                                     .cold_standby = false,
                                     .location_hints = false,
                                     .dual_relays = false};

}  // namespace cedarline
