#include "directory/transfer/checkpoint_files.hpp"

#include "base/random.hpp"
#include "directory/rpc/channel.hpp"
#include "directory/store/store_fixture.hpp"
#include "directory/transfer/export_table.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t value_size = 300'000;

class CheckpointFilesTest : public RocksStoreTest {
 protected:
  /// Each call adds a table file of over value_size bytes to the source.
  rpc::Manifest export_new_value(RocksStore& source) {
    std::string value(value_size, '\0');
    std::ranges::generate(value, SeededRandom(++export_count));
    commit_value(source, "key-" + std::to_string(export_count), value);
    source.write_checkpoint(get_export_path());
    return exports.add_export({}, export_count, get_export_path());
  }

  fs::path get_export_path() const { return directory.get_path() / std::to_string(export_count); }

  /// The connection fails after `size_max` bytes.
  bool download_checkpoint(const rpc::Manifest& manifest, const fs::path& store_path = {},
                           std::size_t size_max = SIZE_MAX) {
    received_size = 0;
    missing_size = files.prepare_files(manifest, store_path);
    const auto read_chunk = [&](const rpc::ChunkRequest& request) {
      rpc::require_condition(received_size < size_max, "the connection is lost");
      rpc::Chunk chunk = exports.read_chunk({}, request);
      received_size += chunk.data().size();
      return chunk;
    };
    return files.fetch_files(manifest, read_chunk, {.resume_timeout = 0s},
                             [&] { return received_size >= outdated_size; });
  }

  static std::map<fs::path, std::string> read_files(const fs::path& directory_path) {
    std::map<fs::path, std::string> contents;
    for (const fs::path& file : fs::directory_iterator(directory_path)) {
      contents[file.filename()] = runtime::read_file(file).value();
    }
    return contents;
  }

  bool is_copy_exact() const {
    return read_files(files.get_directory()) == read_files(get_export_path());
  }

  static fs::path find_largest_file(const fs::path& directory_path) {
    return std::ranges::max(std::vector<fs::path>(fs::directory_iterator(directory_path), {}), {},
                            [](const fs::path& file) { return fs::file_size(file); });
  }

  static void flip_bit(const fs::path& file) {
    std::fstream stream(file);
    const auto byte = static_cast<char>(stream.seekg(value_size / 2).get() ^ 1);
    stream.seekp(value_size / 2).put(byte);
  }

  RocksStore store{path};
  ExportTable exports;
  std::uint64_t export_count = 0;
  CheckpointFiles files{directory.get_path() / "download"};
  const fs::path previous_store = directory.get_path() / "previous";
  std::uint64_t missing_size = 0;
  std::atomic<std::size_t> received_size = 0;
  /// The log passes the checkpoint once so much has arrived.
  std::size_t outdated_size = SIZE_MAX;
};

TEST_F(CheckpointFilesTest, DownloadThatKeepsFailingFinishes) {
  const rpc::Manifest manifest = export_new_value(store);
  int failure_count = 0;
  for (bool is_complete = false; !is_complete && failure_count < 10;) {
    try {
      is_complete = download_checkpoint(manifest, {}, value_size / 3);
    } catch (const rpc::RpcError&) {
      ++failure_count;
    }
  }
  EXPECT_GT(failure_count, 0);
  EXPECT_TRUE(is_copy_exact());
}

TEST_F(CheckpointFilesTest, NextCheckpointCostsOnlyItsNewFiles) {
  ASSERT_TRUE(download_checkpoint(export_new_value(store)));
  // The scan opens the directory, which changes every file but the tables.
  EXPECT_TRUE(RocksStore(files.get_directory()).verify_contents());
  ASSERT_TRUE(download_checkpoint(export_new_value(store)));
  EXPECT_EQ(received_size, missing_size);
  EXPECT_LT(received_size, 3 * value_size / 2);
  EXPECT_TRUE(is_copy_exact());
  EXPECT_TRUE(RocksStore(files.get_directory()).verify_contents());
}

TEST_F(CheckpointFilesTest, OutdatedCheckpointEndsAfterTheCurrentFile) {
  export_new_value(store);
  const rpc::Manifest manifest = export_new_value(store);
  outdated_size = value_size / 2;
  EXPECT_FALSE(download_checkpoint(manifest));
  EXPECT_LT(received_size, 3 * value_size / 2);
  EXPECT_GT(files.get_verified_size(), value_size);
}

TEST_F(CheckpointFilesTest, FileOfTheSameNameAndSizeFromAnotherSourceIsReplaced) {
  const rpc::Manifest manifest = export_new_value(store);
  ASSERT_TRUE(download_checkpoint(manifest));
  const fs::path first_file = find_largest_file(get_export_path());
  export_new_value(store);
  fs::remove(get_export_path() / first_file.filename());
  const fs::path second_file = find_largest_file(get_export_path());
  ASSERT_EQ(fs::file_size(first_file), fs::file_size(second_file));
  fs::rename(second_file, get_export_path() / first_file.filename());
  fs::copy(files.get_directory(), previous_store);
  ASSERT_TRUE(
      download_checkpoint(exports.add_export({}, export_count, get_export_path()), previous_store));
  EXPECT_TRUE(is_copy_exact());
}

TEST_F(CheckpointFilesTest, SourceWithoutChecksumsSendsEverything) {
  rpc::Manifest manifest = export_new_value(store);
  for (rpc::Manifest::File& file : *manifest.mutable_files()) {
    file.clear_tail_checksum();
  }
  ASSERT_TRUE(download_checkpoint(manifest));
  ASSERT_TRUE(download_checkpoint(manifest));
  EXPECT_GT(received_size, value_size);
  EXPECT_TRUE(is_copy_exact());
}

TEST_F(CheckpointFilesTest, TableFilesOfThePreviousStoreAreLinked) {
  const rpc::Manifest manifest = export_new_value(store);
  fs::copy(get_export_path(), previous_store);
  ASSERT_TRUE(download_checkpoint(manifest, previous_store));
  EXPECT_LT(received_size, value_size);
  EXPECT_TRUE(is_copy_exact());
}

TEST_F(CheckpointFilesTest, DamagedFileOfThePreviousStoreIsDownloaded) {
  const rpc::Manifest manifest = export_new_value(store);
  fs::copy(get_export_path(), previous_store);
  flip_bit(find_largest_file(previous_store));
  const auto previous_files = read_files(previous_store);
  ASSERT_TRUE(download_checkpoint(manifest, previous_store));
  EXPECT_TRUE(is_copy_exact());
  EXPECT_TRUE(read_files(previous_store) == previous_files);
}

TEST_F(CheckpointFilesTest, DamagedFileOfTheSourceIsNeverAccepted) {
  const rpc::Manifest manifest = export_new_value(store);
  flip_bit(find_largest_file(get_export_path()));
  EXPECT_THROW(download_checkpoint(manifest), CorruptStoreError);
  EXPECT_THROW(download_checkpoint(manifest), CorruptStoreError);
}

}  // namespace
}  // namespace cedarline::directory
