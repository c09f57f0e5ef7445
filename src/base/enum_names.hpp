// The names of enumerators, for JSON, histories and messages.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "cedarline/types.hpp"

namespace cedarline {

/// Specialize with the names in enumerator order to enable get_enum_name and parse_enum.
template <typename Enum>
inline constexpr auto enum_names = nullptr;

template <typename Enum>
constexpr std::string_view get_enum_name(Enum value) {
  return enum_names<Enum>.at(static_cast<std::size_t>(value));
}

template <typename Enum>
constexpr std::optional<Enum> parse_enum(std::string_view name) {
  const auto& names = enum_names<Enum>;
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) {
    return std::nullopt;
  }
  return static_cast<Enum>(match - names.begin());
}

template <>
inline constexpr auto enum_names<Presence> =
    std::to_array<std::string_view>({"offline", "online", "away", "busy", "invisible", "unknown"});

template <>
inline constexpr auto enum_names<Role> =
    std::to_array<std::string_view>({"client", "candidate", "supernode", "draining"});

template <>
inline constexpr auto enum_names<ErrorCode> =
    std::to_array<std::string_view>({"invalid_argument",
                                     "limit_exceeded",
                                     "not_signed_in",
                                     "account_exists",
                                     "unknown_user",
                                     "wrong_password",
                                     "superseded",
                                     "overloaded",
                                     "rate_limited",
                                     "unavailable",
                                     "outcome_unknown",
                                     "unreachable",
                                     "busy",
                                     "blocked",
                                     "unknown_call",
                                     "cancelled",
                                     "storage_failure",
                                     "upgrade_required",
                                     "login_order_unknown",
                                     "stale_state",
                                     "challenge_expired",
                                     "account_suspended",
                                     "invalid_token",
                                     "token_required",
                                     "unauthorized"});

template <>
inline constexpr auto enum_names<CallEndReason> = std::to_array<std::string_view>(
    {"hung_up", "remote_hung_up", "rejected", "no_answer", "superseded", "permit_expired",
     "connection_lost", "signed_out", "remote_restarted"});

template <>
inline constexpr auto enum_names<CallFailureCause> = std::to_array<std::string_view>(
    {"callee_offline", "directory_unavailable", "no_supernode", "no_media_path", "timeout"});

template <>
inline constexpr auto enum_names<CallPolicy> =
    std::to_array<std::string_view>({"anyone", "contacts"});

template <>
inline constexpr auto enum_names<ContactState> =
    std::to_array<std::string_view>({"pending", "mutual"});

template <>
inline constexpr auto enum_names<MissedCallReason> =
    std::to_array<std::string_view>({"offline", "busy", "no_answer"});

}  // namespace cedarline
