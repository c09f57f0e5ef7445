#include "directory/store/rocks_store.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "directory/store/database.hpp"
#include "directory/store/store_fixture.hpp"

namespace cedarline::directory {
namespace {

TEST_F(RocksStoreTest, MergesRunsInKeyOrder) {
  RocksStore store(path);
  EXPECT_EQ(format_entries(store), "a=1 ab=2 c=last ");
  EXPECT_EQ(format_entries(store, "a"), "a=1 ab=2 ");
}

TEST_F(RocksStoreTest, OnlyCommittedWritesAreCheckpointedAndReopened) {
  {
    RocksStore store(path);
    store.erase_value(make_bytes("a"));
    EXPECT_FALSE(store.get_value(make_bytes("a")));
    store.commit_revision(Revision{7});
    recovery::StorePosition position;
    position.set_generation_id(3);
    store.set_generation(position);
    store.put_value(make_bytes("ab"), make_bytes("new"));
    EXPECT_EQ(store.get_value(make_bytes("ab")), make_bytes("new"));
    store.write_checkpoint(directory.get_path() / "checkpoint");
  }
  for (const char* name : {"store", "checkpoint"}) {
    RocksStore store(directory.get_path() / name);
    EXPECT_EQ(store.get_revision(), Revision{7});
    EXPECT_EQ(store.get_position().generation_id(), 3);
    EXPECT_EQ(format_entries(store), "ab=2 c=last ");
  }
}

TEST_F(RocksStoreTest, DeletesTheFilesOfErasedQueueEntries) {
  {
    RocksStore store(path);
    erase_queue_head(store, fill_queue(store));
    store.erase_value(make_bytes("q3"));
    store.sync_position();
  }
  RocksStore store(path);
  EXPECT_EQ(format_entries(store, "q"), "q3=value-q3 ");
  RocksStore checkpoint(directory.get_path() / "q2");
  EXPECT_EQ(format_entries(checkpoint, "q"), "q1=value-q1 q2=value-q2 ");
}

TEST_F(RocksStoreTest, DetectsAWalThatNeedsDeletedQueueEntries) {
  {
    RocksStore store(path);
    erase_queue_head(store, fill_queue(store));
  }
  std::filesystem::resize_file(list_files(".log").back(), 0);
  EXPECT_THROW(RocksStore{path}, CorruptStoreError);
}

TEST_F(RocksStoreTest, CheckpointDuringCommitsHasTheQueueOfItsRevision) {
  constexpr std::uint64_t queue_length = 8;
  const auto format_key = [](std::uint64_t number) {
    return make_bytes(fmt::format("q{:08}", number));
  };
  RocksStore store(path);
  const std::jthread writer([&](const std::stop_token& stop_token) {
    for (std::uint64_t revision = 1; !stop_token.stop_requested(); ++revision) {
      store.put_value(format_key(revision), Bytes(100));
      if (revision > queue_length) {
        store.erase_value(format_key(revision - queue_length));
      }
      store.commit_revision(Revision{revision});
      std::this_thread::sleep_for(100us);
    }
  });
  const std::jthread syncer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      store.sync_position();
      std::this_thread::sleep_for(1ms);
    }
  });
  for (int index = 0; index < 20; ++index) {
    const auto checkpoint_path = directory.get_path() / std::to_string(index);
    store.write_checkpoint(checkpoint_path);
    RocksStore checkpoint(checkpoint_path);
    const std::uint64_t revision = checkpoint.get_position().revision();
    std::uint64_t number = revision - std::min(revision, queue_length);
    checkpoint.scan_prefix(make_bytes("q"), [&](ByteView key, ByteView) {
      EXPECT_EQ(to_bytes(key), format_key(++number));
    });
    EXPECT_EQ(number, revision);
  }
}

TEST_F(RocksStoreTest, RecoveryStopsAtAGapBetweenWalFiles) {
  std::vector<std::size_t> wal_sizes;
  {
    RocksStore store(path);
    for (const char* key : {"k1", "k2", "k3"}) {
      store.put_value(make_bytes(key), make_bytes("v"));
      store.commit_revision(Revision{wal_sizes.size() + 1});
      wal_sizes.push_back(std::filesystem::file_size(list_files(".log").back()));
    }
  }
  const auto wal_path = list_files(".log").back();
  runtime::write_file_atomically(path / "000900.log",
                                 runtime::read_file(wal_path).value_or("").substr(wal_sizes[1]));
  std::filesystem::resize_file(wal_path, wal_sizes[0]);
  for (const std::uint64_t expected_revision : {1, 2}) {
    RocksStore store(path);
    EXPECT_EQ(store.get_revision(), Revision{expected_revision});
    EXPECT_EQ(format_entries(store, "k"), "k1=v ");
    store.commit_revision(Revision{expected_revision + 1});
  }
}

