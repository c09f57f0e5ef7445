#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "directory/recovery/status.pb.h"

namespace cedarline::directory {

/// etcd preallocates two 64 MB segments, and a new generation is built beside the old one.
inline constexpr std::uintmax_t free_space_min = std::uintmax_t{384} << 20;

/// The layout of a replica's data_dir.
class DataDirectory {
 public:
  explicit DataDirectory(std::filesystem::path root) : root_(std::move(root)) {}

  /// Holds the etcd member's files and their Generation.
  const std::filesystem::path& get_root() const { return root_; }
  std::filesystem::path get_log_path() const { return root_ / "log"; }
  std::filesystem::path get_store_path() const { return root_ / "store"; }

  /// Creates the directory, undoes an interrupted install_directory and deletes scratch files.
  void clean_up() const;

  /// Whether it has a log or a store.
  bool has_contents() const;
  /// Moves the log and the store, if any, into the new subdirectory replaced-N. The root itself may
  /// be a mount point or a symbolic link.
  void archive_contents() const { archive_paths({get_log_path(), get_store_path()}); }
  void archive_store() const { archive_paths({get_store_path()}); }

  /// For work in progress. clean_up deletes it.
  std::filesystem::path get_scratch_path(const std::string& name) const;
  /// Returns an unoccupied path for work in progress, deleting what `name` held before.
  std::filesystem::path reset_scratch_path(const std::string& name) const;

  /// Returns 0 if the directory is missing, or its file system fails.
  std::uintmax_t get_free_space() const;
  /// Creates the directory again if it was deleted. Does not throw.
  void create_root() const;
  bool is_full() const { return get_free_space() < free_space_min; }

 private:
  void archive_paths(const std::vector<std::filesystem::path>& paths) const;

  std::filesystem::path root_;
};

/// Makes `source` durable and moves it to `target`. After a crash and DataDirectory::clean_up,
/// `target` is either its complete predecessor or the complete `source`.
void install_directory(const std::filesystem::path& source, const std::filesystem::path& target);

/// Whether `target` exists, after undoing an interrupted install_directory.
bool find_installed_directory(const std::filesystem::path& target);

/// Writes `message` durably, with a format version and a checksum.
void write_record_file(const std::filesystem::path& path,
                       const google::protobuf::MessageLite& message);

/// Returns false if the file is missing, corrupt or on a failed sector. Throws InputError for
/// another format version.
bool read_record_file(const std::filesystem::path& path, google::protobuf::MessageLite& message);

void write_generation(const std::filesystem::path& log_path,
                      const recovery::Generation& generation);
std::optional<recovery::Generation> read_generation(const std::filesystem::path& log_path);

}  // namespace cedarline::directory
