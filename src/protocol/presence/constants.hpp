// The timing of presence, on which clients and supernodes must agree.
#pragma once

#include "base/constants.hpp"
#include "link/port.hpp"

namespace cedarline::presence {

/// The longest that a supernode may take to detach a silent client.
inline constexpr Duration client_detection_max = 26s;
/// The members of a group ping each other at this interval, which renews their leases.
inline constexpr Duration ping_interval = 4s;
/// Allows five transmissions at a round-trip time of 200 ms.
inline constexpr Duration request_timeout = 3s;
inline constexpr Duration gossip_delay_max = 5s;
inline constexpr Duration poll_cycle_max = 10s;
/// How often a supernode checks the leases that its watched records name.
inline constexpr Duration lease_check_interval = 2s;
/// A detachment is reported again, in case the first report is lost with a member.
inline constexpr Duration detachment_repeat_interval = 10s;
/// How long a client still shows a contact whose record has lapsed, so that a contact that has lost
/// every supernode can attach again.
inline constexpr Duration lapsed_record_timeout = 10s;
/// The same for a missing record, so that a busy supernode or a new member can load it.
inline constexpr Duration missing_record_timeout = 25s;

// A client crashes, and one of its supernodes survives.
static_assert(client_detection_max + detachment_repeat_interval + gossip_delay_max +
                  poll_cycle_max + request_timeout <
              presence_lag_max);
// Its last supernode crashes just before it would have reported the client.
static_assert(client_detection_max + ping_interval + 2 * request_timeout + poll_cycle_max +
                  lease_check_interval + lapsed_record_timeout <
              presence_lag_max);

/// A client coalesces faster changes of its record.
inline constexpr Duration publication_interval_min = 500ms;
/// A supernode answers a location lookup within this time.
inline constexpr Duration lookup_timeout = 1s;

/// The contacts, the client's own user and the call party, with room for removals in transit.
inline constexpr std::size_t client_subscriptions_max = contacts_max + 200;
/// The most bytes of updates or versions in one message. The rest is for the enclosing fields.
inline constexpr std::size_t batch_size_max = link::payload_size_max - 40;

}  // namespace cedarline::presence
