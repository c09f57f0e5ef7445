#pragma once

#include <atomic>
#include <map>

#include "directory/transfer/download.hpp"

namespace cedarline::directory {

/// Makes a directory equal to one checkpoint after another, and fetches only what it lacks. Table
/// files never change, so one with the same name, size and tail checksum is kept, even in part.
class CheckpointFiles {
 public:
  explicit CheckpointFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  const std::filesystem::path& get_directory() const { return directory_; }

  /// Deletes the files that `manifest` lacks, and links those that `store_path` has too, unless it
  /// is empty. Returns how many bytes are then missing.
  std::uint64_t prepare_files(const rpc::Manifest& manifest,
                              const std::filesystem::path& store_path = {});

  /// Follows prepare_files. Returns true if every file is complete, and every table file verified.
  /// No further file is begun once `is_outdated` holds, which several threads call. Throws
  /// CorruptStoreError for a damaged file of the source.
  bool fetch_files(const rpc::Manifest& manifest, const ChunkReader& read_chunk,
                   const DownloadOptions& options, const std::function<bool()>& is_outdated);

  void discard_files() noexcept;

  /// Of all table files that it has ever verified.
  std::uint64_t get_verified_size() const { return verified_size_; }

 private:
  struct TableFile {
    std::uint64_t size = 0;
    std::uint64_t tail_checksum = 0;
    bool is_verified = false;
  };

  std::uint64_t get_local_size(const rpc::Manifest::File& file) const;
  std::optional<std::uint64_t> find_resume_offset(const rpc::Manifest::File& file);
  void verify_file(const rpc::Manifest::File& file);

  const std::filesystem::path directory_;
  /// Of the last manifest, by name. They remain when the directory becomes the store.
  std::map<std::string, TableFile> table_files_;
  std::atomic<std::uint64_t> verified_size_ = 0;
};

}  // namespace cedarline::directory
