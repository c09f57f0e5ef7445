#pragma once

#include <filesystem>
#include <functional>

#include "overlay/environment.hpp"
#include "runtime/files.hpp"

namespace cedarline::runtime {

/// A peer's state directory, with one checksummed file per record. It holds the directory's lock.
class FileStateStore final : public overlay::StateStore {
 public:
  using WarningCallback = std::function<void(const std::string&)>;

  explicit FileStateStore(const std::filesystem::path& directory, WarningCallback on_warning = {});

  /// A corrupt record is absent, with a warning if it is the session: the others are caches. Throws
  /// std::system_error if the file cannot be read.
  std::optional<Bytes> load_record(overlay::StateKey key) override;
  bool store_record(overlay::StateKey key, ByteView record) override;

 private:
  std::filesystem::path directory_;
  DirectoryLock lock_;
  WarningCallback on_warning_;
};

}  // namespace cedarline::runtime
