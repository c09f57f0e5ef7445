#pragma once

#include <cstdint>
#include <type_traits>

#include "cedarline/types.hpp"

namespace cedarline {

/// A hash of the normalized user name (crypto/user_name.hpp), so no lookup precedes a request.
enum class UserId : std::uint64_t {};

/// Chosen by the application to match a reply to its command.
enum class CommandId : std::uint64_t {};

template <typename Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

}  // namespace cedarline
