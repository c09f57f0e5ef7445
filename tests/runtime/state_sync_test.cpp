#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include <gtest/gtest.h>

#include "runtime/file_state_store.hpp"
#include "support/temporary_directory.hpp"

namespace {

std::atomic<int>& get_sync_count() {
  static std::atomic<int> sync_count = 0;
  return sync_count;
}

}  // namespace

// Replaces the C library's function in this test program.
extern "C" int fsync(int fd) {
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

}  // namespace
}  // namespace cedarline::runtime
