#include "api/quoting.hpp"

#include <array>
#include <utility>
#include <vector>

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace cedarline::api {
namespace {

using Replacements = std::vector<std::pair<std::string, std::string>>;

/// The code points that JSON does not escape, but terminals interpret: DEL and the C1 controls,
/// the bidirectional controls, and the line and paragraph separators. Both bounds are inclusive.
constexpr auto escaped_ranges = std::to_array<std::pair<int, int>>(
    {{0x7f, 0x9f}, {0x61c, 0x61c}, {0x200e, 0x200f}, {0x2028, 0x202e}, {0x2066, 0x2069}});

/// Maps the UTF-8 encoding of each code point in `escaped_ranges` to its JSON escape sequence.
Replacements build_escapes() {
  Replacements escapes;
  for (const auto& [first, last] : escaped_ranges) {
    for (int code_point = first; code_point <= last; ++code_point) {
      const std::string escape = fmt::format("\\u{:04x}", code_point);
      escapes.emplace_back(nlohmann::json::parse('"' + escape + '"').get<std::string>(), escape);
    }
  }
  return escapes;
}

}  // namespace

std::string quote_excerpt(std::string_view text) {
  constexpr std::size_t excerpt_size_max = 128;
  return quote_text(text.substr(0, excerpt_size_max));
}

std::string quote_text(std::string_view text) {
  const std::string json =
      nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  static const Replacements escapes = build_escapes();
  return absl::StrReplaceAll(json, escapes);
}

}  // namespace cedarline::api
