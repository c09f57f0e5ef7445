#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "base/time.hpp"
#include "directory/rpc/control.pb.h"

namespace cedarline::directory {

inline constexpr std::size_t chunk_size_max = std::size_t{1} << 20;
/// For a link whose round trip would limit the rate of smaller chunks.
inline constexpr std::size_t distant_chunk_size_max = std::size_t{32} << 20;
/// An export pins its files on disk, so it is deleted when nobody has read it for this long.
inline constexpr Duration export_idle_timeout = 30s;
inline constexpr std::size_t exports_max = 32;

/// The directories that other replicas may download. Thread-safe. Refusals are rpc::RpcError.
class ExportTable {
 public:
  /// Takes ownership of `directory`, which holds only regular files that no longer change.
  rpc::Manifest add_export(TimePoint now, std::uint64_t export_id,
                           const std::filesystem::path& directory);
  rpc::Chunk read_chunk(TimePoint now, const rpc::ChunkRequest& request);
  void remove_export(std::uint64_t export_id);
  void remove_idle_exports(TimePoint now);

 private:
  struct Export {
    std::filesystem::path directory;
    rpc::Manifest manifest;
    TimePoint last_use_time;
  };

  std::mutex mutex_;
  std::map<std::uint64_t, Export> exports_;
};

}  // namespace cedarline::directory
