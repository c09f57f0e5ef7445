// Identifies and verifies one table file by its trailer (page_checksums.hpp), without its store.
#pragma once

#include <cstdint>
#include <filesystem>

namespace cedarline::directory {

/// Returns a CRC-64 of the file's last bytes, which depend on all its pages. Returns 0 if `path` is
/// no table file, or cannot be read.
std::uint64_t read_tail_checksum(const std::filesystem::path& path);

/// Compares each page with its checksum. Throws CorruptStoreError, also if there is no trailer.
void verify_table_pages(const std::filesystem::path& path);

}  // namespace cedarline::directory
