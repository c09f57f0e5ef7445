#include "directory/replica/file_repair.hpp"

#include <fstream>

#include <gtest/gtest.h>

#include "directory/disk/data_directory.hpp"
#include "directory/replica/file_copy.pb.h"
#include "runtime/files.hpp"
#include "runtime/thread_sleep.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::directory {
namespace {

class FileRepairTest : public testing::Test {
 protected:
  FileRepairTest() {
    runtime::write_file_atomically(path, "threads = 2\n");
    save_file_copy(path);
    // Longer than a tick of the file system's clock.
    runtime::sleep_unless_stopped({}, 20ms);
  }

  std::string repair_contents(const std::string& contents) const {
    std::ofstream(path) << contents;
    repair_file(path);
    return runtime::read_file(path).value();
  }

  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "replica.toml";
  const std::filesystem::path copy_path = directory.get_path() / ".replica.toml.copy";
};

TEST_F(FileRepairTest, RestoresAnEmptyOrZeroedFileEvenAfterAnotherSave) {
  EXPECT_EQ(repair_contents(""), "threads = 2\n");
  std::ofstream(path) << "thr" + std::string(512, '\0');
  save_file_copy(path);
  repair_file(path);
  EXPECT_EQ(runtime::read_file(path), "threads = 2\n");
}

TEST_F(FileRepairTest, RestoresAFileThatDiffersWithoutAWrite) {
  FileCopy copy;
  ASSERT_TRUE(read_record_file(copy_path, copy));
  copy.set_contents("threads = 3\n");
  write_record_file(copy_path, copy);
  repair_file(path);
  EXPECT_EQ(runtime::read_file(path), "threads = 3\n");
}

TEST_F(FileRepairTest, KeepsEditsAndDeletions) {
  EXPECT_EQ(repair_contents("treads = 22\n"), "treads = 22\n");
  const std::string utf16_text("a\0=\0", 4);
  EXPECT_EQ(repair_contents(utf16_text), utf16_text);
  std::filesystem::remove(path);
  repair_file(path);
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(FileRepairTest, IgnoresADamagedCopy) {
  std::fstream(copy_path).seekp(5).put('#');
  EXPECT_EQ(repair_contents(""), "");
}

}  // namespace
}  // namespace cedarline::directory
