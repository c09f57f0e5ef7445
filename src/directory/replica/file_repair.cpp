#include "directory/replica/file_repair.hpp"

#include <sys/stat.h>

#include "directory/disk/data_directory.hpp"
#include "directory/disk/media_error.hpp"
#include "directory/replica/file_copy.pb.h"
#include "directory/supervisor/event_log.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

/// No text has such a run of zero bytes, even in UTF-32.
constexpr std::size_t zeroed_size_min = 16;

fs::path get_copy_path(const fs::path& path) {
  const fs::path target = fs::weakly_canonical(path);
  return target.parent_path() / ("." + target.filename().string() + ".copy");
}

/// Returns nothing if the file is missing. The contents are empty after a media error.
std::optional<FileCopy> read_current_file(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) {
    return std::nullopt;
  }
  FileCopy file;
  file.set_mode(status.st_mode & ACCESSPERMS);
  // With whole seconds, two edits could have the same time.
  if (status.st_ctim.tv_nsec != 0) {
    file.set_change_time_ns(status.st_ctim.tv_sec * std::nano::den + status.st_ctim.tv_nsec);
  }
  try {
    file.set_contents(runtime::read_file(path).value_or(""));
  } catch (const std::system_error& error) {
    if (!is_media_error(error.what())) {
      throw;
    }
  }
  return file;
}

bool is_damaged(const FileCopy& file, const FileCopy& copy) {
  return file.contents().empty() ||
         file.contents().find(std::string(zeroed_size_min, '\0')) != std::string::npos ||
         (file.change_time_ns() != 0 && file.change_time_ns() == copy.change_time_ns() &&
          file.contents() != copy.contents());
}

}  // namespace

void save_file_copy(const fs::path& path) try {
  const fs::path copy_path = get_copy_path(path);
  FileCopy copy;
  read_record_file(copy_path, copy);
  const std::optional<FileCopy> file = read_current_file(path);
  if (file && !is_damaged(*file, copy) && file->SerializeAsString() != copy.SerializeAsString()) {
    // If the write fails, no outdated copy may remain.
    fs::remove(copy_path);
    write_record_file(copy_path, *file);
  }
} catch (const std::system_error& error) {
  log_failure("file_copy_failed", error.what());
}

void repair_file(const fs::path& path) try {
  const std::optional<FileCopy> file = read_current_file(path);
  if (FileCopy copy;
      file && read_record_file(get_copy_path(path), copy) && is_damaged(*file, copy)) {
    runtime::write_file_atomically(fs::canonical(path), copy.contents());
    fs::permissions(path, static_cast<fs::perms>(copy.mode()));
    log_failure("file_repaired", path.string() + " was damaged; it is now as it was last loaded");
  }
} catch (const std::system_error& error) {
  log_failure("file_repair_failed", error.what());
}

}  // namespace cedarline::directory
