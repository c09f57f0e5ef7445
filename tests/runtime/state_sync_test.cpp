#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include <gtest/gtest.h>

#include "runtime/async_state_store.hpp"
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

using overlay::StateKey;

struct AsyncStore {
  /// Runs the loop until the commit ends, and returns its error.
  std::optional<ErrorCode> commit_record(StateKey key, const Bytes& record, Duration timeout) {
    std::optional<ErrorCode> error;
    const TimePoint now = read_boot_clock();
    store->commit_record(now, key, record, now + timeout, [&](TimePoint, const Result<>& result) {
      error = result ? std::nullopt : std::optional(result.error().code);
      loop.stop();
    });
    loop.run();
    return error;
  }

  /// Waits for the outstanding writes, as the end of a process does.
  void reopen_store() {
    store.reset();
    store.emplace(loop, root.get_path(), nullptr, [] {});
  }

  const test::TemporaryDirectory root;
  EventLoop loop;
  std::optional<AsyncStateStore> store{std::in_place, loop, root.get_path(), nullptr, [] {}};
};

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
  AsyncStore files;
  std::unique_lock stall(get_disk_mutex());
  get_sync_count() = 0;
  EXPECT_EQ(files.commit_record(StateKey::session, {1}, 20ms), ErrorCode::storage_failure);
  EXPECT_TRUE(files.store->store_record(StateKey::contacts, Bytes{2}));
  EXPECT_EQ(files.store->load_record(StateKey::contacts), Bytes{2});
  stall.unlock();
  EXPECT_EQ(files.commit_record(StateKey::session, {1}, 1min), std::nullopt);
  EXPECT_EQ(get_sync_count(), 2);
}

TEST(StateSync, LoopRunsWhileACommitWaitsForTheDisk) {
  AsyncStore files;
  std::unique_lock stall(get_disk_mutex());
  Timer timer(files.loop, [&](TimePoint) { stall.unlock(); });
  timer.set_deadline(read_boot_clock() + 20ms);
  EXPECT_EQ(files.commit_record(StateKey::presence, {1}, 1min), std::nullopt);
}

TEST(StateSync, DestructorLeavesAStalledWriteAtTheShutdownDeadline) {
  AsyncStore files;
  std::unique_lock stall(get_disk_mutex());
  files.store->queue_record(StateKey::session, Bytes{1});
  files.store->set_shutdown_deadline(read_boot_clock() + 20ms);
  const auto destruction = std::async(std::launch::async, [&] { files.store.reset(); });
  EXPECT_EQ(destruction.wait_for(20s), std::future_status::ready);
  stall.unlock();
  destruction.wait();
  for (const TimePoint deadline = read_boot_clock() + 1min; !files.store;) {
    ASSERT_LT(read_boot_clock(), deadline) << "the directory is still locked";
    try {
      files.reopen_store();
    } catch (const std::runtime_error&) {
      std::this_thread::sleep_for(10ms);
    }
  }
  EXPECT_EQ(files.store->load_record(StateKey::session), Bytes{1});
}

TEST(StateSync, PauseDuringACommitIsNoStorageFailure) {
  AsyncStore files;
  const std::scoped_lock stall(get_disk_mutex());
  files.loop.post([] { std::this_thread::sleep_for(1600ms); });
  EXPECT_EQ(files.commit_record(StateKey::session, {1}, 1s), ErrorCode::unavailable);
}

TEST(StateSync, EmptyRecordNeedsNoNewFile) {
  AsyncStore files;
  ASSERT_EQ(files.commit_record(StateKey::session, {1}, 1min), std::nullopt);
  std::filesystem::create_directory(files.root.get_path() / "session.tmp");
  EXPECT_EQ(files.commit_record(StateKey::session, {2}, 1min), ErrorCode::storage_failure);
  EXPECT_EQ(files.commit_record(StateKey::session, {}, 1min), std::nullopt);
  EXPECT_FALSE(std::filesystem::exists(files.root.get_path() / "session"));
}

// A read that the absence of the files does not affect cannot wait for a hung disk either.
TEST(StateSync, LoopReadsNoFileAfterTheStart) {
  AsyncStore files;
  ASSERT_EQ(files.commit_record(StateKey::display_names, {1}, 1min), std::nullopt);
  ASSERT_EQ(files.commit_record(StateKey::installation, {2}, 1min), std::nullopt);
  files.reopen_store();
  ASSERT_EQ(files.commit_record(StateKey::contacts, {3}, 1min), std::nullopt);
  ASSERT_EQ(files.commit_record(StateKey::installation, {}, 1min), std::nullopt);
  for (const char* name : {"display-names", "contacts"}) {
    std::filesystem::remove(files.root.get_path() / name);
  }
  EXPECT_EQ(files.store->load_record(StateKey::display_names), Bytes{1});
  EXPECT_EQ(files.store->load_record(StateKey::contacts), Bytes{3});
  EXPECT_EQ(files.store->load_record(StateKey::installation), std::nullopt);
}

TEST(StateSync, UnreadableCacheIsAbsent) {
  const test::TemporaryDirectory root;
  for (const char* name : {"contacts", "supernode-cache", "uptime-history"}) {
    std::filesystem::create_directory(root.get_path() / name);
  }
  int warning_count = 0;
  FileStateStore store(root.get_path(), [&](const std::string&) { ++warning_count; });
  for (const auto key : {StateKey::contacts, StateKey::supernode_cache, StateKey::uptime_history}) {
    EXPECT_EQ(store.load_record(key), std::nullopt);
  }
  EXPECT_EQ(warning_count, 3);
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

TEST(StateSync, UnreadableWitnessRecordIsInvalidAndNotAbsent) {
  const test::TemporaryDirectory root;
  std::filesystem::create_directory(root.get_path() / "witness");
  EXPECT_EQ(FileStateStore(root.get_path()).load_record(StateKey::witness), Bytes{0});
}

TEST(StateSync, PresenceThatWasRefusedIsNotKept) {
  AsyncStore files;
  ASSERT_EQ(files.commit_record(StateKey::presence, {1}, 1min), std::nullopt);
  {
    const std::scoped_lock stall(get_disk_mutex());
    EXPECT_EQ(files.commit_record(StateKey::presence, {2}, 20ms), ErrorCode::storage_failure);
    EXPECT_EQ(files.store->load_record(StateKey::presence), Bytes{1});
  }
  files.reopen_store();
  EXPECT_EQ(files.store->load_record(StateKey::presence), Bytes{1});
}

TEST(StateSync, RetryOfARefusedPresenceNeedsOnlyTheSecondSync) {
  AsyncStore files;
  {
    const std::scoped_lock stall(get_disk_mutex());
    EXPECT_EQ(files.commit_record(StateKey::presence, {2}, 20ms), ErrorCode::storage_failure);
  }
  // The writer takes the presence first.
  ASSERT_EQ(files.commit_record(StateKey::contacts, {1}, 1min), std::nullopt);
  get_sync_count() = 0;
  EXPECT_EQ(files.commit_record(StateKey::presence, {2}, 1min), std::nullopt);
  EXPECT_EQ(get_sync_count(), 1);
  EXPECT_EQ(files.store->load_record(StateKey::presence), Bytes{2});
}

}  // namespace
}  // namespace cedarline::runtime
