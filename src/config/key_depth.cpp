#include "config/key_depth.hpp"

#include <algorithm>
#include <vector>

#include <fmt/format.h>

#include "base/result.hpp"

namespace cedarline::config {
namespace {

constexpr std::size_t dots_max = 1000;

/// Returns the offset of the last quote of the string that starts at `offset`.
std::size_t skip_string(std::string_view text, std::size_t offset) {
  const char quote = text[offset];
  const bool is_multiline = text.substr(offset, 3) == std::string(3, quote);
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  for (offset += delimiter.size(); offset < text.size(); ++offset) {
    if (text.substr(offset).starts_with(delimiter)) {
      // The contents may end with quotes.
      return is_multiline ? std::min(text.find_first_not_of(quote, offset), text.size()) - 1
                          : offset;
    }
    offset += quote == '"' && text[offset] == '\\' ? 1 : 0;
  }
  return text.size();
}

}  // namespace

void check_key_depth(std::string_view text, const std::string& source_name) {
  std::size_t dot_count = 0;
  // Its value at each open bracket.
  std::vector<std::size_t> outer_counts{0};
  for (std::size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '"' || character == '\'') {
      offset = skip_string(text, offset);
    } else if (character == '#') {
      offset = std::min(text.find('\n', offset), text.size()) - 1;
    } else if (character == '[' || character == '{') {
      outer_counts.push_back(dot_count);
    } else if ((character == ']' || character == '}') && outer_counts.size() > 1) {
      outer_counts.pop_back();
    } else if (character == ',' || character == '\n') {
      dot_count = outer_counts.back();
    } else if (character == '.' && ++dot_count > dots_max) {
      throw InputError(fmt::format("{}:{}: the keys of one value exceed the limit of {} dots",
                                   source_name,
                                   1 + std::ranges::count(text.substr(0, offset), '\n'), dots_max));
    }
  }
}

}  // namespace cedarline::config
