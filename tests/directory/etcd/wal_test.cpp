#include "directory/etcd/wal.hpp"

#include <sstream>

#include <gtest/gtest.h>

#include "support/wal_writer.hpp"

namespace cedarline::directory::etcd {
namespace {

struct Segment {
  Segment(std::uint32_t crc, std::initializer_list<RaftPosition> entries) : writer(output, crc) {
    for (const RaftPosition& entry : entries) {
      write_position<WalEntry>(WalRecord::ENTRY, entry);
    }
  }

  template <typename Message>
  void write_position(WalRecord::Type type, RaftPosition position) {
    Message message;
    message.set_term(position.term);
    message.set_index(position.index);
    writer.write_record(type, message.SerializeAsString());
  }

  std::ostringstream output;
  WalWriter writer;
};

RaftPosition scan_segments(std::initializer_list<std::string> segments) {
  WalScanner scanner;
  for (const std::string& bytes : segments) {
    std::istringstream segment(bytes);
    scanner.scan_segment(segment);
  }
  return scanner.get_last_position();
}

TEST(WalScannerTest, EntryReplacesLaterOnes) {
  const Segment segment(0, {{2, 7}, {4, 8}, {4, 9}, {3, 8}});
  EXPECT_EQ(scan_segments({segment.output.str() + std::string(64, '\0')}), (RaftPosition{3, 8}));
}

TEST(WalScannerTest, SnapshotCountsOnceItIsCommitted) {
  Segment segment(0, {{2, 7}});
  segment.write_position<WalSnapshot>(WalRecord::SNAPSHOT, {3, 90});
  EXPECT_EQ(scan_segments({segment.output.str()}), (RaftPosition{2, 7}));
  segment.writer.write_hard_state(3, 90);
  EXPECT_EQ(scan_segments({segment.output.str()}), (RaftPosition{3, 90}));
}

TEST(WalScannerTest, OnlyAReceivedSnapshotReplacesEntries) {
  for (const auto& [term, expected_first_index] : {std::pair(2U, 6U), std::pair(3U, 8U)}) {
    Segment segment(0, {{2, 7}, {2, 8}, {2, 9}});
    segment.write_position<WalSnapshot>(WalRecord::SNAPSHOT, {term, 8});
    segment.write_position<WalEntry>(WalRecord::ENTRY, {3, 9});
    std::istringstream input(segment.output.str());
    WalScanner scanner;
    scanner.scan_segment(input);
    EXPECT_EQ(scanner.get_entries().front().position.index, expected_first_index);
    EXPECT_EQ(scanner.get_last_position(), (RaftPosition{3, 9}));
  }
}

TEST(WalScannerTest, DamageHidesEveryLaterSegment) {
  const Segment first_segment(123, {{2, 7}, {2, 8}});
  std::string first = first_segment.output.str();
  const std::string second = Segment(first_segment.writer.get_crc(), {{2, 9}}).output.str();
  EXPECT_EQ(scan_segments({first, second}).index, 9);
  for (auto size = Segment(123, {{2, 7}}).output.str().size(); size < first.size(); ++size) {
    EXPECT_EQ(scan_segments({first.substr(0, size), second}).index, 7);
  }
  first[first.find_last_not_of('\0')] ^= 0x40;
  EXPECT_EQ(scan_segments({first, second}).index, 7);
}

}  // namespace
}  // namespace cedarline::directory::etcd
