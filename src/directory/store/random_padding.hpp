#pragma once

#include <memory>

#include <rocksdb/compaction_filter.h>

namespace cedarline::directory {

/// A small table file has too few entries for random block boundaries. The commit record is the
/// first entry of each flush, so a padding of random size moves the end of the first block and
/// every later one. Each flush and compaction draws that size again.
std::shared_ptr<rocksdb::CompactionFilterFactory> create_random_padding();

}  // namespace cedarline::directory
