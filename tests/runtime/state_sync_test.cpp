#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include <gtest/gtest.h>

#include "runtime/clock.hpp"
#include "runtime/file_state_store.hpp"
#include "support/temporary_directory.hpp"

namespace {

std::atomic<int>& get_sync_count() {
  static std::atomic<int> sync_count = 0;
  return sync_count;
}

/// fsync blocks while a test holds this.
std::mutex& get_disk_mutex() {
  static std::mutex mutex;
  return mutex;
}

}  // namespace

// Replaces the C library's function in this test program.
extern "C" int fsync(int fd) {
  const std::scoped_lock lock(get_disk_mutex());
  ++get_sync_count();
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace cedarline::runtime {
namespace {

TEST(StateSync, SessionAndPresenceSyncTheirFileAndDirectory) {
  const test::TemporaryDirectory root;
  FileStateStore store(root.get_path());
  for (const auto key : {overlay::StateKey::session, overlay::StateKey::presence}) {
    get_sync_count() = 0;
    ASSERT_TRUE(store.store_record(key, Bytes{1}));
    EXPECT_EQ(get_sync_count(), 2);
  }
}

TEST(StateSync, StalledSyncFailsAtTheDeadlineAndTheRetrySucceedsWithoutAnotherWrite) {
  const test::TemporaryDirectory root;
  TimePoint deadline = read_boot_clock() + 20ms;
  FileStateStore store(root.get_path(), {}, [&] { return deadline; });
  std::unique_lock stall(get_disk_mutex());
  get_sync_count() = 0;
  EXPECT_FALSE(store.store_record(overlay::StateKey::session, Bytes{1}));
  EXPECT_TRUE(store.store_record(overlay::StateKey::contacts, Bytes{2}));
  EXPECT_EQ(store.load_record(overlay::StateKey::contacts), Bytes{2});
  stall.unlock();
  deadline = no_deadline;
  EXPECT_TRUE(store.store_record(overlay::StateKey::session, Bytes{1}));
  EXPECT_EQ(get_sync_count(), 2);
}

TEST(StateSync, DamagedOrUnreadablePresenceIsInvalidAndNotAbsent) {
  const test::TemporaryDirectory root;
  const auto path = root.get_path() / "presence";
  for (const std::string& contents : {std::string(), std::string(45, 'x')}) {
    write_file_atomically(path, contents, {});
    EXPECT_EQ(FileStateStore(root.get_path()).load_record(overlay::StateKey::presence), Bytes{0});
  }
  std::filesystem::remove(path);
  std::filesystem::create_directory(path);
  EXPECT_EQ(FileStateStore(root.get_path()).load_record(overlay::StateKey::presence), Bytes{0});
}

TEST(StateSync, PresenceThatWasRefusedIsNotKept) {
  const test::TemporaryDirectory root;
  {
    TimePoint deadline = no_deadline;
    FileStateStore store(root.get_path(), {}, [&] { return deadline; });
    ASSERT_TRUE(store.store_record(overlay::StateKey::presence, Bytes{1}));
    const std::scoped_lock stall(get_disk_mutex());
    deadline = read_boot_clock() + 20ms;
    EXPECT_FALSE(store.store_record(overlay::StateKey::presence, Bytes{2}));
  }
  EXPECT_EQ(FileStateStore(root.get_path()).load_record(overlay::StateKey::presence), Bytes{1});
}

}  // namespace
}  // namespace cedarline::runtime
