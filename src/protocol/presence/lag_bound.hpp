// The worst presence lag, derived from the constants. docs/presence.md states the assumptions.
#pragma once

#include "protocol/attachment/protocol.hpp"
#include "protocol/presence/constants.hpp"

namespace cedarline::presence::bound {

inline constexpr Duration round_trip = 800ms;
inline constexpr Duration request_timeout = compute_request_timeout(round_trip * 5 / 4);
/// A message that waits for a maintenance and for the sender's backlog. Feed sends all updates of
/// a subscriber in one turn, and UplinkBudget paces the turns to the deadline of the oldest.
inline constexpr Duration paced_hop = maintenance_interval + queue_deadline + round_trip / 2;

/// From a client to its server, a member, the group, a poller and the watcher.
inline constexpr Duration delivery = publication_interval_min + round_trip + 3 * paced_hop;
/// A stream carries about this many complete records in a round trip, so a watcher whose contacts
/// all change at once waits longer.
inline constexpr std::size_t window_record_count = 150;
inline constexpr Duration list_transfer = contacts_max / window_record_count * round_trip;
static_assert(delivery + list_transfer < presence_lag_max);
/// The attachment table is swept once a second.
inline constexpr Duration crash_detection = attachment::primary_client_timeout + 1s;

// The time until each comparison has found and repaired a lost update or wrong state.
inline constexpr Duration publication_repair =
    sweep_interval + member_check_interval_max + 2 * round_trip;
inline constexpr Duration replica_repair = 3 * comparison_interval + 2 * round_trip;
/// A heartbeat that shows the gap, and the request for it.
inline constexpr Duration broadcast_repair = ping_interval + 3 * round_trip / 2;
static_assert(broadcast_repair <= replica_repair);
inline constexpr Duration poller_repair =
    2 * sweep_interval + 2 * member_check_interval_max + 2 * round_trip;
inline constexpr Duration client_repair =
    2 * sweep_interval + client_check_interval + check_delay_max + 2 * round_trip;
/// A member's silence, the poll, a handshake and a probe, and the new subscription or list.
inline constexpr Duration member_failover =
    member_check_interval_max + check_delay_max + request_timeout + 4 * round_trip;

/// From a supernode's crash until no member shows the records that it served.
inline constexpr Duration lapse = ping_interval + request_timeout + member_check_interval_max +
                                  lapse_sweep_count * sweep_interval;

// A client crashes, and its report meets one fault on the way.
static_assert(crash_detection + delivery +
                  std::max({publication_repair, replica_repair, poller_repair, client_repair,
                            member_failover}) <
              presence_lag_max);
// It crashes just after it has left its server, or has been replaced by a session that crashes.
static_assert(2 * handover_duration + delivery + member_failover < presence_lag_max);
// Its server crashes just before it would have reported the client, and no standby survives.
static_assert(crash_detection + lapse + 2 * paced_hop < presence_lag_max);
// Its server's uplink carries pings but not the report, so the server replaces its lease.
static_assert(crash_detection + report_timeout + lapse + 2 * paced_hop < presence_lag_max);

/// From arbitrary state at every holder at once, until every watcher is right. The comparisons run
/// concurrently, and a repair travels on as an ordinary change. So only a client's publication,
/// which is compared with two holders in turn, or a lapse adds to the delivery.
inline constexpr Duration recovery =
    std::max({client_repair + publication_repair, poller_repair, lapse}) + replica_repair +
    delivery;
static_assert(recovery < presence_lag_max);

}  // namespace cedarline::presence::bound
