// Checks what the replica assumes of a real etcd.
#include <fstream>
#include <thread>

#include <gtest/gtest.h>

#include "directory/etcd/seed.hpp"
#include "directory/etcd/wal.hpp"
#include "directory/replica/certificates.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::directory::etcd {
namespace {

namespace fs = std::filesystem;

class EtcdMemberTest : public testing::Test {
 protected:
  void SetUp() override {
    create_certificates({&root, 1});
    member = MemberProcess::start_isolated(host, data_directory);
    ASSERT_TRUE(member->get_client()->query_status(60s));
  }

  /// The entry at revision R is "entry R".
  void append_through(std::uint64_t last_revision) {
    Client& client = *member->get_client();
    for (auto revision = client.read_last_revision() + 1; revision <= last_revision; ++revision) {
      client.append_entry(as_byte_view("entry " + std::to_string(revision)));
      while (client.read_last_revision() < revision) {
        std::this_thread::sleep_for(1ms);
      }
    }
  }

  std::string read_database() {
    std::ostringstream ignored;
    member->get_client()->write_snapshot(ignored, 10s);  // Commits the open transaction.
    return runtime::read_file(database_file).value();
  }

  std::uint64_t build_seed_from(const fs::path& directory) {
    copy_member_files(directory, root / "copy");
    return build_seed(host, root / "copy", root / "seed");
  }

  const test::TemporaryDirectory temporary_directory;
  const fs::path root = temporary_directory.get_path();
  const fs::path data_directory = root / "data";
  const fs::path database_file = data_directory / "member/snap/db";
  const Host host{0, root, rpc::TlsFiles(root)};
  std::unique_ptr<MemberProcess> member;
};

TEST_F(EtcdMemberTest, ReadsAndWatchesEverythingAfterTheTrimmedRevision) {
  append_through(30);
  Client& client = *member->get_client();
  EXPECT_EQ(client.find_trimmed_revision(0), 0);
  client.trim_log(12);
  EXPECT_EQ(client.find_trimmed_revision(0), 11);
  EXPECT_FALSE(client.read_entries(10, 30));
  const EntryBatch batch = client.read_entries(11, 30).value();
  ASSERT_EQ(batch.entries.size(), 19);
  EXPECT_EQ(batch.entries.front().data, "entry 12");

  std::stop_source stop_source;
  std::size_t watched_count = 0;
  client.watch_entries(11, stop_source.get_token(), [&](const EntryBatch& watched) {
    watched_count += watched.entries.size();
    if (watched.last_revision == 30) {
      stop_source.request_stop();
    }
  });
  EXPECT_EQ(watched_count, 19);
}

// A follower's disk, when the leader has acknowledged entries but has not yet told the follower.
TEST_F(EtcdMemberTest, SeedKeepsTheEntriesAboveTheCommitIndex) {
  append_through(5);
  const std::string old_database = read_database();
  const RaftPosition known_commit = read_last_position(data_directory).value();
  append_through(25);
  member.reset();
  runtime::write_file_atomically(database_file, old_database);
  copy_member_files(data_directory, root / "follower", {.commit_index = known_commit.index});

  EXPECT_EQ(build_seed_from(root / "follower"), 25);
  EXPECT_EQ(build_seed(host, root / "follower", root / "seed"), 5) << "--force-new-cluster alone";
}

TEST_F(EtcdMemberTest, SeedIsBuiltFromALearner) {
  append_through(5);
  const auto members = member->get_client()->add_learner({1, 0});
  member.reset();
  const auto learner = std::ranges::find_if(members, &recovery::Member::is_learner);
  copy_member_files(data_directory, root / "learner", {.member_id = learner->id});

  EXPECT_EQ(build_seed_from(root / "learner"), 5);
  EXPECT_FALSE(
      MemberProcess::start_isolated(host, root / "learner")->get_client()->query_status(2s))
      << "--force-new-cluster alone";
}

TEST_F(EtcdMemberTest, SeedSpansSegmentsAndSnapshots) {
  Client& client = *member->get_client();
  const Bytes entry(16'000);
  while (client.read_last_revision() < 5500) {
    const std::uint64_t expected_revision = client.read_last_revision() + 100;
    for (int index = 0; index < 100; ++index) {
      client.append_entry(entry);
    }
    for (int attempt = 0; attempt < 100 && client.read_last_revision() < expected_revision;
         ++attempt) {
      std::this_thread::sleep_for(10ms);
    }
  }
  const std::uint64_t last_revision = client.read_last_revision();
  client.trim_log(last_revision - 50);
  member.reset();
  EXPECT_GE(build_seed_from(data_directory), last_revision);
}

// The next process may be the isolated member, which holds entries that no quorum has committed.
TEST_F(EtcdMemberTest, ClientOfAStoppedMemberDoesNotReachTheNextOne) {
  const std::shared_ptr<Client> previous_client = member->get_client();
  member.reset();
  member = MemberProcess::start_isolated(host, root / "next");
  ASSERT_TRUE(member->get_client()->query_status(60s));
  try {
    previous_client->read_last_revision();
    ADD_FAILURE() << "the next member answered";
  } catch (const rpc::RpcError& error) {
    EXPECT_EQ(error.get_code(), grpc::UNAVAILABLE);
  }
}

TEST_F(EtcdMemberTest, CorruptEntryIsNotSeeded) {
  append_through(25);
  std::string database = read_database();
  member.reset();
  for (std::size_t offset = 0; (offset = database.find("entry 17")) != std::string::npos;) {
    database[offset] = 'E';
  }
  runtime::write_file_atomically(database_file, database);
  EXPECT_THROW(build_seed_from(data_directory), DamagedLogError);
}

}  // namespace
}  // namespace cedarline::directory::etcd
