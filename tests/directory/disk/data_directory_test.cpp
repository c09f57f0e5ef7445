#include "directory/disk/data_directory.hpp"

#include <gtest/gtest.h>

#include "directory/disk/checksum.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::directory {
namespace {

class DataDirectoryTest : public testing::Test {
 protected:
  void install_generation(std::uint64_t number) {
    recovery::Generation generation;
    generation.set_number(number);
    const auto path = data_directory.reset_scratch_path("log");
    write_generation(path, generation);
    install_directory(path, log_path);
  }

  const test::TemporaryDirectory directory;
  const DataDirectory data_directory{directory.get_path()};
  const std::filesystem::path log_path = data_directory.get_log_path();
};

TEST_F(DataDirectoryTest, InterruptedInstallationKeepsThePredecessor) {
  install_generation(1);
  install_generation(2);
  std::filesystem::rename(log_path, log_path.string() + ".old");
  data_directory.clean_up();
  EXPECT_EQ(read_generation(log_path).value().number(), 2);
}

TEST_F(DataDirectoryTest, TruncatedGenerationIsAbsent) {
  install_generation(1);
  const auto file = log_path / "generation";
  for (auto size = std::filesystem::file_size(file); size > 0; --size) {
    std::filesystem::resize_file(file, size - 1);
    EXPECT_FALSE(read_generation(log_path));
  }
}

TEST(ChecksumTest, MatchesTheCheckValueOfCrc32c) {
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xe3069283);
}

}  // namespace
}  // namespace cedarline::directory
