#pragma once

#include <fstream>
#include <thread>

#include <gtest/gtest.h>

#include "directory/store/store_builder.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::directory {

inline Bytes make_bytes(std::string_view text) { return to_bytes(as_byte_view(text)); }

inline std::string format_entries(KeyValueStore& store, std::string_view prefix = {}) {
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

  static void commit_value(RocksStore& store, std::string_view key, std::string_view value) {
    store.put_value(as_byte_view(key), as_byte_view(value));
    store.commit_revision(Revision{store.get_position().revision() + 1});
  }

  /// Changes the first byte of `text`, in place, in the one file that contains it.
  void corrupt_text(std::string_view extension, std::string_view text) const {
    std::size_t damaged_count = 0;
    for (const auto& file : list_files(extension)) {
      if (const auto offset = runtime::read_file(file).value_or("").find(text);
          offset != std::string::npos) {
        std::fstream(file).seekp(static_cast<std::streamoff>(offset)).put('#');
        ++damaged_count;
      }
    }
    ASSERT_EQ(damaged_count, 1);
  }

  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "store";
};

}  // namespace cedarline::directory
