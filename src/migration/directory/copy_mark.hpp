#pragma once

#include "directory/store/rocks_store.hpp"

namespace cedarline::migration {

/// Version 0.2 marks a copy of an unconfirmed store with a file in `store_path`. Moves that mark
/// into the commit record of `store`.
void convert_copy_mark(const std::filesystem::path& store_path, directory::RocksStore& store);

}  // namespace cedarline::migration
