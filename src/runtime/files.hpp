// Each function throws std::system_error with the path and the cause.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::runtime {

inline constexpr std::size_t default_file_size_max = std::size_t{64} << 20;
/// How long a killed process may take to exit and release its locks and ports.
inline constexpr Duration process_exit_timeout = 2s;

/// Returns nothing if the file does not exist. A file above `size_max` bytes is an error.
std::optional<std::string> read_file(const std::filesystem::path& path,
                                     std::size_t size_max = default_file_size_max);

/// Writes to a blocking descriptor. Returns false, with errno set, instead of throwing.
bool write_fully(int descriptor, std::string_view contents);

struct WriteOptions {
  mode_t mode = 0600;
  /// Off: a power loss may leave the previous contents or a truncated file.
  bool is_durable = true;
};

/// Replaces `path` by renaming "`path`.tmp", so one path has one writer at a time.
void write_file_atomically(const std::filesystem::path& path, std::string_view contents,
                           const WriteOptions& options = {});

/// The two steps of write_file_atomically. The second does not sync the directory.
void write_temporary_file(const std::filesystem::path& path, std::string_view contents,
                          const WriteOptions& options);
void rename_temporary_file(const std::filesystem::path& path);
std::string get_temporary_path(const std::filesystem::path& path);

/// Makes the creation, renaming and removal of the directory's entries durable.
void sync_directory(const std::filesystem::path& directory);

/// Creates `directory` with mode 0700, and its missing parents, durably. It may exist already.
void create_private_directory(const std::filesystem::path& directory);

/// Exclusive use of a directory, which it creates, until destruction or the death of the process.
class DirectoryLock {
 public:
  /// Throws InputError if another process holds the lock for longer than `timeout`.
  explicit DirectoryLock(const std::filesystem::path& directory,
                         Duration timeout = process_exit_timeout);
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  /// Releases the lock although a forked child has a copy of the descriptor. In that child, it
  /// releases nothing.
  ~DirectoryLock();

 private:
  Descriptor lock_file_;
  pid_t owner_pid_;
};

}  // namespace cedarline::runtime
