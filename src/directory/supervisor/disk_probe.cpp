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

DiskProbe::DiskProbe(std::filesystem::path directory)
    : directory_(std::move(directory)), thread_([this](const std::stop_token& stop_token) {
        do {
          start_time_ = runtime::read_boot_clock();
          probe_disk();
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

}  // namespace cedarline::directory
