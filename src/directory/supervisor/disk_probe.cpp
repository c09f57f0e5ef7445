#include "directory/supervisor/disk_probe.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "directory/disk/data_directory.hpp"
#include "runtime/clock.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration probe_interval = 2s;
/// Also the alignment of a direct read.
constexpr std::size_t read_size = 4096;

/// In order of age. Empty while `directory` is absent, or is being replaced.
std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory,
                                              std::string_view extension) try {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == extension) {
      paths.push_back(entry.path());
    }
  }
  std::ranges::sort(paths);
  return paths;
} catch (const std::filesystem::filesystem_error&) {
  return {};
}

}  // namespace

DiskProbe::DiskProbe(std::filesystem::path directory, std::filesystem::path log_path)
    : directory_(std::move(directory)),
      log_path_(std::move(log_path)),
      thread_([this](const std::stop_token& stop_token) {
        do {
          start_time_ = runtime::read_boot_clock();
          probe_disk();
          probe_log();
          probe_store();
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

void DiskProbe::probe_log() {
  if (const auto wals = list_files(log_path_ / "member/wal", ".wal"); !wals.empty()) {
    probe_file(wals.back());
    probe_file(log_path_ / "member/snap/db");
  }
}

void DiskProbe::probe_store() {
  const std::filesystem::path store_path = DataDirectory(directory_).get_store_path();
  if (const auto wals = list_files(store_path, ".log"); !wals.empty()) {
    probe_file(wals.back());
  }
  if (const auto tables = list_files(store_path, ".sst"); !tables.empty()) {
    probe_file(tables[table_index_++ % tables.size()]);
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
