#include "directory/supervisor/disk_probe.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/clock.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration probe_interval = 2s;

}  // namespace

DiskProbe::DiskProbe(std::filesystem::path directory, std::filesystem::path log_path)
    : directory_(std::move(directory)),
      log_path_(std::move(log_path)),
      thread_([this](const std::stop_token& stop_token) {
        do {
          start_time_ = runtime::read_boot_clock();
          probe_disk();
          probe_log();
          start_time_ = no_deadline;
        } while (runtime::sleep_unless_stopped(stop_token, probe_interval));
      }) {}

Duration DiskProbe::get_wait_duration() const {
  const TimePoint now = runtime::read_boot_clock();
  return now - std::min(now, start_time_.load());
}

// A new timestamp needs the disk as any write does, but neither a file nor free space.
void DiskProbe::probe_disk() {
  std::error_code error;
  if (const auto space = std::filesystem::space(directory_, error); !error) {
    free_space_ = space.available;
  }
  const runtime::Descriptor directory(open(directory_.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (directory.is_open() && futimens(directory.get(), nullptr) == 0) {
    fsync(directory.get());
  }
}

// If only one region of the disk hangs, a second sync of a file waits for the same write as etcd.
// Linux reports a failed write to each open descriptor, so etcd still learns of it.
void DiskProbe::probe_log() try {
  std::filesystem::path newest_wal;
  for (const auto& entry : std::filesystem::directory_iterator(log_path_ / "member/wal")) {
    if (entry.path().extension() == ".wal") {
      newest_wal = std::max(newest_wal, entry.path());
    }
  }
  for (const std::filesystem::path& path : {newest_wal, log_path_ / "member/snap/db"}) {
    start_time_ = runtime::read_boot_clock();
    if (const runtime::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC)); file.is_open()) {
      fdatasync(file.get());
    }
  }
} catch (const std::filesystem::filesystem_error&) {
  return;  // There is no log, or it is being replaced.
}

}  // namespace cedarline::directory
