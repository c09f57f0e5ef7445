#include "config/values.hpp"

#include <netdb.h>

#include <sstream>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <sodium/utils.h>
#include <toml++/toml.h>

#include "runtime/sockets.hpp"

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
  const std::size_t colon = text.rfind(':');
  const std::string host = trim_text(text.substr(0, colon));
  std::uint32_t port = 0;
  if (colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port > UINT16_MAX) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("expected \"host:port\" with a port of at most 65535, found {:?}", text));
  }
  // The resolver would accept "10.1" and octal fields, and ask DNS about "10.0.0.256".
  if (host.find_first_not_of("0123456789.") == std::string::npos) {
    if (const auto address = parse_address(fmt::format("{}:{}", host, port))) {
      return *address;
    }
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{:?} is not an IPv4 address", host));
  }
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    return make_error(
        ErrorCode::unavailable,
        fmt::format("cannot resolve host {:?} to an IPv4 address: {}", host, gai_strerror(error)));
  }
  const Address address = runtime::to_address(*reinterpret_cast<sockaddr_in*>(results->ai_addr));
  freeaddrinfo(results);
  return Address{address.ip, static_cast<std::uint16_t>(port)};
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
