// Table files that a compaction has replaced.
#include <future>

#include <fmt/format.h>

#include "directory/store/store_fixture.hpp"
#include "directory/store/store_verifier.hpp"

namespace cedarline::directory {
namespace {

struct CompactionTest : RocksStoreTest {
  /// Leaves the default family in one new table file, and returns its path.
  static std::filesystem::path compact_table(rocksdb::DB& instance) {
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    check_status(instance.CompactRange(options, nullptr, nullptr));
    std::vector<rocksdb::LiveFileMetaData> files;
    instance.GetLiveFilesMetaData(&files);
    const auto file = std::ranges::max(files, {}, &rocksdb::LiveFileMetaData::size);
    return file.db_path + file.name;
  }

  static void put_values(rocksdb::DB& instance, int count, const std::string& value) {
    for (int index = 0; index < count; ++index) {
      check_status(instance.Put({}, fmt::format("key{:06}", index), value));
    }
  }
};

TEST_F(CompactionTest, ScrubSurvivesTheReplacementOfItsFile) {
  const auto database = open_database(path, make_database_options(1 << 20, 1));
  put_values(*database->instance, 7'000, std::string(1000, 'x'));
  // The deletion truncates it by 4 MiB, to a size that the scrub has yet to reach.
  const std::filesystem::path replaced_path = compact_table(*database->instance);
  auto scrub = std::async(std::launch::async, [&] {
    StoreVerifier(*database->instance, {}, 2 << 20).verify_table_files();
  });
  std::this_thread::sleep_for(300ms);
  compact_table(*database->instance);
  EXPECT_NO_THROW(scrub.get());
  EXPECT_FALSE(std::filesystem::exists(replaced_path));
}

TEST_F(CompactionTest, PaddingEnablesNoPeriodicRewrite) {
  const auto database = open_database(path, make_database_options(1 << 20, 1));
  EXPECT_EQ(database->instance->GetOptions().periodic_compaction_seconds, 0);
}

TEST_F(CompactionTest, StaleDiskBlocksGiveNoOutdatedValue) {
  constexpr std::size_t stale_size = std::size_t{16} << 10;
  const std::string key = "key008000";
  const std::string old_value(100, 'o');
  const std::string new_value(100, 'n');
  auto database = open_database(path, make_database_options(1 << 20, 1));
  put_values(*database->instance, 10'000, old_value);
  const std::string old_contents = runtime::read_file(compact_table(*database->instance)).value();
  check_status(database->instance->Put({}, key, new_value));
  const std::filesystem::path table_path = compact_table(*database->instance);
  database.reset();

  const std::size_t offset = runtime::read_file(table_path)->find(new_value) - stale_size / 2;
  std::fstream(table_path).seekp(static_cast<std::streamoff>(offset))
      << old_contents.substr(offset, stale_size);
  EXPECT_THROW(RocksStore(path).get_value(as_byte_view(key)), CorruptStoreError);
}

TEST_F(CompactionTest, StaleDiskBlocksOfASmallFileGiveNoOutdatedValue) {
  constexpr std::size_t disk_block_size = 4096;
  constexpr int trial_count = 8;
  int outdated_count = 0;
  for (int trial = 0; trial < trial_count; ++trial) {
    const std::filesystem::path copy_path = directory.get_path() / fmt::format("copy{}", trial);
    std::filesystem::copy(path, copy_path);
    auto database = open_database(copy_path, make_database_options(1 << 20, 1));
    check_status(database->instance->Put({}, "key", "old value"));
    std::string old_contents = runtime::read_file(compact_table(*database->instance)).value();
    check_status(database->instance->Put({}, "key", "new value"));
    const std::filesystem::path table_path = compact_table(*database->instance);
    database.reset();

    // The stale range covers the value's table block, and ends before the file's properties.
    const std::size_t end = runtime::read_file(table_path)->find("new value") + 64;
    const std::size_t begin = end - std::min(end, disk_block_size);
    old_contents.resize(end);
    std::fstream(table_path).seekp(static_cast<std::streamoff>(begin))
        << old_contents.substr(begin);
    try {
      EXPECT_EQ(RocksStore(copy_path).get_value(as_byte_view("key")), make_bytes("old value"));
      ++outdated_count;
    } catch (const CorruptStoreError&) {
      continue;
    }
  }
  // Two files have the same padding once in 16,384 trials.
  EXPECT_LE(outdated_count, 1);
}

TEST_F(CompactionTest, PaddingOfTheCommitRecordNeitherAccumulatesNorChangesThePosition) {
  std::string position;
  {
    RocksStore store(path);
    commit_value(store, "key", "value");
    position = store.get_position().SerializeAsString();
  }
  auto database = open_database(path, make_database_options(1 << 20, 1));
  for (int count = 0; count < 10; ++count) {
    EXPECT_LT(std::filesystem::file_size(compact_table(*database->instance)), 36 << 10);
  }
  database.reset();
  EXPECT_EQ(RocksStore(path).get_position().SerializeAsString(), position);
}

}  // namespace
}  // namespace cedarline::directory
