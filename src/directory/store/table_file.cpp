#include "directory/store/table_file.hpp"

#include <fstream>

#include "directory/disk/checksum.hpp"
#include "directory/store/database.hpp"
#include "directory/store/page_checksums.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t tail_size_max = 4096;
constexpr std::size_t read_size = std::size_t{1} << 20;

}  // namespace

std::uint64_t read_tail_checksum(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t file_size = fs::file_size(path, error);
  if (path.extension() != ".sst" || error) {
    return 0;
  }
  std::string tail(std::min(file_size, tail_size_max), '\0');
  std::ifstream file(path, std::ios::binary);
  return file.seekg(-std::ssize(tail), std::ios::end).read(tail.data(), std::ssize(tail))
             ? compute_crc64(tail)
             : 0;
}

void verify_table_pages(const fs::path& path) {
  rocksdb::Env& environment = *get_page_checksum_environment();
  std::uint64_t contents_size = 0;
  check_status(environment.GetFileSize(path, &contents_size));
  if (contents_size == fs::file_size(path)) {
    throw CorruptStoreError(path.string() + " has no trailer with page checksums");
  }
  std::unique_ptr<rocksdb::RandomAccessFile> file;
  check_status(environment.NewRandomAccessFile(path, &file, {}));
  std::string buffer(read_size, '\0');
  for (std::uint64_t offset = 0; offset < contents_size; offset += read_size) {
    rocksdb::Slice contents;
    check_status(file->Read(offset, read_size, &contents, buffer.data()));
  }
}

}  // namespace cedarline::directory
