#pragma once

#include <dirent.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <set>

namespace cedarline::directory {

/// etcd replaces the database of a voter that is far behind with the leader's, which may be
/// damaged. The gate is closed from the arrival of such a snapshot until its verification, and
/// meanwhile the member's output is held, so no commit depends on the unverified copy. Thread-safe.
class SnapshotGate {
 public:
  /// The inodes of the member's database and of the snapshots that it has yet to install.
  using Databases = std::set<ino_t>;

  /// Whether the log may hold a snapshot that was never verified. Damage in it is then the
  /// sender's.
  static bool is_marked(const std::filesystem::path& log_path);

  /// Takes the member's present databases as verified.
  void watch_log(const std::filesystem::path& log_path);
  void stop_watching();

  /// It sees a snapshot before etcd can acknowledge it, and then marks the log.
  bool is_closed();
  Databases list_databases();
  /// `verified` is a result of list_databases from before the verification.
  void accept_databases(Databases verified);

 private:
  Databases read_databases();

  std::mutex mutex_;
  std::filesystem::path log_path_;
  std::unique_ptr<DIR, int (*)(DIR*)> directory_{nullptr, closedir};
  Databases verified_;
  bool is_marked_ = false;
};

}  // namespace cedarline::directory
