#include "directory/store/page_checksums.hpp"

#include <cstdlib>
#include <optional>

#include <fmt/format.h>
#include <rocksdb/file_system.h>
#include <rocksdb/version.h>

#include "directory/disk/checksum.hpp"
#include "directory/disk/pending_read.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {
namespace {

using rocksdb::FileOptions;
using rocksdb::FSRandomAccessFile;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

/// Also the alignment of direct reads.
constexpr std::uint64_t page_size = 4096;
constexpr std::uint64_t checksum_size = sizeof(std::uint32_t);
constexpr std::string_view magic_number = "CdlPage1";
/// The trailer's part of fixed size.
constexpr std::uint64_t footer_size = sizeof(std::uint64_t) + checksum_size + magic_number.size();

constexpr std::uint64_t count_pages(std::uint64_t size) {
  return (size + page_size - 1) / page_size;
}

bool is_table_file(std::string_view path) { return path.ends_with(".sst"); }

template <typename Integer>
void append_integer(std::string& output, Integer value) {
  output += as_string_view(wire::Writer().write(value).get_view());
}

/// The whole pages that hold a range of a file.
class PageRange {
 public:
  PageRange(std::uint64_t offset, std::uint64_t size)
      : offset_(offset / page_size * page_size),
        size_(count_pages(offset + size) * page_size - offset_),
        buffer_(static_cast<char*>(std::aligned_alloc(page_size, size_))) {}

  IOStatus read_from(const FSRandomAccessFile& file, const IOOptions& options) {
    if (!buffer_) {
      return IOStatus::IOError("out of memory");
    }
    const PendingRead pending_read;
    return file.Read(offset_, size_, options, &contents_, buffer_.get(), nullptr);
  }

  /// The result is shorter if the file is.
  std::string_view get_bytes(std::uint64_t offset, std::uint64_t size) const {
    return contents_.ToStringView().substr(std::min(offset - offset_, contents_.size()), size);
  }

 private:
  struct Deleter {
    void operator()(char* pointer) const { std::free(pointer); }
  };

  std::uint64_t offset_;
  std::uint64_t size_;
  std::unique_ptr<char, Deleter> buffer_;
  rocksdb::Slice contents_;
};

/// Leaves `contents_size` empty if the file has no trailer.
IOStatus read_contents_size(const FSRandomAccessFile& file, std::uint64_t file_size,
                            std::optional<std::uint64_t>& contents_size) {
  if (file_size < footer_size) {
    return IOStatus::OK();
  }
  PageRange pages(file_size - footer_size, footer_size);
  IOStatus status = pages.read_from(file, {});
  const std::string_view footer = pages.get_bytes(file_size - footer_size, footer_size);
  const auto size = wire::Reader(as_byte_view(footer)).read<std::uint64_t>();
  if (status.ok() && footer.ends_with(magic_number) && size < file_size &&
      size + count_pages(size) * checksum_size + footer_size == file_size) {
    contents_size = size;
  }
  return status;
}

class TableWriter final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    if (has_trailer_) {
      return IOStatus::IOError("a table file was appended to after its sync");
    }
    for (std::string_view rest = data.ToStringView(); !rest.empty();) {
      if (size_ % page_size == 0) {
        checksums_.push_back(0);
      }
      const std::string_view part = rest.substr(0, page_size - size_ % page_size);
      checksums_.back() = compute_crc32c(part, checksums_.back());
      size_ += part.size();
      rest.remove_prefix(part.size());
    }
    return target()->Append(data, options, context);
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*verification*/,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }

  // RocksDB syncs a table file once, when it is complete. Before that it uses RangeSync.
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    const IOStatus status = append_trailer(options);
    return status.ok() ? target()->Sync(options, context) : status;
  }

  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    const IOStatus status = append_trailer(options);
    return status.ok() ? target()->Fsync(options, context) : status;
  }

 private:
  IOStatus append_trailer(const IOOptions& options) {
    if (std::exchange(has_trailer_, true)) {
      return IOStatus::OK();
    }
    std::string trailer;
    for (const std::uint32_t checksum : checksums_) {
      append_integer(trailer, checksum);
    }
    append_integer(trailer, size_);
    append_checksum(trailer);
    return target()->Append(trailer.append(magic_number), options, nullptr);
  }

  std::uint64_t size_ = 0;
  std::vector<std::uint32_t> checksums_;
  bool has_trailer_ = false;
};

#if ROCKSDB_MAJOR >= 9
using ReadCallback = std::function<void(rocksdb::FSReadRequest&, void*)>;
#else
using ReadCallback = std::function<void(const rocksdb::FSReadRequest&, void*)>;
#endif

