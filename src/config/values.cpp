#include "config/values.hpp"

#include <sstream>

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <sodium/utils.h>
#include <toml++/toml.h>

#include "config/named_address.hpp"

namespace cedarline::config {
namespace {

/// Sums of a few durations and a clock reading stay within 64 bits of nanoseconds.
constexpr absl::Duration duration_magnitude_max = absl::Hours(24 * 365 * 50);

/// Removes white space, except where that would join two numbers or two units: "1 0s" is not 10s.
std::string remove_unit_spaces(std::string_view text) {
  std::string compact;
  bool follows_space = false;
  for (const char character : text) {
    if (absl::ascii_isspace(character)) {
      follows_space = !compact.empty();
      continue;
    }
    if (follows_space && absl::ascii_isalpha(character) == absl::ascii_isalpha(compact.back())) {
      compact += ' ';
    }
    compact += character;
    follows_space = false;
  }
  return compact;
}

}  // namespace

std::string trim_text(std::string_view text) {
  std::string trimmed(text);
  absl::StripAsciiWhitespace(&trimmed);
  return trimmed;
}

std::optional<Duration> parse_duration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(absl::AsciiStrToLower(remove_unit_spaces(text)), &duration) ||
      absl::AbsDuration(duration) > duration_magnitude_max) {
    return std::nullopt;
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string format_duration(Duration duration) {
  return duration == Duration{} ? "0s" : absl::FormatDuration(absl::FromChrono(duration));
}

Result<Address> resolve_address(std::string_view text) {
  return parse_named_address(text).and_then(resolve_named_address);
}

std::string format_hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

bool parse_hex(std::string_view text, MutableByteView output) {
  return text.size() == 2 * output.size() &&
         sodium_hex2bin(output.data(), output.size(), text.data(), text.size(), nullptr, nullptr,
                        nullptr) == 0;
}

std::string quote_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream quoted;
  quoted << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return quoted.str();
}

}  // namespace cedarline::config
