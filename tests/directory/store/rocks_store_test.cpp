#include "directory/store/rocks_store.hpp"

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