class TableReader final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  TableReader(std::unique_ptr<FSRandomAccessFile> file, std::string path, std::uint64_t size)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), path_(std::move(path)), size_(size) {}

  IOStatus load_checksums() {
    const std::uint64_t checked_size =
        count_pages(size_) * checksum_size + footer_size - magic_number.size();
    PageRange pages(size_, checked_size);
    if (IOStatus status = pages.read_from(*target(), {}); !status.ok()) {
      return status;
    }
    checksums_ = pages.get_bytes(size_, checked_size);
    if (checksums_.size() != checked_size || !strip_checksum(checksums_)) {
      return IOStatus::Corruption("wrong checksum in the trailer of " + path_);
    }
    return IOStatus::OK();
  }

  IOStatus Read(std::uint64_t offset, std::size_t size, const IOOptions& options,
                rocksdb::Slice* result, char* scratch, IODebugContext* /*context*/) const override {
    *result = {scratch, 0};
    if (offset >= size_ || size == 0) {
      return IOStatus::OK();
    }
    size = std::min(size, size_ - offset);
    PageRange pages(offset, size);
    if (IOStatus status = pages.read_from(*target(), options); !status.ok()) {
      return status;
    }
    for (std::uint64_t index = offset / page_size; index < count_pages(offset + size); ++index) {
      const std::uint64_t page_offset = index * page_size;
      const std::string_view page =
          pages.get_bytes(page_offset, std::min(page_size, size_ - page_offset));
      wire::Reader checksum(as_byte_view(checksums_).subspan(index * checksum_size));
      if (compute_crc32c(page) != checksum.read<std::uint32_t>()) {
        return IOStatus::Corruption(
            fmt::format("page checksum mismatch at offset {} of {}", page_offset, path_));
      }
    }
    *result = {scratch, pages.get_bytes(offset, size).copy(scratch, size)};
    return IOStatus::OK();
  }

  // The wrapper's versions would bypass Read.
  IOStatus MultiRead(rocksdb::FSReadRequest* requests, std::size_t request_count,
                     const IOOptions& options, IODebugContext* context) override {
    // NOLINTNEXTLINE(bugprone-parent-virtual-call)
    return FSRandomAccessFile::MultiRead(requests, request_count, options, context);
  }

  IOStatus ReadAsync(rocksdb::FSReadRequest& request, const IOOptions& options,
                     ReadCallback callback, void* argument, void** handle,
                     rocksdb::IOHandleDeleter* deleter, IODebugContext* context) override {
    // NOLINTNEXTLINE(bugprone-parent-virtual-call)
    return FSRandomAccessFile::ReadAsync(request, options, std::move(callback), argument, handle,
                                         deleter, context);
  }

 private:
  std::string path_;
  std::uint64_t size_;
  std::string checksums_;
};

class PageChecksumFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  PageChecksumFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "CedarlinePageChecksums"; }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok() && is_table_file(path)) {
      *file = std::make_unique<TableWriter>(std::move(*file));
    }
    return status;
  }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* file,
                               IODebugContext* context) override {
    if (!is_table_file(path)) {
      return target()->NewRandomAccessFile(path, options, file, context);
    }
    std::uint64_t file_size = 0;
    std::optional<std::uint64_t> contents_size;
    IOStatus status = open_table(path, options, *file, file_size, contents_size);
    if (status.ok() && contents_size) {
      auto reader = std::make_unique<TableReader>(std::move(*file), path, *contents_size);
      status = reader->load_checksums();
      *file = std::move(reader);
    }
    return status;
  }

  IOStatus GetFileSize(const std::string& path, const IOOptions& options, std::uint64_t* size,
                       IODebugContext* context) override {
    if (!is_table_file(path)) {
      return target()->GetFileSize(path, options, size, context);
    }
    std::unique_ptr<FSRandomAccessFile> file;
    std::optional<std::uint64_t> contents_size;
    IOStatus status = open_table(path, {}, file, *size, contents_size);
    *size = contents_size.value_or(*size);
    return status;
  }

 private:
  IOStatus open_table(const std::string& path, const FileOptions& options,
                      std::unique_ptr<FSRandomAccessFile>& file, std::uint64_t& file_size,
                      std::optional<std::uint64_t>& contents_size) {
    IOStatus status = target()->NewRandomAccessFile(path, options, &file, nullptr);
    if (status.ok()) {
      status = target()->GetFileSize(path, {}, &file_size, nullptr);
    }
    return status.ok() ? read_contents_size(*file, file_size, contents_size) : status;
  }
};

}  // namespace

rocksdb::Env* get_page_checksum_environment() {
  // RocksDB's background threads may use it until the process ends.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<PageChecksumFileSystem>()).release();
  return environment;
}

}  // namespace cedarline::directory
