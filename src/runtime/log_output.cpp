#include "runtime/log_output.hpp"

#include <fcntl.h>

#include <array>
#include <mutex>

#include <fmt/format.h>

#include "runtime/standard_stream.hpp"
#include "runtime/termination_signal.hpp"

namespace cedarline::runtime {
namespace {

/// Only the first write of a stall waits.
constexpr Duration stall_timeout = 100ms;

bool try_write(std::string_view text, Duration timeout) {
  while (!text.empty() && wait_until_writable(STDERR_FILENO, timeout)) {
    if (const ssize_t size = write_prefix(STDERR_FILENO, text); size >= 0) {
      text.remove_prefix(size);
    } else if (errno != EINTR) {
      break;
    }
  }
  return text.empty();
}

void forward_output(const Descriptor& read_end) {
  // The capacity of a pipe, so that no line is split.
  std::array<char, std::size_t{64} << 10> buffer{};
  ssize_t size = 0;
  while ((size = TEMP_FAILURE_RETRY(read(read_end.get(), buffer.data(), buffer.size()))) > 0) {
    write_log({buffer.data(), static_cast<std::size_t>(size)});
  }
}

}  // namespace

void write_log(std::string_view text) {
  static std::mutex mutex;
  static std::size_t dropped_size = 0;
  const std::scoped_lock lock(mutex);
  if (dropped_size > 0 &&
      try_write(fmt::format("\ncedarline: dropped up to {} bytes of this log\n", dropped_size),
                {})) {
    dropped_size = 0;
  }
  if (dropped_size > 0 || !try_write(text, stall_timeout)) {
    dropped_size += text.size();
  }
}

LogPipe::LogPipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw_system_error("cannot create a pipe");
  }
  write_end_ = Descriptor(ends[1]);
  reader_ = std::jthread([read_end = Descriptor(ends[0])] { forward_output(read_end); });
}

std::filesystem::path LogPipe::get_path() const {
  return fmt::format("/proc/self/fd/{}", write_end_.get());
}

}  // namespace cedarline::runtime
