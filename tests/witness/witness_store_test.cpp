#include <gtest/gtest.h>

#include "witness_fixture.hpp"

namespace cedarline::test {
namespace {

using enum witness::Verdict;
using overlay::StateKey;

constexpr UserId listed_user{5ULL << 32};

class WitnessStoreTest : public testing::Test, public WitnessFixture {
 protected:
  bool restart_keeps_key() {
    const crypto::PublicKey key = witness->get_keys().public_key;
    start_process();
    return witness->get_keys().public_key == key;
  }
};

TEST_F(WitnessStoreTest, OffersTheKeyOnlyWhileItIsDurableAndTheDiskWorks) {
  disk.is_stalled = true;
  EXPECT_FALSE(witness->offer_key(now));
  disk.finish_write(now);
  EXPECT_EQ(witness->offer_key(now), witness->get_keys().public_key);

  send_fence(ann, 2);
  disk.finish_write(now, false, false);
  EXPECT_TRUE(sent.empty());
  EXPECT_FALSE(witness->offer_key(now));
  disk.is_stalled = false;
  EXPECT_TRUE(witness->offer_key(now += 1min));
  EXPECT_TRUE(restart_keeps_key());
}

// Version 0.3 wrote the record, after join_roster and a fence of ann's login epoch 2.
TEST_F(WitnessStoreTest, RecordOfVersionOneOpensAndIsRewrittenBeforeAnyReport) {
  disk.records[StateKey::witness] = {
      0x01, 0x0a, 0x20, 0x72, 0xd7, 0xc2, 0xdd, 0x30, 0x80, 0xef, 0xbf, 0x47, 0xaa,
      0xf2, 0x82, 0xe4, 0x2c, 0x55, 0x5f, 0xa7, 0xd8, 0xf3, 0xda, 0xc3, 0x5f, 0x33,
      0x70, 0x2c, 0x9d, 0xc7, 0x62, 0x3b, 0xfe, 0x40, 0xf4, 0x22, 0x0f, 0x10, 0x0a,
      0x21, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x28, 0x0a, 0x40, 0x01,
      0x42, 0x18, 0x64, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x00, 0x02, 0x00, 0x00,
      0x00, 0x9b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01, 0x00, 0x00, 0x00};
  start_process();
  EXPECT_EQ(ask_for_callee(ann, 1), callee_superseded);
  EXPECT_TRUE(send_directive().value().has_short_leases());
  EXPECT_EQ(disk.records.at(StateKey::witness).front(), 2);
  EXPECT_TRUE(restart_keeps_key());
  EXPECT_EQ(ask_for_callee(ann, 2), granted);
}

TEST_F(WitnessStoreTest, FullShardTakesSixMegabytesAndAFenceWritesLittle) {
  send_large_table(500'000 / directory::directive_floors_max);
  EXPECT_LT(disk.written_size, 6'010'000U);
  disk.written_size = 0;
  send_fence(ann, 2);
  EXPECT_LT(disk.written_size, 200U);
  ASSERT_TRUE(restart_keeps_key());
  EXPECT_EQ(ask_for_callee(UserId{499'999ULL << 32}, 6), callee_superseded);
  EXPECT_EQ(ask_for_callee(ann, 1), callee_superseded);
  send_retirement();
  EXPECT_LT(disk.records.at(StateKey::witness_table).size(), 200U);
}

// Each write repeats the changes since the snapshot, so the best interval between two snapshots is
// about the square root of twice the table's size. That gives 100 entries of 12 bytes a write.
TEST_F(WitnessStoreTest, SingleChangesOfASmallTableWriteLittleOnAverage) {
  constexpr std::uint64_t user_count = 5000;
  join_roster();
  disk.written_size = 0;
  for (std::uint64_t user = 1; user <= user_count; ++user) {
    send_fence(UserId{user}, 2);
  }
  EXPECT_LT(disk.written_size / user_count, 1500U);
  ASSERT_TRUE(restart_keeps_key());
  EXPECT_EQ(ask_for_callee(UserId{1}, 1), callee_superseded);
  EXPECT_EQ(ask_for_callee(UserId{user_count}, 1), callee_superseded);
}

TEST_F(WitnessStoreTest, LossOfEitherRecordDiscardsTheKey) {
  for (const StateKey key : {StateKey::witness, StateKey::witness_table}) {
    send_large_table();
    disk.records.erase(key);
    EXPECT_FALSE(restart_keeps_key());
    EXPECT_EQ(ask_for_callee(listed_user, 7), std::nullopt);
  }
}

TEST_F(WitnessStoreTest, OutdatedSnapshotDiscardsTheKey) {
  send_large_table();
  const Bytes snapshot = disk.records.at(StateKey::witness_table);
  for (std::uint64_t user = 1; user <= witness::FloorTable::changed_users_max + 1; ++user) {
    send_fence(UserId{user}, 2);
  }
  disk.records[StateKey::witness_table] = snapshot;
  EXPECT_FALSE(restart_keeps_key());
}

TEST_F(WitnessStoreTest, CopiedStateDirectoryDiscardsTheKey) {
  join_roster();
  disk.identity.instance = 7;
  EXPECT_FALSE(restart_keeps_key());
  EXPECT_FALSE(witness->is_member());
}

// Each write fails or succeeds, reaches the disk or not, and may be cut short by a crash.
TEST_F(WitnessStoreTest, NoCrashOrFailedWriteLosesAnAcknowledgedFloor) {
  join_roster();
  disk.is_stalled = true;
  std::map<UserId, std::uint32_t> acknowledged;
  Floors fences;
  int snapshot_count = 0;
  for (std::uint32_t step = 2; step < 3000; ++step, now += 1s) {
    sent.clear();
    const std::uint64_t action = random.draw_below(100);
    if (action < 30) {
      Directive directive = make_directive();
      directive.set_nonce(fences.size());
      send_fence(fences.emplace_back(UserId{random.draw_below(50)}, step).first, step, directive);
    } else if (action < 55) {
      Floors floors;
      while (floors.size() < directory::directive_floors_max) {
        floors.emplace_back(UserId{1000 + random.draw_below(5000)}, step);
      }
      send_update(0, 0, floors);
      sent.clear();
    } else if (action < 97 && !disk.writes.empty()) {
      snapshot_count += disk.writes.front().key == StateKey::witness_table ? 1 : 0;
      const bool reports_success = random.draw_bernoulli(0.8);
      disk.finish_write(now, reports_success, reports_success || random.draw_bernoulli(0.5));
    } else if (action >= 97) {
      if (!disk.writes.empty() && random.draw_bernoulli(0.5)) {
        disk.store_record(disk.writes.front().key, disk.writes.front().record);
      }
      ASSERT_TRUE(restart_keeps_key());
      for (const auto& [user, floor] : acknowledged) {
        ASSERT_EQ(ask_for_callee(user, floor - 1), callee_superseded) << "step " << step;
      }
      sent.clear();
    }
    for (const Bytes& datagram : sent) {
      if (const auto report = directory::parse_witness_report(datagram);
          report->fences_size() > 0) {
        const auto [user, floor] = fences.at(report->nonce());
        acknowledged[user] = std::max(acknowledged[user], floor);
      }
    }
  }
  EXPECT_EQ(acknowledged.size(), 50U);
  EXPECT_GT(snapshot_count, 10);
}

}  // namespace
}  // namespace cedarline::test
