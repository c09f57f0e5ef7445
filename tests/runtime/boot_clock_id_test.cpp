#include "runtime/boot_clock_id.hpp"

#include <fstream>

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace cedarline::runtime {
namespace {

TEST(BootClockIdTest, EqualsAnEarlierOneOnlyIfTheKernelsIdIsReadable) {
  const test::TemporaryDirectory root;
  const auto is_stable = [&] {
    const std::uint64_t first_id = read_boot_clock_id(root.get_path());
    return first_id == read_boot_clock_id(root.get_path());
  };
  EXPECT_FALSE(is_stable());
  const auto id_file = root.get_path() / "sys/kernel/random/boot_id";
  std::filesystem::create_directories(id_file);
  EXPECT_FALSE(is_stable());
  std::filesystem::remove(id_file);
  std::ofstream(id_file) << "an id";
  EXPECT_TRUE(is_stable());
}

}  // namespace
}  // namespace cedarline::runtime
