#include "directory/disk/data_directory.hpp"

#include <fcntl.h>

#include <algorithm>

#include <fmt/format.h>

#include "base/result.hpp"
#include "directory/disk/checksum.hpp"
#include "directory/disk/media_error.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr char record_format_version = 1;
constexpr const char* generation_file_name = "generation";
constexpr const char* scratch_directory_name = "scratch";

fs::path get_predecessor_path(const fs::path& target) { return target.string() + ".old"; }

void sync_path(const fs::path& path) {
  const runtime::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || fsync(file.get()) != 0) {
    runtime::throw_system_error(path.string());
  }
}

void restore_predecessor(const fs::path& target) {
  find_installed_directory(target);
  fs::remove_all(get_predecessor_path(target));
}

}  // namespace

void DataDirectory::clean_up() const {
  runtime::create_private_directory(root_);
  restore_predecessor(get_log_path());
  restore_predecessor(get_store_path());
  fs::remove_all(root_ / scratch_directory_name);
}

bool DataDirectory::has_contents() const {
  return fs::exists(get_log_path()) || fs::exists(get_store_path());
}

void DataDirectory::archive_paths(const std::vector<fs::path>& paths) const {
  if (std::ranges::none_of(paths, [](const fs::path& path) { return fs::exists(path); })) {
    return;
  }
  fs::path archive_path;
  for (int number = 1; archive_path.empty() || fs::exists(archive_path); ++number) {
    archive_path = root_ / fmt::format("replaced-{}", number);
  }
  runtime::create_private_directory(archive_path);
  for (const fs::path& path : paths) {
    if (fs::exists(path)) {
      fs::rename(path, archive_path / path.filename());
    }
  }
  sync_path(archive_path);
  sync_path(root_);
}

fs::path DataDirectory::get_scratch_path(const std::string& name) const {
  return root_ / scratch_directory_name / name;
}

fs::path DataDirectory::reset_scratch_path(const std::string& name) const {
  fs::path path = get_scratch_path(name);
  fs::remove_all(path);
  fs::create_directories(path.parent_path());
  return path;
}

std::uintmax_t DataDirectory::get_free_space() const {
  std::error_code error;
  const fs::space_info space = fs::space(root_, error);
  return error ? 0 : space.available;
}

void DataDirectory::create_root() const {
  // A failure shows as a disk without free space.
  std::error_code ignored;
  fs::create_directories(root_, ignored);
}

bool find_installed_directory(const fs::path& target) {
  if (const fs::path predecessor = get_predecessor_path(target);
      !fs::exists(target) && fs::exists(predecessor)) {
    fs::rename(predecessor, target);
  }
  return fs::exists(target);
}

void install_directory(const fs::path& source, const fs::path& target) {
  for (const auto& entry : fs::recursive_directory_iterator(source)) {
    sync_path(entry.path());
  }
  sync_path(source);
  restore_predecessor(target);
  const fs::path predecessor = get_predecessor_path(target);
  if (fs::exists(target)) {
    fs::rename(target, predecessor);
  }
  std::error_code error;
  fs::rename(source, target, error);
  sync_path(target.parent_path());
  restore_predecessor(target);
  if (error) {
    throw fs::filesystem_error("cannot install directory", source, target, error);
  }
}

void write_record_file(const fs::path& path, const google::protobuf::MessageLite& message) {
  std::string contents = record_format_version + message.SerializeAsString();
  append_checksum(contents);
  runtime::write_file_atomically(path, contents);
}

bool read_record_file(const fs::path& path, google::protobuf::MessageLite& message) try {
  auto contents = runtime::read_file(path);
  if (!contents || !strip_checksum(*contents) || contents->empty()) {
    return false;
  }
  if (contents->front() != record_format_version) {
    throw InputError(fmt::format("{}: format version is {:d}, expected {:d}", path.string(),
                                 contents->front(), record_format_version));
  }
  return message.ParseFromString(contents->substr(1));
} catch (const std::system_error& error) {
  if (!is_media_error(error.what())) {
    throw;
  }
  return false;
}

void write_generation(const fs::path& log_path, const recovery::Generation& generation) {
  runtime::create_private_directory(log_path);
  write_record_file(log_path / generation_file_name, generation);
}

std::optional<recovery::Generation> read_generation(const fs::path& log_path) {
  recovery::Generation generation;
  if (!read_record_file(log_path / generation_file_name, generation)) {
    return std::nullopt;
  }
  return generation;
}

}  // namespace cedarline::directory
