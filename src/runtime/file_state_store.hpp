#pragma once

#include <filesystem>

#include "overlay/environment.hpp"
#include "runtime/files.hpp"

namespace cedarline::runtime {

/// A peer's state directory, with one checksummed file per record. It holds the directory's lock.
class FileStateStore final : public overlay::StateStore {
 public:
  explicit FileStateStore(const std::filesystem::path& directory);

  /// A corrupt record is absent. Throws std::system_error if the file cannot be read.
  std::optional<Bytes> load_record(overlay::StateKey key) override;
  bool store_record(overlay::StateKey key, ByteView record) override;

 private:
  std::filesystem::path directory_;
  DirectoryLock lock_;
};

}  // namespace cedarline::runtime
