#include <fmt/format.h>

#include "directory/recovery/history.hpp"
#include "directory/store/database.hpp"
#include "directory/store/page_checksums.hpp"
#include "directory/store/store_fixture.hpp"
#include "migration/directory/generation_file.hpp"
#include "migration/directory/store_files.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

TEST(GenerationConversionTest, GenerationNumberShowsTheHistory) {
  recovery::StorePosition position;
  position.set_generation_id(7);
  position.set_revision(100);
  position.set_history_number(migration::derive_history_number(0, 4));
  for (const auto& [number, expected_verdict] :
       {std::pair(5, recovery::DataVerdict::missing),
        std::pair(1004, recovery::DataVerdict::abandoned)}) {
    recovery::Generation generation;
    generation.set_number(number);
    generation.mutable_seed_position()->set_generation_number(4);
    migration::convert_generation(generation);
    EXPECT_EQ(recovery::judge_entries(position, generation), expected_verdict);
    EXPECT_EQ(generation.seed_position().history_number(), recovery::initial_history_number);
  }
  EXPECT_EQ(migration::derive_history_number(77, 1004), 77);
}

class StoreConversionTest : public RocksStoreTest {
 protected:
  /// Returns the digest after writes of each kind.
  std::uint64_t write_entries() const {
    RocksStore store(path);
    fill_queue(store);
    store.erase_value(make_bytes("q1"));
    store.erase_value(make_bytes("a"));
    for (int index = 0; index < 400; ++index) {
      store.put_value(make_bytes(fmt::format("key{:06}", index)), make_bytes("old value"));
    }
    commit_value(store, "ab", "4");
    return store.get_digest();
  }

  /// Rewrites the store in format `version`, without page checksums. Returns its largest file.
  fs::path downgrade_store(std::uint8_t version) const {
    auto database = open_database(path, make_database_options(1 << 20, 1));
    CommitRecord record = read_commit_record(*database->instance);
    record.position.clear_history_number();
    wire::Writer header;
    header.write(version);
    if (version == 3) {
      // Version 0.2 padded the position with fields that set its revision to 0.
      header.write(record.commit_number, record.digest,
                   std::uint8_t{recovery::StorePosition::kRevisionFieldNumber << 3},
                   std::uint8_t{0});
    }
    check_status(database->instance->Put(
        {}, "",
        std::string(as_string_view(header.get_view())) + record.position.SerializeAsString()));
    rocksdb::CompactRangeOptions options;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    check_status(database->instance->CompactRange(options, nullptr, nullptr));
    database.reset();
    for (const fs::path& file : list_files(".sst")) {
      std::uint64_t contents_size = 0;
      check_status(get_page_checksum_environment()->GetFileSize(file, &contents_size));
      fs::resize_file(file, contents_size);
    }
    return std::ranges::max(list_files(".sst"), {}, [](auto& file) { return fs::file_size(file); });
  }
};

struct StoreVersionTest : StoreConversionTest, testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Versions, StoreVersionTest, testing::Values(2, 3));

TEST_P(StoreVersionTest, IsConvertedOnceAndKeepsItsDigest) {
  const std::uint64_t expected_digest = write_entries();
  downgrade_store(GetParam());
  EXPECT_THROW(RocksStore{path}, OutdatedStoreFormatError);
  std::ofstream(path / "converted.sst") << "left by a crash";
  migration::open_store(path);
  for (const fs::path& file : list_files(".sst")) {
    EXPECT_TRUE(runtime::read_file(file)->ends_with("CdlPage1")) << file;
  }
  for (const std::uint64_t expected_revision : {4, 5}) {
    RocksStore store(path);
    EXPECT_EQ(store.get_revision(), Revision{expected_revision});
    EXPECT_EQ(store.get_position().history_number(), recovery::initial_history_number);
    EXPECT_EQ(store.get_digest(), expected_digest);
    EXPECT_FALSE(store.get_certification().has_copied_revision());
    EXPECT_TRUE(store.verify_contents());
    store.commit_revision(Revision{expected_revision + 1});
  }
}

TEST_F(StoreConversionTest, MarkOfAnUnconfirmedCopyIsKept) {
  write_entries();
  downgrade_store(3);
  std::ofstream(path / "unconfirmed-copy") << "";
  EXPECT_EQ(migration::open_store(path)->get_certification().copied_revision(), 4);
}

struct StaleBlockTest : StoreConversionTest {
  void expect_detection(std::uint8_t version);
};

TEST_F(StaleBlockTest, StaleBlockIsDetectedBeforeAnyRead) { expect_detection(3); }

// journal/decisions/migration.md
TEST_F(StaleBlockTest, ExpectedFailureStaleBlockIsDetectedWithoutADigest) { expect_detection(2); }

// Version 0.2 gave two such files equal block boundaries by chance.
void StaleBlockTest::expect_detection(std::uint8_t version) {
  write_entries();
  const std::string old_contents = runtime::read_file(downgrade_store(version)).value();
  commit_value(*migration::open_store(path), "key000399", "new value");
  const fs::path table_path = downgrade_store(version);
  std::string contents = runtime::read_file(table_path).value();
  // The last data block, with its checksum. The first one has the commit record.
  const std::size_t begin = old_contents.rfind("old value", old_contents.size() / 2 + 1000);
  ASSERT_EQ(contents.size(), old_contents.size());
  const std::size_t end = contents.find("new value") + 200;
  contents.replace(begin, end - begin, old_contents, begin, end - begin);
  std::ofstream(table_path) << contents;
  {
    const auto database = open_database(path, make_database_options(1 << 20, 1));
    std::string value;
    check_status(database->instance->Get({}, "key000399", &value));
    ASSERT_EQ(value, "old value") << "RocksDB's own checksum accepts the block";
  }
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THROW(migration::open_store(path), CorruptStoreError);
  }
}

}  // namespace
}  // namespace cedarline::directory
