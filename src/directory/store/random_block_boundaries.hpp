#pragma once

#include <memory>

#include <rocksdb/flush_block_policy.h>

namespace cedarline::directory {

/// RocksDB 7.8's block checksums do not depend on the file, and successive compactions write nearly
/// equal files. After a lost write, a reused disk block would so hold a valid, outdated table
/// block. With random boundaries, it is not one at the offset and size that the new file's index
/// names.
std::shared_ptr<rocksdb::FlushBlockPolicyFactory> create_random_block_boundaries();

}  // namespace cedarline::directory
