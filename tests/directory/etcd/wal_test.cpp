#include <sstream>

#include <gtest/gtest.h>

#include "directory/etcd/wal_writer.hpp"

namespace cedarline::directory::etcd {
namespace {

RaftPosition scan_segments(std::initializer_list<std::string> segments) {
  WalScanner scanner;
  for (const std::string& bytes : segments) {
    std::istringstream segment(bytes);
    scanner.scan_segment(segment);
  }
  return scanner.get_last_position();
}

WalWriter start_segment(std::uint32_t crc, RaftPosition first_entry) {
  WalWriter writer{crc};
  writer.add_record(WalRecord::CRC);
  writer.add_entry(first_entry);
  return writer;
}

TEST(WalScannerTest, EntryReplacesLaterOnes) {
  WalWriter writer = start_segment(0, {2, 7});
  writer.add_entry({4, 8});
  writer.add_entry({4, 9});
  writer.add_entry({3, 8});
  EXPECT_EQ(scan_segments({writer.bytes + std::string(64, '\0')}), (RaftPosition{3, 8}));
}

TEST(WalScannerTest, SnapshotCountsOnceItIsCommitted) {
  WalWriter writer = start_segment(0, {2, 7});
  writer.add_position<WalSnapshot>(WalRecord::SNAPSHOT, {3, 90});
  EXPECT_EQ(scan_segments({writer.bytes}), (RaftPosition{2, 7}));
  writer.add_commit({3, 90});
  EXPECT_EQ(scan_segments({writer.bytes}), (RaftPosition{3, 90}));
}

TEST(WalScannerTest, DamageHidesEveryLaterSegment) {
  WalWriter first = start_segment(123, {2, 7});
  const std::size_t intact_size = first.bytes.size();
  first.add_entry({2, 8});
  const WalWriter second = start_segment(first.crc, {2, 9});
  EXPECT_EQ(scan_segments({first.bytes, second.bytes}).index, 9);
  for (std::size_t size = intact_size; size < first.bytes.size(); ++size) {
    EXPECT_EQ(scan_segments({first.bytes.substr(0, size), second.bytes}).index, 7);
  }
  first.bytes[first.bytes.find_last_not_of('\0')] ^= 0x40;
  EXPECT_EQ(scan_segments({first.bytes, second.bytes}).index, 7);
}

}  // namespace
}  // namespace cedarline::directory::etcd
