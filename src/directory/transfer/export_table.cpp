#include "directory/transfer/export_table.hpp"

#include <fstream>
#include <utility>

#include "directory/disk/checksum.hpp"
#include "directory/rpc/channel.hpp"
#include "directory/store/table_file.hpp"

namespace cedarline::directory {

namespace fs = std::filesystem;

rpc::Manifest ExportTable::add_export(TimePoint now, std::uint64_t export_id,
                                      const fs::path& directory) {
  rpc::Manifest manifest;
  manifest.set_export_id(export_id);
  for (const auto& entry : fs::directory_iterator(directory)) {
    rpc::Manifest::File& file = *manifest.add_files();
    file.set_name(entry.path().filename());
    file.set_size(entry.file_size());
    file.set_tail_checksum(read_tail_checksum(entry.path()));
  }
  const std::scoped_lock lock(mutex_);
  if (exports_.size() >= exports_max) {
    fs::remove_all(directory);
    throw rpc::RpcError({grpc::RESOURCE_EXHAUSTED, "exports_max transfers are in progress"});
  }
  exports_[export_id] = {directory, manifest, now};
  return manifest;
}

rpc::Chunk ExportTable::read_chunk(TimePoint now, const rpc::ChunkRequest& request) {
  std::unique_lock lock(mutex_);
  const auto entry = exports_.find(request.export_id());
  if (entry == exports_.end() ||
      std::cmp_greater_equal(request.file_index(), entry->second.manifest.files_size())) {
    throw rpc::RpcError({grpc::NOT_FOUND, "unknown export_id or file_index"});
  }
  entry->second.last_use_time = now;
  const auto file = entry->second.manifest.files(static_cast<int>(request.file_index()));
  std::ifstream input(entry->second.directory / file.name(), std::ios::binary);
  lock.unlock();

  rpc::Chunk chunk;
  std::string& data = *chunk.mutable_data();
  const std::size_t size_max =
      request.size_max() == 0 ? chunk_size_max
                              : std::min<std::size_t>(request.size_max(), distant_chunk_size_max);
  data.resize(std::min(size_max, file.size() - std::min(file.size(), request.offset())));
  input.seekg(static_cast<std::streamoff>(request.offset()));
  if (data.empty() || !input.read(data.data(), std::ssize(data))) {
    throw rpc::RpcError({grpc::NOT_FOUND, "cannot read " + file.name() + " at this offset"});
  }
  chunk.set_crc32c(compute_crc32c(data));
  return chunk;
}

void ExportTable::remove_export(std::uint64_t export_id) {
  std::unique_lock lock(mutex_);
  const auto entry = exports_.extract(export_id);
  lock.unlock();
  if (entry) {
    fs::remove_all(entry.mapped().directory);
  }
}

void ExportTable::remove_idle_exports(TimePoint now) {
  std::vector<std::uint64_t> idle_ids;
  std::unique_lock lock(mutex_);
  for (const auto& [export_id, entry] : exports_) {
    if (now - entry.last_use_time > export_idle_timeout) {
      idle_ids.push_back(export_id);
    }
  }
  lock.unlock();
  for (const std::uint64_t export_id : idle_ids) {
    remove_export(export_id);
  }
}

}  // namespace cedarline::directory
