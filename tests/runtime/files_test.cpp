#include "runtime/files.hpp"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include <gtest/gtest.h>

#include "base/result.hpp"
#include "runtime/file_state_store.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::runtime {
namespace {

using overlay::StateKey;

int get_mode(const std::filesystem::path& path) {
  return static_cast<int>(std::filesystem::status(path).permissions());
}

TEST(Files, AreReplacedWholeAndPrivate) {
  const test::TemporaryDirectory root;
  const auto path = root.get_path() / "a/b/file";
  create_private_directory(root.get_path() / "a/b/");
  EXPECT_EQ(read_file(path), std::nullopt);
  write_file_atomically(path.string() + ".tmp", "left by a crash", {.mode = 0644});
  write_file_atomically(path, "first version");
  write_file_atomically(path, "second");
  EXPECT_EQ(read_file(path, 6), "second");
  EXPECT_THROW(read_file(path, 5), std::system_error);
  EXPECT_EQ(get_mode(path), 0600);
  EXPECT_EQ(get_mode(path.parent_path()), 0700);
  EXPECT_THROW(create_private_directory(path), std::system_error);
}

TEST(DirectoryLock, ExcludesASecondHolder) {
  const test::TemporaryDirectory root;
  std::optional<DirectoryLock> lock(root.get_path());
  EXPECT_THROW(DirectoryLock(root.get_path(), 0s), InputError);
  lock.reset();
  EXPECT_NO_THROW(DirectoryLock(root.get_path(), 0s));
}

TEST(DirectoryLock, ForkedChildNeitherKeepsNorReleasesIt) {
  const test::TemporaryDirectory root;
  std::optional<DirectoryLock> lock(root.get_path());
  const pid_t releasing_child = fork();
  if (releasing_child == 0) {
    lock.reset();
    _exit(0);
  }
  ASSERT_EQ(waitpid(releasing_child, nullptr, 0), releasing_child);
  EXPECT_THROW(DirectoryLock(root.get_path(), 0s), InputError);

  const pid_t idle_child = fork();
  if (idle_child == 0) {
    pause();
    _exit(0);
  }
  ASSERT_GT(idle_child, 0);
  lock.reset();
  EXPECT_NO_THROW(DirectoryLock(root.get_path(), 0s));
  kill(idle_child, SIGKILL);
  waitpid(idle_child, nullptr, 0);
}

TEST(FileStateStore, KeepsRecordsAndIgnoresCorruptOnes) {
  const test::TemporaryDirectory root;
  const Bytes record(100, 7);
  ASSERT_TRUE(FileStateStore(root.get_path()).store_record(StateKey::session, record));
  FileStateStore store(root.get_path());
  EXPECT_EQ(store.load_record(StateKey::session), record);
  EXPECT_EQ(store.load_record(StateKey::contacts), std::nullopt);
  for (const int size : {90, 0}) {
    std::filesystem::resize_file(root.get_path() / "session", size);
    EXPECT_EQ(store.load_record(StateKey::session), std::nullopt);
  }
}

TEST(FileStateStore, ReportsAFailedWrite) {
  const test::TemporaryDirectory root;
  FileStateStore store(root.get_path() / "state");
  std::filesystem::remove_all(root.get_path() / "state");
  EXPECT_FALSE(store.store_record(StateKey::session, Bytes{1}));
}

}  // namespace
}  // namespace cedarline::runtime
