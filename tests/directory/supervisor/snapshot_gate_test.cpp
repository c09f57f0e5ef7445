#include "directory/supervisor/snapshot_gate.hpp"

#include <gtest/gtest.h>

#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

TEST(SnapshotGateTest, ClosesForASnapshotWithTheInodeOfADeletedDatabase) {
  const test::TemporaryDirectory directory;
  const fs::path log_path = directory.get_path() / "log";
  const fs::path snap_path = log_path / "member/snap";
  fs::create_directories(snap_path);
  runtime::write_file_atomically(snap_path / "db", "");
  runtime::write_file_atomically(snap_path / "1.snap.db", "");
  SnapshotGate gate;
  gate.watch_log(log_path);

  // Moving the file away and back stands for the reuse of its inode.
  fs::rename(snap_path / "db", log_path / "deleted");
  fs::rename(snap_path / "1.snap.db", snap_path / "db");
  EXPECT_FALSE(gate.is_closed());
  fs::rename(log_path / "deleted", snap_path / "2.snap.db");
  EXPECT_TRUE(gate.is_closed());
}

}  // namespace
}  // namespace cedarline::directory
