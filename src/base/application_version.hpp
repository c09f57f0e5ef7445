// The version of the application that embeds a client.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.hpp"

namespace cedarline {

/// Up to four numbers of 16 bits each, the most significant first.
enum class ApplicationVersion : std::uint64_t {
  unspecified = 0,
  /// Of the operator's supernodes and probes, which no minimum version refuses.
  infrastructure = UINT64_MAX,
};

/// Parses "2", "2.10" or "2.10.0.4711". Missing numbers are 0.
Result<ApplicationVersion> parse_application_version(std::string_view text);
/// Returns three numbers, or four if the last is not 0.
std::string format_application_version(ApplicationVersion version);

}  // namespace cedarline
