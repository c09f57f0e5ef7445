#include "harness/heap/thread_heap.hpp"

#include <string>
#include <vector>

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

struct ThreadHeapTest : testing::Test {
  void SetUp() override {
    if (!has_thread_heap) {
      GTEST_SKIP() << "AddressSanitizer has its own operator new";
    }
  }

  BlockCache cache;
  std::vector<char> first;
  std::vector<char> second;
};

TEST_F(ThreadHeapTest, ReusesAFreedBlockOnlyForASizeThatFits) {
  first.resize(100);
  const void* block = first.data();
  first = std::vector<char>();
  second.resize(105);
  EXPECT_NE(second.data(), block);
  first.resize(104);
  EXPECT_EQ(first.data(), block);
}

TEST_F(ThreadHeapTest, CountsLiveBytesOutsideASuspendedScope) {
  std::int64_t byte_count = 0;
  {
    const HeapAccountingScope scope(&byte_count);
    first.resize(100);
    first.resize(1024);
    const HeapAccountingScope suspension(nullptr);
    second.resize(5000);
  }
  EXPECT_GE(byte_count, 1024);
  EXPECT_LT(byte_count, 1100);
  const HeapAccountingScope scope(&byte_count);
  first = std::vector<char>();
  EXPECT_EQ(byte_count, 0);
}

}  // namespace
}  // namespace cedarline::harness
