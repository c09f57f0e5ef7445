#include "directory/replica/runtime_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "base/result.hpp"
#include "directory/disk/media_error.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {

RuntimeDirectory::RuntimeDirectory(const std::filesystem::path& configured_path)
    : path_(configured_path) {
  try {
    lock_.emplace(configured_path);
  } catch (const std::system_error& error) {
    if (!is_media_error(error.what())) {
      throw;
    }
    read_only_lock_ =
        runtime::Descriptor(open((configured_path / "lock").c_str(), O_RDONLY | O_CLOEXEC));
    std::string pattern = "/dev/shm/cedarline-XXXXXX";
    if (flock(read_only_lock_.get(), LOCK_EX | LOCK_NB) != 0 ||
        mkdtemp(pattern.data()) == nullptr) {
      throw;
    }
    log_failure("runtime_dir_failed", error.what());
    path_ = pattern;
  }
}

void RuntimeDirectory::check_intact() const {
  // Any other error is a fault of the disk, which a restart would not repair.
  std::error_code error;
  if (lock_ && !std::filesystem::exists(path_ / "lock", error) && !error) {
    throw InputError(path_.string() + ": runtime_dir was deleted; start the replica again");
  }
}

RuntimeDirectory::~RuntimeDirectory() {
  if (!lock_) {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }
}

}  // namespace cedarline::directory
