#include "migration/peer/state_records.hpp"

#include <gtest/gtest.h>

#include "crypto/suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::migration {
namespace {

template <typename... Values>
Bytes encode_record(std::uint8_t version, const Values&... values) {
  return to_bytes(wire::Writer().write(version, values...).get_view());
}

TEST(StateRecordsTest, ContactTablesGainTheFieldsOfFormat5) {
  ByteArray<40> header{};
  header.fill(1);
  const std::uint32_t epoch_floor = 2;
  const std::uint32_t is_invisible = 1;
  const std::uint32_t blocked_count = 3;
  const std::uint64_t rows = 4;
  EXPECT_EQ(convert_contact_table(encode_record(3, header, rows)),
            encode_record(5, header, ByteArray<16>{}, std::uint32_t{UINT32_MAX}, rows));
  EXPECT_EQ(
      convert_contact_table(
          encode_record(4, header, epoch_floor, is_invisible, blocked_count, rows)),
      encode_record(5, header, epoch_floor, is_invisible, ByteArray<8>{}, blocked_count, rows));
  EXPECT_FALSE(convert_contact_table(encode_record(4, header)));
  EXPECT_FALSE(convert_contact_table(encode_record(5, header, rows, rows)));
  EXPECT_FALSE(convert_contact_table({}));
}

TEST(StateRecordsTest, NetworkRecordGainsAnEmptyHistory) {
  const crypto::PublicKey pinned_key{1};
  const crypto::PublicKey stored_key{2};
  const std::uint64_t signed_form = 3;
  const Bytes converted = encode_record(2, pinned_key, stored_key, std::uint16_t{0}, signed_form);
  EXPECT_EQ(convert_network_record(encode_record(1, pinned_key, stored_key, signed_form)),
            converted);
  EXPECT_FALSE(convert_network_record(converted));
  EXPECT_FALSE(convert_network_record(encode_record(1, pinned_key)));
}

}  // namespace
}  // namespace cedarline::migration
