#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace cedarline::directory {

/// CRC-32C of the bytes that gave `previous_crc`, followed by `data`.
std::uint32_t compute_crc32c(std::string_view data, std::uint32_t previous_crc = 0);

/// CRC-64/XZ.
std::uint64_t compute_crc64(std::string_view data);

void append_checksum(std::string& data);

/// The inverse of append_checksum. Returns false if the checksum does not match.
bool strip_checksum(std::string& data);

}  // namespace cedarline::directory
