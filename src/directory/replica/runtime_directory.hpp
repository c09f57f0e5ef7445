#pragma once

#include "runtime/files.hpp"

namespace cedarline::directory {

/// Locks a replica's runtime_dir. If its file system has failed, the sockets go to a temporary
/// directory in memory, because the other replicas need this one's offer.
class RuntimeDirectory {
 public:
  /// Throws InputError if another process uses `configured_path`.
  explicit RuntimeDirectory(const std::filesystem::path& configured_path);
  ~RuntimeDirectory();

  const std::filesystem::path& get_path() const { return path_; }
  /// Throws InputError if the directory was deleted or emptied, and with it the lock and sockets.
  void check_intact() const;

 private:
  std::filesystem::path path_;
  std::optional<runtime::DirectoryLock> lock_;
  /// Takes the place of `lock_`, which needs write access.
  runtime::Descriptor read_only_lock_;
};

}  // namespace cedarline::directory
