#include "directory/transfer/checkpoint_files.hpp"

#include "directory/core/corrupt_store_error.hpp"
#include "directory/store/table_file.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

bool is_table_file(const rpc::Manifest::File& file) { return file.name().ends_with(".sst"); }

/// The tail checksum is 0 if the source could not read it.
bool matches_file(const fs::path& path, const rpc::Manifest::File& file) {
  std::error_code error;
  return file.tail_checksum() != 0 && fs::file_size(path, error) == file.size() &&
         read_tail_checksum(path) == file.tail_checksum();
}

}  // namespace

std::uint64_t CheckpointFiles::prepare_files(const rpc::Manifest& manifest,
                                             const fs::path& store_path) {
  check_file_names(manifest);
  runtime::create_private_directory(directory_);
  std::map<std::string, TableFile> kept_files;
  for (const rpc::Manifest::File& file : manifest.files()) {
    const auto known = table_files_.find(file.name());
    if (known != table_files_.end() && known->second.size == file.size() &&
        known->second.tail_checksum == file.tail_checksum() && file.tail_checksum() != 0) {
      kept_files.insert(*known);
    }
  }
  table_files_ = std::move(kept_files);
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(directory_), {})) {
    if (!table_files_.contains(path.filename())) {
      fs::remove_all(path);
    }
  }
  std::uint64_t missing_size = 0;
  for (const rpc::Manifest::File& file : manifest.files()) {
    if (is_table_file(file)) {
      TableFile& table_file =
          table_files_.try_emplace(file.name(), TableFile{file.size(), file.tail_checksum()})
              .first->second;
      if (!store_path.empty() && matches_file(store_path / file.name(), file)) {
        // Without a link, the file is downloaded.
        std::error_code ignored;
        fs::create_hard_link(store_path / file.name(), directory_ / file.name(), ignored);
      }
      table_file.is_verified &= get_local_size(file) == file.size();
    }
    missing_size += file.size() - get_local_size(file);
  }
  return missing_size;
}

bool CheckpointFiles::fetch_files(const rpc::Manifest& manifest, const ChunkReader& read_chunk,
                                  const DownloadOptions& options,
                                  const std::function<bool()>& is_outdated) {
  std::atomic<bool> is_complete = true;
  const auto begin_file = [&](const rpc::Manifest::File& file) -> std::optional<std::uint64_t> {
    if (is_outdated()) {
      is_complete = false;
      return std::nullopt;
    }
    return is_table_file(file) ? find_resume_offset(file) : 0;
  };
  const auto finish_file = [&](const rpc::Manifest::File& file) {
    if (is_table_file(file)) {
      verify_file(file);
    }
  };
  download_files(manifest, read_chunk, directory_, options, {begin_file, finish_file});
  return is_complete;
}

void CheckpointFiles::discard_files() noexcept {
  table_files_.clear();
  std::error_code ignored;
  fs::remove_all(directory_, ignored);
}

std::uint64_t CheckpointFiles::get_local_size(const rpc::Manifest::File& file) const {
  std::error_code error;
  const std::uint64_t size = fs::file_size(directory_ / file.name(), error);
  return error ? 0 : std::min(size, file.size());
}

std::optional<std::uint64_t> CheckpointFiles::find_resume_offset(const rpc::Manifest::File& file) {
  if (table_files_.at(file.name()).is_verified) {
    return std::nullopt;
  }
  if (const std::uint64_t local_size = get_local_size(file); local_size < file.size()) {
    return local_size;
  }
  try {
    verify_file(file);
    return std::nullopt;
  } catch (const std::runtime_error&) {
    // It may be a link, whose other name must keep its contents.
    fs::remove(directory_ / file.name());
    return 0;
  }
}

void CheckpointFiles::verify_file(const rpc::Manifest::File& file) {
  const fs::path path = directory_ / file.name();
  verify_table_pages(path);
  if (file.tail_checksum() != 0 && !matches_file(path, file)) {
    throw CorruptStoreError(path.string() + " differs from the file that the manifest names");
  }
  table_files_.at(file.name()).is_verified = true;
  verified_size_ += file.size();
}

}  // namespace cedarline::directory
