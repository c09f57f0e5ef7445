#include "directory/store/rocks_store.hpp"

#include <thread>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "directory/store/store_builder.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::directory {
namespace {

Bytes make_bytes(std::string_view text) { return to_bytes(as_byte_view(text)); }

std::string format_entries(KeyValueStore& store, std::string_view prefix = {}) {
  std::string text;
  store.scan_prefix(as_byte_view(prefix), [&](ByteView key, ByteView value) {
    text.append(as_string_view(key)).append("=").append(as_string_view(value)).append(" ");
  });
  return text;
}

class RocksStoreTest : public testing::Test {
 protected:
  RocksStoreTest() {
    StoreBuilder builder(path, 2);
    builder.add_run({{make_bytes("c"), make_bytes("last")}, {make_bytes("a"), make_bytes("1")}});
    builder.add_run({{make_bytes("ab"), make_bytes("2")}});
    builder.finish_store({});
  }

  std::vector<std::filesystem::path> list_files(std::string_view extension) const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      if (entry.path().extension() == extension) {
        paths.push_back(entry);
      }
    }
    std::ranges::sort(paths);
    return paths;
  }

  /// Puts q1 to q3 in a table file each, and returns the file of q1.
  std::filesystem::path fill_queue(RocksStore& store) const {
    for (const std::string key : {"q1", "q2", "q3"}) {
      store.put_value(make_bytes(key), make_bytes("value-" + key));
      store.commit_revision(Revision{store.get_position().revision() + 1});
      store.write_checkpoint(directory.get_path() / key);
    }
    const auto paths = list_files(".sst");
    return *std::ranges::find_if(paths, [](const auto& file) {
      return runtime::read_file(file).value_or("").find("value-q1") != std::string::npos;
    });
  }

  static void erase_queue_head(RocksStore& store, const std::filesystem::path& first_file) {
    store.erase_value(make_bytes("q1"));
    store.erase_value(make_bytes("q2"));
    store.commit_revision(Revision{9});
    // A background thread first moves the file out of level 0.
    for (int count = 0; count < 1000 && std::filesystem::exists(first_file); ++count) {
      std::this_thread::sleep_for(10ms);
      store.sync_position();
    }
    EXPECT_FALSE(std::filesystem::exists(first_file));
  }

  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "store";
};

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
    store.set_generation(3);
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

TEST_F(RocksStoreTest, DamagedFirstBlockOfALaterTableFileIsFoundOnOpening) {
  {
    RocksStore store(path);
    fill_queue(store);
  }
  std::size_t damaged_count = 0;
  for (const auto& file : list_files(".sst")) {
    std::string contents = runtime::read_file(file).value_or("");
    if (const auto offset = contents.find("value-q3"); offset != std::string::npos) {
      contents[offset] = 'V';
      runtime::write_file_atomically(file, contents);
      ++damaged_count;
    }
  }
  ASSERT_EQ(damaged_count, 1);
  EXPECT_THROW(RocksStore{path}, CorruptStoreError);
}

TEST_F(RocksStoreTest, DetectsACorruptValue) {
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    std::string contents = runtime::read_file(entry).value_or("");
    if (const auto offset = contents.find("last");
        entry.path().extension() == ".sst" && offset != std::string::npos) {
      contents[offset] = 'L';
      runtime::write_file_atomically(entry, contents);
    }
  }
  EXPECT_THROW(RocksStore(path).verify_checksums(), CorruptStoreError);
}

}  // namespace
}  // namespace cedarline::directory
