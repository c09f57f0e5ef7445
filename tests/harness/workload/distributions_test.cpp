#include "harness/workload/distributions.hpp"

#include <cmath>
#include <set>

#include <gtest/gtest.h>

namespace cedarline::harness {
namespace {

TEST(PermutationTest, IsABijectionAtEverySize) {
  for (const std::uint64_t size : {1, 2, 3, 5, 64, 65, 1000}) {
    const Permutation permutation(size, 7);
    std::set<std::uint64_t> images;
    for (std::uint64_t value = 0; value < size; ++value) {
      const std::uint64_t image = permutation.map_forward(value);
      ASSERT_LT(image, size);
      ASSERT_EQ(permutation.map_backward(image), value);
      images.insert(image);
    }
    EXPECT_EQ(images.size(), size);
  }
}

TEST(ZipfPartitionTest, FindRankInvertsGetFirstSlot) {
  for (const double exponent : {0.0, 0.7, 1.0, 3.0}) {
    for (const std::uint64_t slot_count : {1, 300, 20'000}) {
      const ZipfPartition partition(1000, slot_count, exponent);
      for (std::uint64_t slot = 0; slot < slot_count; ++slot) {
        const std::uint32_t rank = partition.find_rank(slot);
        ASSERT_LE(partition.get_first_slot(rank), slot) << exponent;
        ASSERT_GT(partition.get_first_slot(rank + 1), slot) << exponent;
      }
    }
  }
}

TEST(ZipfPartitionTest, SizesFollowTheExponent) {
  for (const double exponent : {0.0, 0.7, 1.0, 1.5}) {
    const ZipfPartition partition(10'000, 1'000'000'000, exponent);
    EXPECT_NEAR(std::log10(partition.count_slots(9)) - std::log10(partition.count_slots(99)),
                exponent, 0.01);
  }
}

}  // namespace
}  // namespace cedarline::harness
