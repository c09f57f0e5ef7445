#include "api/quoting.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace cedarline::api {

std::string quote_excerpt(std::string_view text) {
  constexpr std::size_t excerpt_size_max = 128;
  return quote_text(text.substr(0, excerpt_size_max));
}

std::string quote_text(std::string_view text) {
  const std::string json =
      nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  // JSON escapes neither U+007F nor U+0080 to U+009F, which terminals interpret too.
  std::string quoted;
  for (const unsigned char byte : json) {
    const bool is_c1_control = byte < 0xa0 && quoted.ends_with('\xc2');
    if (is_c1_control) {
      quoted.pop_back();
    }
    if (is_c1_control || byte == 0x7f) {
      quoted += fmt::format("\\u{:04x}", unsigned{byte});
    } else {
      quoted += static_cast<char>(byte);
    }
  }
  return quoted;
}

}  // namespace cedarline::api
