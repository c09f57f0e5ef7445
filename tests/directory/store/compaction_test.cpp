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

TEST_F(CompactionTest, NoFileIsRewrittenPeriodically) {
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

/// The parameter is the number of keys. Without page checksums, both files have the same block
/// boundaries.
struct StalePageTest : CompactionTest, testing::WithParamInterface<int> {};

TEST_P(StalePageTest, NoStaleRangeGivesAnOutdatedValue) {
  constexpr std::size_t sector_size = 512;
  const std::string key = fmt::format("key{:06}", GetParam() / 2);
  auto database = open_database(path, make_database_options(1 << 20, 1));
  put_values(*database->instance, GetParam(), "old value");
  compact_table(*database->instance);
  const std::string old_contents = runtime::read_file(compact_table(*database->instance)).value();
  check_status(database->instance->Put({}, key, "new value"));
  const std::filesystem::path table_path = compact_table(*database->instance);
  database.reset();
  const std::string new_contents = runtime::read_file(table_path).value();
  const std::size_t value_offset = new_contents.find("new value");

  // Each range covers the value, up to the whole file.
  for (std::size_t begin = 0; begin <= value_offset; begin += 4 * sector_size) {
    for (std::size_t end = (value_offset + 16) / sector_size * sector_size + sector_size;
         end < new_contents.size() + sector_size; end += sector_size) {
      std::string contents = new_contents;
      old_contents.copy(&contents[begin], std::min(end, contents.size()) - begin, begin);
      std::ofstream(table_path) << contents;
      EXPECT_THROW(RocksStore(path).get_value(as_byte_view(key)), CorruptStoreError)
          << "bytes " << begin << " to " << end;
    }
  }
  std::ofstream(table_path) << new_contents;
  EXPECT_EQ(RocksStore(path).get_value(as_byte_view(key)), make_bytes("new value"));
}

INSTANTIATE_TEST_SUITE_P(KeyCounts, StalePageTest, testing::Values(1, 400));

}  // namespace
}  // namespace cedarline::directory
