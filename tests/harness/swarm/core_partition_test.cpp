#include "harness/swarm/core_partition.hpp"

#include <gtest/gtest.h>

#include "base/result.hpp"

namespace cedarline::harness {
namespace {

cpu_set_t make_cores(std::initializer_list<int> indices) {
  cpu_set_t cores{};
  for (const int index : indices) {
    CPU_SET(index, &cores);
  }
  return cores;
}

bool are_equal(const cpu_set_t& left, const cpu_set_t& right) { return CPU_EQUAL(&left, &right); }

TEST(CorePartition, GivesTheDirectoryTheLastAvailableCores) {
  const CorePartition partition = partition_cores(make_cores({2, 3, 5, 9}), 2);
  EXPECT_TRUE(are_equal(partition.directory_cores, make_cores({5, 9})));
  EXPECT_TRUE(are_equal(partition.worker_cores, make_cores({2, 3})));
}

TEST(CorePartition, RefusesToLeaveTheWorkersNoCore) {
  EXPECT_THROW(partition_cores(make_cores({0, 1}), 2), InputError);
}

}  // namespace
}  // namespace cedarline::harness
