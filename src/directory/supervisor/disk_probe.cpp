#include "directory/supervisor/disk_probe.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <tuple>

#include "runtime/clock.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration probe_interval = 2s;
/// Also the alignment of a direct read.
constexpr std::size_t read_size = 4096;

/// Empty while `directory` is absent, or is being replaced.
std::filesystem::path find_newest_file(const std::filesystem::path& directory,
                                       std::string_view extension) try {
  std::filesystem::path newest;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    newest = entry.path().extension() == extension ? std::max(newest, entry.path()) : newest;
  }
  return newest;
} catch (const std::filesystem::filesystem_error&) {
  return {};
}

/// A new timestamp needs the disk as any write does, but neither a file nor free space. Returns
/// false if the directory cannot be changed.
bool sync_timestamp(const std::filesystem::path& path) {
  const runtime::Descriptor directory(open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || futimens(directory.get(), nullptr) != 0) {
    return false;
  }
  fsync(directory.get());
  return true;
}

}  // namespace

DiskProbe::DiskProbe(const DataDirectory& directory, const std::filesystem::path& runtime_directory)
    : directory_(directory), thread_([this, runtime_directory](const std::stop_token& stop_token) {
        do {
          start_time_ = runtime::read_boot_clock();
          probe_disk();
          probe_file(find_newest_file(directory_.get_log_path() / "member/wal", ".wal"));
          probe_file(directory_.get_log_path() / "member/snap/db");
          probe_file(find_newest_file(directory_.get_store_path(), ".log"));
          // Each start of the member replaces its sockets there.
          start_time_ = runtime::read_boot_clock();
          sync_timestamp(runtime_directory);
          start_time_ = no_deadline;
        } while (runtime::sleep_unless_stopped(stop_token, probe_interval));
      }) {}

Duration DiskProbe::get_wait_duration() const {
  const TimePoint now = runtime::read_boot_clock();
  return now - std::min(now, start_time_.load());
}

void DiskProbe::probe_disk() {
  std::error_code error;
  if (const auto space = std::filesystem::space(directory_.get_root(), error); !error) {
    free_space_ = space.available;
  }
  if (sync_timestamp(directory_.get_root())) {
    sync_durations_.modify([&](auto& durations) {
      std::shift_right(durations.begin(), durations.end(), 1);
      durations.front() = get_wait_duration();
    });
  }
}

// If only one region of the disk hangs, a second sync of a file waits for the same write as its
// writer. Linux reports a failed write to each open descriptor, so the writer still learns of it.
void DiskProbe::probe_file(const std::filesystem::path& path) {
  start_time_ = runtime::read_boot_clock();
  const runtime::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return;
  }
  fdatasync(file.get());
  // Past the page cache, unless the file system refuses that.
  fcntl(file.get(), F_SETFL, O_DIRECT);
  alignas(read_size) std::array<char, read_size> buffer{};
  std::ignore = pread(file.get(), buffer.data(), buffer.size(), 0);
}

}  // namespace cedarline::directory
