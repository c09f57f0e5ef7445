// The text forms of configuration values, for files and command-line arguments.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/result.hpp"

namespace cedarline::config {

std::string trim_text(std::string_view text);

/// Parses "90s", "90 s", "-1h", "1.5s" or "1m30s". The units are ns, us, ms, s, m and h.
std::optional<Duration> parse_duration(std::string_view text);
/// The inverse of parse_duration.
std::string format_duration(Duration duration);

/// Parses "host:port", and resolves a host name to its first IPv4 address.
Result<Address> resolve_address(std::string_view text);

std::string format_hex(ByteView bytes);
/// Returns false unless `text` is exactly two hexadecimal digits for each byte of `output`.
bool parse_hex(std::string_view text, MutableByteView output);

/// Returns `text` as a TOML string, with its quotation marks.
std::string quote_string(std::string_view text);

}  // namespace cedarline::config
