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

}  // namespace
}  // namespace cedarline::harness
