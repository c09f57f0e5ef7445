#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include "directory/store/store_fixture.hpp"
#include "runtime/clock.hpp"

namespace {

/// How far the kernel's wall clock has stepped back since RocksDB read it, in seconds.
std::atomic<int> clock_step = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int gettimeofday(timeval* time, void* zone) noexcept {
  const auto result = syscall(SYS_gettimeofday, time, zone);
  time->tv_sec += clock_step;
  return static_cast<int>(result);
}

namespace cedarline::directory {
namespace {

struct ClockStepTest : RocksStoreTest {
  ClockStepTest() {
    for (int index = 0; index < 4; ++index) {
      commit_value(store, std::to_string(index), std::string(1 << 20, 'x'));
    }
    // A stalled thread cannot be joined.
    alarm(60);
  }
  ~ClockStepTest() override {
    clock_step = 0;
    alarm(0);
  }

  void flush_store() { store.write_checkpoint(directory.get_path() / "checkpoint"); }

  RocksStore store{path};
};

TEST_F(ClockStepTest, FlushEnds) {
  clock_step = 3600;
  flush_store();
  EXPECT_GT(std::filesystem::file_size(list_files(".sst").back()), 4 << 20);
}

TEST_F(ClockStepTest, ScrubEndsAtItsRate) {
  flush_store();
  clock_step = 3600;
  const TimePoint start_time = runtime::read_boot_clock();
  EXPECT_TRUE(store.verify_checksums({}, 4 << 20));
  EXPECT_GT(runtime::read_boot_clock() - start_time, 800ms);
}

}  // namespace
}  // namespace cedarline::directory