// RocksDB would replay the WAL on top of the older table files, without the flushed commit.
TEST_F(RocksStoreTest, RecoveryStopsAtAGapBeforeTheWal) {
  std::filesystem::path manifest;
  std::uintmax_t manifest_size = 0;
  {
    RocksStore store(path);
    const std::string current = runtime::read_file(path / "CURRENT").value_or("");
    manifest = path / current.substr(0, current.find('\n'));
    manifest_size = std::filesystem::file_size(manifest);
    commit_value(store, "k1", "v");
    store.write_checkpoint(directory.get_path() / "checkpoint");  // Flushes.
    commit_value(store, "k2", "v");
  }
  std::filesystem::resize_file(manifest, manifest_size);
  for (const std::uint64_t expected_revision : {0, 1}) {
    RocksStore store(path);
    EXPECT_EQ(store.get_revision(), Revision{expected_revision});
    EXPECT_EQ(format_entries(store, "k"), "");
    commit_value(store, "later", "v");
    store.sync_position();
    EXPECT_TRUE(store.verify_contents());
  }
}

TEST_F(RocksStoreTest, ScanReportsTheDamagedFirstBlockOfALaterTableFile) {
  {
    RocksStore store(path);
    fill_queue(store);
    // Opening a file verifies its last pages.
    commit_value(store, "q4", "value-q4" + std::string(70'000, '.'));
    store.write_checkpoint(directory.get_path() / "q4");
  }
  {
    // Only a scan of a level above 0 passes from one file to the next.
    const auto database = open_database(path, make_database_options(1 << 20, 1));
    for (std::string count; count != "0"; std::this_thread::sleep_for(1ms)) {
      database->instance->GetProperty(database->queue.get(), "rocksdb.num-files-at-level0", &count);
    }
  }
  corrupt_text(".sst", "value-q4");
  RocksStore store(path);
  EXPECT_THAT([&] { format_entries(store, "q"); },
              testing::ThrowsMessage<CorruptStoreError>(testing::HasSubstr("checksum mismatch")));
}

TEST_F(RocksStoreTest, CompactionReportsTheDamagedFirstBlockOfALaterTableFile) {
  // Without a block cache, which would still hold the intact block.
  rocksdb::Options options = make_inspection_options();
  options.target_file_size_base = 1;
  options.compression = rocksdb::kNoCompression;
  const auto database = open_database(path, options);
  rocksdb::DB& instance = *database->instance;
  // The first key overlaps the existing file, so the compaction rewrites the keys, one per file.
  for (const std::string key : {"b", "k1", "k2", "k3"}) {
    check_status(instance.Put({}, key, "value-" + key + std::string(70'000, '.')));
  }
  check_status(instance.CompactRange({}, nullptr, nullptr));
  rocksdb::ColumnFamilyMetaData family;
  instance.GetColumnFamilyMetaData(&family);
  ASSERT_EQ(family.levels.back().files.back().smallestkey, "k3");
  corrupt_text(".sst", "value-k3");
  rocksdb::CompactRangeOptions compaction;
  compaction.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  EXPECT_THAT(instance.CompactRange(compaction, nullptr, nullptr).ToString(),
              testing::HasSubstr("checksum mismatch"));
}

TEST_F(RocksStoreTest, DetectsACorruptValue) {
  corrupt_text(".sst", "last");
  EXPECT_THROW(RocksStore(path).verify_checksums(), CorruptStoreError);
}

TEST_F(RocksStoreTest, PacedVerificationDetectsDamageToACachedBlock) {
  RocksStore store(path);
  EXPECT_TRUE(store.verify_checksums({}, 1 << 20));
  ASSERT_TRUE(store.get_value(make_bytes("c")));
  corrupt_text(".sst", "last");
  EXPECT_THROW(store.verify_checksums({}, 1 << 20), CorruptStoreError);
}

TEST_F(RocksStoreTest, VerificationDetectsDamageToTheOpenWal) {
  RocksStore store(path);
  commit_value(store, "k1", "synced value");
  store.sync_position();
  EXPECT_TRUE(store.verify_checksums());
  corrupt_text(".log", "synced value");
  EXPECT_THROW(store.verify_checksums(), CorruptStoreError);
}

TEST_F(RocksStoreTest, VerificationPassesDuringCommitsFlushesAndCompactions) {
  RocksStore store(path);
  std::atomic<bool> is_finished = false;
  const std::jthread writer([&] {
    for (int number = 1; number <= 400; ++number) {
      store.put_value(make_bytes(fmt::format("q{:04}", number)), Bytes(100));
      if (number > 5) {
        store.erase_value(make_bytes(fmt::format("q{:04}", number - 5)));
      }
      commit_value(store, fmt::format("k{}", number % 150), std::string(10'000 + number, 'v'));
      if (number % 20 == 0) {
        store.sync_position();
        store.write_checkpoint(directory.get_path() / std::to_string(number));
      }
    }
    is_finished = true;
  });
  while (!is_finished) {
    ASSERT_TRUE(store.verify_checksums());
  }
}

TEST(StoreStatusTest, OnlyMediaErrorsCountAsDamage) {
  EXPECT_THROW(check_status(rocksdb::Status::IOError("pread", "Input/output error")),
               StoreMediaError);
  EXPECT_THAT([] { check_status(rocksdb::Status::IOError("open", "Too many open files")); },
              testing::Not(testing::Throws<CorruptStoreError>()));
}

}  // namespace
}  // namespace cedarline::directory
