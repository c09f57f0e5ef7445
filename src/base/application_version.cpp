#include "base/application_version.hpp"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>

namespace cedarline {
namespace {

constexpr int number_count = 4;
constexpr int number_bit_count = 16;

}  // namespace

Result<ApplicationVersion> parse_application_version(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  text = text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
  const char* position = text.data();
  const char* const end = position + text.size();
  std::uint64_t version = 0;
  for (int index = number_count - 1; index >= 0; --index) {
    std::uint16_t number = 0;
    const auto [next, error] = std::from_chars(position, end, number);
    if (error != std::errc() || (next != end && *next != '.')) {
      break;
    }
    version |= std::uint64_t{number} << (index * number_bit_count);
    if (next == end) {
      return ApplicationVersion{version};
    }
    position = next + 1;
  }
  return make_error(
      ErrorCode::invalid_argument,
      "a version is 1 to 4 numbers from 0 to 65535 with dots between, such as 2.10.1");
}

std::string format_application_version(ApplicationVersion version) {
  const auto get_number = [&](int index) {
    return static_cast<std::uint16_t>(static_cast<std::uint64_t>(version) >>
                                      (index * number_bit_count));
  };
  const std::string text = fmt::format("{}.{}.{}", get_number(3), get_number(2), get_number(1));
  return get_number(0) == 0 ? text : fmt::format("{}.{}", text, get_number(0));
}

}  // namespace cedarline
