// In a table file without page checksums, the footer has no checksum. RocksDB allocates each block
// that it names before it reads the block, so a damaged size would throw std::bad_alloc, in some
// threads without a handler.
#pragma once

#include <filesystem>

namespace cedarline::directory {

/// Throws CorruptStoreError if the footer names a block that is larger than the file. RocksDB
/// reports any other defect, and ignores an unfinished file.
void check_table_footer(const std::filesystem::path& path);
void check_table_footers(const std::filesystem::path& directory);

}  // namespace cedarline::directory
