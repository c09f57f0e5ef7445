#include "directory/store/table_footer.hpp"

#include <array>
#include <fstream>

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include "directory/store/database.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

/// The checksum type, two block handles with padding, the format version and the magic number.
constexpr int footer_size = 53;
constexpr int block_handles_size = 40;
constexpr int block_handle_count = 2;
constexpr std::string_view magic_number = "\xf7\xcf\xf4\x85\xb7\x41\xe2\x88";

}  // namespace

void check_table_footer(const fs::path& path) {
  std::array<char, footer_size> buffer{};
  const std::string_view footer(buffer.data(), buffer.size());
  std::ifstream file(path, std::ios::binary);
  if (!file.seekg(-footer_size, std::ios::end).read(buffer.data(), footer_size) ||
      !footer.ends_with(magic_number)) {
    return;
  }
  const auto file_size = static_cast<std::uint64_t>(file.tellg());
  google::protobuf::io::CodedInputStream handles(as_byte_view(footer).data() + 1,
                                                 block_handles_size);
  for (int index = 0; index < block_handle_count; ++index) {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    if (handles.ReadVarint64(&offset) && handles.ReadVarint64(&size) && size > file_size) {
      throw CorruptStoreError(fmt::format("{} has {} bytes, but its footer names a block of {}",
                                          path.string(), file_size, size));
    }
  }
}

void check_table_footers(const fs::path& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (entry->path().extension() == ".sst") {
      check_table_footer(entry->path());
    }
  }
}

}  // namespace cedarline::directory
