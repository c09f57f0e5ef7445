// Checks what the replica assumes of a real etcd.
#include <fstream>
#include <numeric>
#include <thread>

#include <gtest/gtest.h>

#include "directory/disk/checksum.hpp"
#include "directory/etcd/append_limit.hpp"
#include "directory/etcd/log_reader.hpp"
#include "directory/etcd/peer_url.hpp"
#include "directory/etcd/seed.hpp"
#include "directory/etcd/wal.hpp"
#include "directory/replica/certificates.hpp"
#include "directory/store/digest_entry.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::directory::etcd {
namespace {

namespace fs = std::filesystem;

class EtcdMemberTest : public testing::Test {
 protected:
  void SetUp() override {
    create_certificates({&root, 1});
    start_lone_member(data_directory);
  }

  void start_lone_member(const fs::path& directory) {
    std::vector<std::string> flags = make_identity_flags(address, {&address, 1});
    flags.insert(flags.end(), {"--listen-peer-urls=" + format_peer_url(address),
                               "--heartbeat-interval=2", "--election-timeout=10"});
    member.reset();
    member = std::make_unique<MemberProcess>(host, directory, flags);
    ASSERT_TRUE(member->get_client()->query_status(60s));
  }

  /// The entry at revision R is "entry R".
  void append_through(std::uint64_t last_revision) {
    MemberClient& client = *member->get_client();
    for (auto revision = client.read_last_revision() + 1; revision <= last_revision; ++revision) {
      client.append_entry(as_byte_view("entry " + std::to_string(revision)));
      while (client.read_last_revision() < revision) {
        std::this_thread::sleep_for(1ms);
      }
    }
  }

  std::string read_database() {
    // This commits the open transaction.
    member->get_client()->read_database(10s, {}, [](std::string_view) {});
    return runtime::read_file(database_file).value();
  }

  void write_database(const std::string& contents) const {
    std::fstream(database_file, std::ios::binary | std::ios::in | std::ios::out) << contents;
  }

  /// Replaces the member by one that is restored from its seed. Returns the last revision.
  std::uint64_t restart_from_seed() {
    member.reset();
    const std::uint64_t last_revision = build_seed(root / "seed", {data_directory});
    restore_seed(host, root / "seed", root / "restored", 1, {&address, 1});
    start_lone_member(root / "restored");
    EXPECT_EQ(member->get_client()->read_last_revision(), last_revision);
    return last_revision;
  }

  /// Stops the member with a trimmed database whose last entries are only in the WAL.
  std::string stop_with_unapplied_entries() {
    append_through(4);
    member->get_client()->write_configuration(0, {});
    append_through(150);
    member->get_client()->trim_log(70);
    read_database();
    member->get_client()->write_configuration(5, {});
    member->get_client()->write_configuration(5, {});  // Its comparison fails.
    append_through(160);
    std::string database = read_database();
    member->get_client()->write_configuration(5, {});
    member->get_client()->write_configuration(151, {});
    append_through(170);
    member.reset();
    write_database(database);
    return database;
  }

  /// Returns nothing if read_log reports damage.
  std::optional<std::string> read_records(std::uint64_t first_revision) const {
    std::string text;
    const auto append_record = [&](const LogRecord& record) {
      if (record.revision >= first_revision) {
        text.append(std::to_string(record.revision)).append(record.value);
      }
    };
    try {
      read_log(data_directory, {.visit_record = append_record});
    } catch (const DamagedLogError&) {
      return std::nullopt;
    }
    return text;
  }

