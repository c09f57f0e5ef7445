// The result of a log entry does not depend on the version that applies it. The expected digests
// are those of the released programs, so they never change: select a new rule by LogRules instead.
#include <gtest/gtest.h>

#include "base/constants.hpp"
#include "directory/core/store_format.hpp"
#include "protocol/directory/inbox.hpp"
#include "released_logs/log_replay.hpp"

namespace cedarline::directory {
namespace {

class ReleasedLogTest : public testing::TestWithParam<std::string> {
 protected:
  static void expect_released_digests(std::size_t restart_interval) {
    const std::string path = LOG_DIRECTORY "/" + GetParam();
    const std::vector<Bytes> entries = test::read_recorded_log(path + ".entries");
    ASSERT_GE(entries.size(), 1000);
    std::ifstream digest_file(path + ".digests");
    test::LogReplay replay;
    for (std::size_t index = 0; index < entries.size(); ++index) {
      std::uint64_t expected_digest = 0;
      ASSERT_TRUE(digest_file >> std::hex >> expected_digest);
      if (index % restart_interval == 0) {
        replay.restart_replica();
      }
      replay.apply_entry(entries[index]);
      ASSERT_EQ(replay.compute_digest(), expected_digest)
          << "entry " << index << " writes other bytes than in version " << GetParam()
          << "; its commands are" << describe_commands(entries[index]);
    }
  }

 private:
  static std::string describe_commands(ByteView entry) {
    std::string text;
    for (const std::vector<LogCommand>& batch : parse_entry(entry).commands) {
      for (const LogCommand& command : batch) {
        const auto* message = std::get_if<proto::Command>(&command);
        text += message == nullptr ? " (sign-in)"
                                   : fmt::format(" (field {} of Command)",
                                                 to_underlying(message->operation_case()));
      }
    }
    return text;
  }
};

TEST_P(ReleasedLogTest, EachEntryWritesWhatItsVersionWrote) { expect_released_digests(SIZE_MAX); }

TEST_P(ReleasedLogTest, RestartsChangeNoResult) { expect_released_digests(7); }

INSTANTIATE_TEST_SUITE_P(Versions, ReleasedLogTest, testing::Values("0.2", "0.3"));

// The recorded logs are too short to reach these.
TEST(LogRulesTest, LimitsAreThoseOfTheReleasedVersions) {
  EXPECT_EQ(contacts_max, 5000);
  EXPECT_EQ(blocked_users_max, 5000);
  EXPECT_EQ(open_requests_max, 200);
}

TEST(LogRulesTest, EntryOfALaterVersionIsRefused) {
  Bytes entry;
  append_values(entry, LogRules::latest, BatchHeader{}, std::uint32_t{0});
  EXPECT_EQ(parse_entry(entry).rules, std::vector{LogRules::latest});
  ++entry.front();
  EXPECT_THROW(parse_entry(entry), InputError);
}

}  // namespace
}  // namespace cedarline::directory
