#pragma once

#include "directory/store/rocks_store.hpp"

namespace cedarline::migration {

/// Opens a store of any version. One of version 0.2 or earlier is first copied file by file and
/// read in full, once: its table files get page checksums, and its commit record the present
/// format. After a crash, that starts again.
std::unique_ptr<directory::RocksStore> open_store(
    const std::filesystem::path& path,
    std::size_t cache_size = directory::RocksStore::default_cache_size,
    std::uint32_t thread_count = 1);

}  // namespace cedarline::migration
