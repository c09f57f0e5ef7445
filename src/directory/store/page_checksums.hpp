// RocksDB 7.8's block checksums do not depend on the file, and successive compactions write nearly
// equal files. After a lost write, a reused disk block would so hold a valid, outdated table block.
//
// Each table file therefore ends in a trailer that RocksDB does not see:
//
//   contents | CRC-32C of each 4 KiB page of them | their size | CRC-32C of the trailer | magic
//
// Each read verifies its pages. A stale trailer fails on the current pages, and a file that is
// stale as a whole fails RocksDB's comparison of its unique id with the MANIFEST. A file of an
// earlier version has no trailer, and is read as it is until migration::open_store adds one. With
// a damaged trailer, a file fails its checksum or differs from the size in the MANIFEST.
#pragma once

#include <rocksdb/env.h>

namespace cedarline::directory {

/// The default environment, with that format. It is never destroyed.
rocksdb::Env* get_page_checksum_environment();

}  // namespace cedarline::directory
