#include "harness/simulator/simulated_store.hpp"

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

TEST(SimulatedStoreTest, CrashRevertsValuesAndRevisionTogether) {
  const Bytes imported_key{1};
  const Bytes written_key{2};
  SimulatedStore store(
      [](ByteView key) { return key[0] == 1 ? std::optional(Bytes{10}) : std::nullopt; });
  store.put_value(written_key, Bytes{20});
  store.commit_revision(directory::Revision{10'000});
  store.put_value(written_key, Bytes{21});
  store.erase_value(imported_key);
  store.commit_revision(directory::Revision{10'001});
  EXPECT_EQ(store.get_value(imported_key), std::nullopt);

  store.revert_to_checkpoint();
  EXPECT_EQ(store.get_revision(), directory::Revision{10'000});
  EXPECT_EQ(store.get_value(imported_key), Bytes{10});
  EXPECT_EQ(store.get_value(written_key), Bytes{20});
}

TEST(SimulatedStoreTest, CopiesWriteIndependentlyAndScanInKeyOrder) {
  SimulatedStore store([](ByteView /*key*/) { return std::nullopt; });
  const std::vector<Bytes> keys{{2}, {2, 0}, {2, 0, 9}, {2, 1}};
  for (const Bytes& key : {keys[3], Bytes{3}, keys[1], Bytes{1, 2}, keys[0], keys[2]}) {
    store.put_value(key, Bytes(10'000, 1));
  }
  SimulatedStore copy = store;
  copy.put_value(keys[0], Bytes(10'000, 2));
  copy.erase_value(keys[1]);
  EXPECT_EQ(copy.get_value(keys[0]), Bytes(10'000, 2));
  std::vector<Bytes> visited_keys;
  store.scan_prefix(keys[0], [&](ByteView key, ByteView value) {
    visited_keys.push_back(to_bytes(key));
    EXPECT_EQ(to_bytes(value), Bytes(10'000, 1));
  });
  EXPECT_EQ(visited_keys, keys);
}

}  // namespace
}  // namespace cedarline::harness
