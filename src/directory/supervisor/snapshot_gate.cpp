#include "directory/supervisor/snapshot_gate.hpp"

#include <algorithm>

#include "directory/supervisor/event_log.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr const char* marker_name = "unverified-snapshot";

}  // namespace

bool SnapshotGate::is_marked(const fs::path& log_path) {
  return fs::exists(log_path / marker_name);
}

void SnapshotGate::watch_log(const fs::path& log_path) {
  const std::scoped_lock lock(mutex_);
  const fs::path path = log_path / "member/snap";
  directory_.reset(opendir(path.c_str()));
  if (!directory_) {
    runtime::throw_system_error(path.string());
  }
  log_path_ = log_path;
  verified_ = read_databases();
  is_marked_ = false;
}

void SnapshotGate::stop_watching() {
  const std::scoped_lock lock(mutex_);
  directory_.reset();
}

bool SnapshotGate::is_closed() {
  const std::scoped_lock lock(mutex_);
  if (Databases databases = read_databases(); std::ranges::includes(verified_, databases)) {
    verified_ = std::move(databases);  // A later snapshot may reuse the inode of a deleted one.
    return is_marked_ && directory_;
  }
  if (!std::exchange(is_marked_, true)) {
    try {
      runtime::write_file_atomically(log_path_ / marker_name, "");
    } catch (const std::system_error& error) {
      log_failure("snapshot_marking_failed", error.what());
    }
  }
  return true;
}

SnapshotGate::Databases SnapshotGate::list_databases() {
  const std::scoped_lock lock(mutex_);
  return read_databases();
}

void SnapshotGate::accept_databases(Databases verified) {
  const std::scoped_lock lock(mutex_);
  verified_ = std::move(verified);
  if (std::ranges::includes(verified_, read_databases())) {
    fs::remove(log_path_ / marker_name);
    runtime::sync_directory(log_path_);
    is_marked_ = false;
  }
}

// etcd names a complete snapshot INDEX.snap.db before Raft sees it, and later renames it to db.
SnapshotGate::Databases SnapshotGate::read_databases() {
  Databases databases;
  if (directory_) {
    rewinddir(directory_.get());
    while (const dirent* const entry = readdir(directory_.get())) {
      if (std::string_view(entry->d_name).ends_with("db")) {
        databases.insert(entry->d_ino);
      }
    }
  }
  return databases;
}

}  // namespace cedarline::directory
