#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "directory/store/rocks_store.hpp"

namespace cedarline::directory {

/// Creates a store by external sorting: runs become table files, which compactions merge.
class StoreBuilder {
 public:
  /// Keys and values, in any order.
  using Run = std::vector<std::pair<Bytes, Bytes>>;

  StoreBuilder(std::filesystem::path directory, std::uint32_t thread_count);
  ~StoreBuilder();

  /// Thread-safe. Of equal keys, one is kept.
  void add_run(Run run);

  /// Merges the runs and closes the store.
  void finish_store(const recovery::StorePosition& position);

 private:
  std::string write_table_file(std::span<const Run::value_type> pairs);

  std::filesystem::path directory_;
  std::unique_ptr<Database> database_;
  std::atomic<std::uint32_t> run_count_ = 0;
  std::atomic<bool> is_partitioned_ = false;
};

}  // namespace cedarline::directory
