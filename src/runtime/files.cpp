#include "runtime/files.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/result.hpp"
#include "runtime/clock.hpp"

namespace cedarline::runtime {
namespace {

constexpr Duration lock_retry_interval = 5ms;

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

}  // namespace

bool write_fully(int descriptor, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, contents.data(), contents.size()));
    if (size < 0) {
      return false;
    }
    contents.remove_prefix(size);
  }
  return true;
}

std::optional<std::string> read_file(const std::filesystem::path& path, std::size_t size_max) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    if (errno == ENOENT) {
      return std::nullopt;
    }
    throw_system_error("cannot open " + path.string());
  }
  std::string contents;
  std::array<char, 16384> chunk{};
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), chunk.data(), chunk.size()))) {
    if (size < 0) {
      throw_system_error("cannot read " + path.string());
    }
    contents.append(chunk.data(), size);
    if (contents.size() > size_max) {
      throw std::system_error(
          std::make_error_code(std::errc::file_too_large),
          fmt::format("{} exceeds the limit of {} bytes", path.string(), size_max));
    }
  }
  return contents;
}

std::string get_temporary_path(const std::filesystem::path& path) { return path.string() + ".tmp"; }

void write_temporary_file(const std::filesystem::path& path, std::string_view contents,
                          const WriteOptions& options) {
  const std::string temporary_path = get_temporary_path(path);
  // A file left by a crash may have another mode.
  unlink(temporary_path.c_str());
  absl::Cleanup remove_file = [&] { unlink(temporary_path.c_str()); };
  const Descriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, options.mode));
  if (!file.is_open() || !write_fully(file.get(), contents) ||
      (options.is_durable && fsync(file.get()) != 0)) {
    throw_system_error("cannot write " + path.string());
  }
  std::move(remove_file).Cancel();
}

void rename_temporary_file(const std::filesystem::path& path) {
  const std::string temporary_path = get_temporary_path(path);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) {
    const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
    throw_system_error("cannot write " + path.string());
  }
}

void write_file_atomically(const std::filesystem::path& path, std::string_view contents,
                           const WriteOptions& options) {
  write_temporary_file(path, contents, options);
  rename_temporary_file(path);
  if (options.is_durable) {
    sync_directory(get_parent_directory(path));
  }
}

void sync_directory(const std::filesystem::path& directory) {
  const Descriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_open() || fsync(file.get()) != 0) {
    throw_system_error("cannot sync directory " + directory.string());
  }
}

namespace {

void create_directory_durably(const std::filesystem::path& directory, mode_t mode) {
  if (std::filesystem::is_directory(directory)) {
    return;
  }
  const std::filesystem::path parent = get_parent_directory(directory);
  // The parent of "a/b/" is "a/b": the same directory.
  create_directory_durably(parent, directory.has_filename() ? 0777 : mode);
  if (mkdir(directory.c_str(), mode) != 0 &&
      !(errno == EEXIST && std::filesystem::is_directory(directory))) {
    throw_system_error("cannot create directory " + directory.string());
  }
  sync_directory(parent);
}

}  // namespace

void create_private_directory(const std::filesystem::path& directory) {
  create_directory_durably(directory, 0700);
}

DirectoryLock::~DirectoryLock() {
  if (getpid() == owner_pid_) {
    flock(lock_file_.get(), LOCK_UN);
  }
}

DirectoryLock::DirectoryLock(const std::filesystem::path& directory, Duration timeout)
    : owner_pid_(getpid()) {
  create_private_directory(directory);
  const std::filesystem::path path = directory / "lock";
  lock_file_ = Descriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock_file_.is_open()) {
    throw_system_error("cannot open " + path.string());
  }
  const TimePoint deadline = read_boot_clock() + timeout;
  while (flock(lock_file_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      throw_system_error("cannot lock " + path.string());
    }
    if (read_boot_clock() >= deadline) {
      throw InputError(
          fmt::format("directory {} is in use by another process", directory.string()));
    }
    std::this_thread::sleep_for(lock_retry_interval);
  }
}

}  // namespace cedarline::runtime
