// No file keeps a record that has been erased, whatever has failed before.
#include <atomic>
#include <thread>

#include <gtest/gtest.h>

#include "runtime/clock.hpp"
#include "runtime/file_state_store.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::runtime {
namespace {

using overlay::StateKey;

struct StateErasureTest : testing::Test {
  StateErasureTest() { open_store(); }

  void open_store() {
    store.reset();
    store.emplace(root.get_path(), [this](const std::string&) { ++warning_count; });
  }

  static bool wait_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = read_boot_clock() + 20s; read_boot_clock() < deadline;) {
      if (condition()) {
        return true;
      }
      std::this_thread::sleep_for(5ms);
    }
    return false;
  }

  /// A directory with an entry can be neither removed nor replaced, even by root.
  void fail_erasure_of_contacts() {
    std::filesystem::create_directories(contacts_path / "entry");
    store->queue_record(StateKey::contacts, {});
    ASSERT_TRUE(wait_until([&] { return warning_count > 0; }));
    std::filesystem::remove(contacts_path / "entry");
  }

  const test::TemporaryDirectory root;
  const std::filesystem::path contacts_path = root.get_path() / "contacts";
  std::atomic<int> warning_count = 0;
  std::optional<FileStateStore> store;
};

TEST_F(StateErasureTest, StartRemovesTheTemporaryFilesOfAKill) {
  for (const char* name : {"contacts", "session", "missed-calls", "presence"}) {
    write_temporary_file(root.get_path() / name, "secret", {});
    open_store();
    EXPECT_FALSE(std::filesystem::exists(get_temporary_path(root.get_path() / name))) << name;
  }
}

TEST_F(StateErasureTest, ErasureRemovesTheTemporaryFile) {
  write_temporary_file(contacts_path, "secret", {});
  store->queue_record(StateKey::contacts, {});
  store.reset();
  EXPECT_FALSE(std::filesystem::exists(get_temporary_path(contacts_path)));
}

TEST_F(StateErasureTest, FailedErasureIsReportedOnceAndRepeated) {
  fail_erasure_of_contacts();
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(contacts_path); }));
  EXPECT_EQ(warning_count, 1);
}

TEST_F(StateErasureTest, FailedErasureIsRepeatedAtTheExit) {
  fail_erasure_of_contacts();
  store.reset();
  EXPECT_FALSE(std::filesystem::exists(contacts_path));
}

TEST_F(StateErasureTest, ErasureTakesEffectAlthoughTheNextRecordCannotBeWritten) {
  fail_erasure_of_contacts();
  std::filesystem::create_directory(get_temporary_path(contacts_path));
  store->queue_record(StateKey::contacts, Bytes{2});
  EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(contacts_path); }));
  EXPECT_EQ(store->load_record(StateKey::contacts), Bytes{2});
}

TEST_F(StateErasureTest, FailedRewriteOfTheReportsIsRepeated) {
  store->queue_record(StateKey::missed_calls, Bytes{1, 2});
  open_store();
  const std::string temporary_path = get_temporary_path(root.get_path() / "missed-calls");
  std::filesystem::create_directory(temporary_path);
  store->queue_record(StateKey::missed_calls, Bytes{1});
  ASSERT_TRUE(wait_until([&] { return warning_count > 0; }));
  std::filesystem::remove(temporary_path);
  open_store();
  EXPECT_EQ(store->load_record(StateKey::missed_calls), Bytes{1});
}

}  // namespace
}  // namespace cedarline::runtime