  const recovery::MemberAddress address{0, 0};
  const test::TemporaryDirectory temporary_directory;
  const fs::path root = temporary_directory.get_path();
  const fs::path data_directory = root / "data";
  const fs::path database_file = data_directory / "member/snap/db";
  const Host host{0, root, rpc::TlsFiles(root)};
  std::unique_ptr<MemberProcess> member;
};

TEST_F(EtcdMemberTest, ReadsAndWatchesEverythingAfterTheTrimmedRevision) {
  append_through(30);
  MemberClient& client = *member->get_client();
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

TEST_F(EtcdMemberTest, CopyOfTheDatabaseHasEveryEntryAfterTheTrimmedRevision) {
  append_through(100);
  MemberClient& client = *member->get_client();
  client.write_configuration(0, {});
  append_through(170);
  client.trim_log(12);
  std::vector<std::uint64_t> revisions;
  std::uint64_t last_revision = 0;
  const auto read_copy = [&](std::uint64_t after_revision) {
    std::ofstream copy(root / "copy", std::ios::binary);
    client.read_database(10s, {}, [&](std::string_view chunk) { copy << chunk; });
    copy.close();
    revisions.clear();
    read_copied_entries(root / "copy", after_revision, [&](const EntryBatch& batch) {
      for (const Entry& entry : batch.entries) {
        EXPECT_EQ(entry.data, "entry " + std::to_string(entry.revision));
        revisions.push_back(entry.revision);
      }
      last_revision = batch.last_revision;
    });
  };
  // The compaction runs in the background.
  for (int attempt = 0; attempt < 1000 && last_revision != 10; ++attempt) {
    read_copy(10);
  }
  EXPECT_TRUE(revisions.empty());
  read_copy(11);
  EXPECT_EQ(last_revision, 170);
  std::vector<std::uint64_t> expected_revisions(159);
  std::iota(expected_revisions.begin(), expected_revisions.end(), 12);
  std::erase(expected_revisions, 101);
  EXPECT_EQ(revisions, expected_revisions);
}

TEST_F(EtcdMemberTest, WatchThatIsFarBehindEnds) {
  MemberClient& client = *member->get_client();
  while (client.read_last_revision() < 2000) {
    for (int index = 0; index < 100; ++index) {
      client.append_entry(as_byte_view("some entry"));
    }
  }
  std::stop_source stop_source;
  client.watch_entries(empty_revision, stop_source.get_token(), [&](const EntryBatch& batch) {
    if (batch.last_revision >= 2000) {
      stop_source.request_stop();
    }
  });
  EXPECT_FALSE(stop_source.stop_requested());
}

TEST_F(EtcdMemberTest, LinearizableReadPassesThroughTheLogWithoutWriting) {
  MemberClient& client = *member->get_client();
  EXPECT_EQ(client.read_configuration(Consistency::linearizable).revision, 0);
  append_through(4);
  client.write_configuration(0, {});
  const std::uint64_t index = read_last_position(data_directory).value().index;
  EXPECT_EQ(client.read_last_revision(), 5);
  EXPECT_EQ(client.read_configuration(Consistency::linearizable).revision, 5);
  append_through(20);
  // Besides its 15 writes, append_through reads after each.
  EXPECT_GT(read_last_position(data_directory).value().index, index + 2 * 15UL);
  EXPECT_EQ(restart_from_seed(), 20);
}

TEST_F(EtcdMemberTest, SeedKeepsTheEntriesThatOnlyTheWalHolds) {
  stop_with_unapplied_entries();
  EXPECT_EQ(restart_from_seed(), 170);
  MemberClient& client = *member->get_client();
  EXPECT_LT(client.find_trimmed_revision(0), 70);
  EXPECT_EQ(client.read_configuration(Consistency::serializable).revision, 161);
  append_through(180);
  std::size_t entry_count = 0;
  for (EntryBatch batch{.last_revision = 69}; batch.last_revision < 180;) {
    batch = client.read_entries(batch.last_revision, 180).value();
    for (const Entry& entry : batch.entries) {
      EXPECT_EQ(entry.data, "entry " + std::to_string(entry.revision));
      ++entry_count;
    }
  }
  EXPECT_EQ(entry_count, 109);
}

TEST_F(EtcdMemberTest, FlippedBitOfTheDatabaseIsReportedOrChangesNoRecord) {
  const std::string database = stop_with_unapplied_entries();
  const std::string expected_records = read_records(70).value();
  std::fstream file(database_file, std::ios::binary | std::ios::in | std::ios::out);
  std::size_t report_count = 0;
  const auto flip_bit = [&](std::size_t offset, std::size_t bit) {
    const auto position = static_cast<std::streamoff>(offset);
    file.seekp(position).put(static_cast<char>(database[offset] ^ (1 << bit))).flush();
    const auto records = read_records(70);
    report_count += records ? 0 : 1;
    EXPECT_TRUE(!records || *records == expected_records) << "offset " << offset << ", bit " << bit;
    file.seekp(position).put(database[offset]).flush();
  };
  // The whole `meta` bucket, each page's header, and a sample of the rest.
  // etcd 3.5 preallocates 16 MB, of which the first pages stand for all.
  const std::size_t tested_size =
      std::min<std::size_t>(database.size(), 2 * read_database_size(data_directory));
  for (std::size_t offset = 0, bucket_end = 0; offset < tested_size; ++offset) {
    if (std::string_view(database).substr(offset).starts_with("consistent_index")) {
      bucket_end = offset + 96;
    }
    const bool is_metadata = offset < bucket_end || offset % 4096 < sizeof(bolt::PageHeader);
    for (std::size_t bit = 0; bit < 8; ++bit) {
      if (is_metadata || (8 * offset + bit) % 97 == 0) {
        flip_bit(offset, bit);
      }
    }
  }
  EXPECT_GT(report_count, 500);
}

// A proposer repeats an entry, so only the nonce shows that consistent_index is off by one.
TEST_F(EtcdMemberTest, WrongConsistentIndexIsReportedAmongEqualEntries) {
  std::string database;
  for (std::uint64_t revision = 2; revision <= 20; ++revision) {
    member->get_client()->append_entry(as_byte_view("repeated entry"));
    // read_last_revision would add WAL entries without an effect between these.
    while (!member->get_client()->read_entries(revision - 1, revision)) {
    }
    database = revision == 10 ? read_database() : database;
  }
  member.reset();
  write_database(database);
  ASSERT_TRUE(read_records(0));
  const std::string_view key = "consistent_index";
  for (auto offset = database.find(key); offset != std::string::npos;
       offset = database.find(key, offset + 1)) {
    database[offset + key.size() + 7] ^= 1;
  }
  write_database(database);
  EXPECT_FALSE(read_records(0));
}

TEST_F(EtcdMemberTest, CorruptSeedIsNotRestored) {
  append_through(5);
  member.reset();
  build_seed(root / "seed", {data_directory});
  std::fstream(root / "seed").seekp(9000).put('#');
  EXPECT_THROW(restore_seed(host, root / "seed", root / "restored", 1, {&address, 1}),
               DamagedLogError);
}

TEST(AppendLimitTest, FullLogTakesOnlyDigestEntriesAndStaysBelowTheQuota) {
  const std::size_t digest_entry_size = encode_digest_entry({}).size();
  EXPECT_TRUE(has_room_for_entry(log_size_max, 1000));
  EXPECT_FALSE(has_room_for_entry(log_size_max + 1, 1000));
  EXPECT_TRUE(has_room_for_entry(log_size_max + 1, digest_entry_size));
  EXPECT_FALSE(has_room_for_entry(quota_size - log_size_max / 4, digest_entry_size));
}

TEST(LogRecordTest, ReadsBothFormatsOfAnEntry) {
  std::string first_format = "entry";
  append_checksum(first_format);
  for (std::string value : {first_format, encode_entry_value(as_byte_view("entry"))}) {
    EXPECT_TRUE(decode_entry_value(value));
    EXPECT_EQ(value, "entry");
  }
}

TEST_F(EtcdMemberTest, SeedSpansSegmentsAndSnapshots) {
  MemberClient& client = *member->get_client();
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
  client.trim_log(last_revision - 150);
  EXPECT_GE(restart_from_seed(), last_revision);
}

// The next process may be the isolated member, which holds entries that no quorum has committed.
TEST_F(EtcdMemberTest, ClientOfAStoppedMemberDoesNotReachTheNextOne) {
  const std::shared_ptr<MemberClient> previous_client = member->get_client();
  start_lone_member(root / "next");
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
  EXPECT_THROW(restart_from_seed(), DamagedLogError);
}

}  // namespace
}  // namespace cedarline::directory::etcd
