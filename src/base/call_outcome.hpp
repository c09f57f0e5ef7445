// How a dialled call ended its setup, as far as the caller can know.
#pragma once

#include <cstdint>

#include "base/enum_names.hpp"
#include "base/time.hpp"

namespace cedarline {

/// The values are sent on the wire: append only.
enum class CallOutcome : std::uint8_t {
  rang,
  busy,
  late,               ///< The ring or the busy reply came after call_setup_duration_max.
  caller_signing_in,  ///< The caller's sign-in did not complete.
  caller_unattached,  ///< No supernode answered the caller.
  lookup_failed,      ///< None of the caller's supernodes answered a lookup in the index.
  no_ring,            ///< The callee replied, but got no ring permit or no media path.
  callee_silent,      ///< The index lists the callee, who may have crashed or may be orphaned.
  callee_offline,     ///< The index does not list the callee.
};

template <>
inline constexpr auto enum_names<CallOutcome> = std::to_array<std::string_view>(
    {"rang", "busy", "late", "caller_signing_in", "caller_unattached", "lookup_failed", "no_ring",
     "callee_silent", "callee_offline"});

inline constexpr std::size_t call_outcome_count = enum_names<CallOutcome>.size();
inline constexpr Duration call_setup_duration_max = 3s;

/// The failure rate is failures over successes and failures. A caller cannot tell whether an
/// unanswered call's callee is running, so that call is neither.
enum class CallResult : std::uint8_t { success, failure, unanswered };

template <>
inline constexpr auto enum_names<CallResult> =
    std::to_array<std::string_view>({"success", "failure", "unanswered"});

constexpr CallResult get_call_result(CallOutcome outcome) {
  switch (outcome) {
    case CallOutcome::rang:
    case CallOutcome::busy:
      return CallResult::success;
    case CallOutcome::callee_silent:
    case CallOutcome::callee_offline:
      return CallResult::unanswered;
    default:
      return CallResult::failure;
  }
}

}  // namespace cedarline
