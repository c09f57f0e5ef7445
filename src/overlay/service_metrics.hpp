// What a supernode and a witness count for the operator. No value names a user or an address.
#pragma once

#include <array>
#include <cstdint>

#include "base/time.hpp"

namespace cedarline::overlay {

/// A trace. The observer keeps the totals, so they outlast a demotion.
enum class Activity : std::uint8_t {
  attach_accepted,
  attach_refused,
  client_moved,  ///< The first of one for each DetachReason, in that order.
  client_signed_out,
  client_timed_out,
  client_superseded,
  reservation_granted,
  reservation_refused,
  permit_granted,
  permit_refused,
  confirmation_granted,
  confirmation_refused,
  witness_request_dropped,
};
inline constexpr std::size_t activity_count =
    static_cast<std::size_t>(Activity::witness_request_dropped) + 1;

/// All are 0 for a peer that refuses the role.
struct ServiceMetrics {
  std::size_t attached_client_count = 0;
  std::uint32_t free_slot_count = 0;
  std::size_t reservation_count = 0;
  int relayed_call_count = 0;
  std::size_t known_supernode_count = 0;
  Duration socket_queue_delay{};
  bool is_witness = false;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t relayed_byte_count = 0;
  std::uint64_t shed_datagram_count = 0;
};

}  // namespace cedarline::overlay
