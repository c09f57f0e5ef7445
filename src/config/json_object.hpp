#pragma once

#include <string_view>

#include <nlohmann/json.hpp>

#include "base/result.hpp"

namespace cedarline::config {

inline constexpr int json_depth_max = 16;

/// Parses a line that holds one JSON object, of which no byte and no member is ignored. The error
/// never quotes a value, which may be a password.
Result<nlohmann::json> parse_json_object(std::string_view line);

}  // namespace cedarline::config
