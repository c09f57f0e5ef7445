#include "migration/peer/session_record.hpp"

#include <gtest/gtest.h>

#include "base/epoch.hpp"
#include "crypto/suite.hpp"
#include "wire/codec.hpp"

namespace cedarline::migration {
namespace {

TEST(SessionRecordTest, EachEarlierFormatKeepsItsFields) {
  constexpr std::uint64_t common_fields = 0x1122334455667788;
  const crypto::Key key_seed{1, 2, 3};
  const Bytes fields =
      to_bytes(wire::Writer()
                   .write(key_seed, std::uint32_t{7}, std::uint64_t{8}, std::uint32_t{9})
                   .get_view());
  for (const auto& [version, size] :
       {std::pair(1, 0), std::pair(2, 36), std::pair(3, 44), std::pair(4, 48)}) {
    wire::Writer record;
    record.write(static_cast<std::uint8_t>(version), common_fields)
        .write_bytes(ByteView(fields).first(size));
    SeededRandom random(1);
    const Bytes converted = convert_session_record(record.get_view(), random).value();
    wire::Reader reader(converted);
    EXPECT_EQ(reader.read<std::uint8_t>(), 5);
    EXPECT_EQ(reader.read<std::uint64_t>(), common_fields);
    EXPECT_EQ(reader.read<crypto::Key>(),
              version == 1 ? SeededRandom(1).draw_bytes<sizeof(crypto::Key)>() : key_seed);
    EXPECT_EQ(reader.read<std::uint32_t>(), version >= 2 ? 7 : 0);
    EXPECT_EQ(reader.read<Epoch>(), version >= 3 ? make_epoch(8) : Epoch{});
    EXPECT_EQ(reader.read<std::uint32_t>(), version == 4 ? 9 : 0);
    EXPECT_EQ(reader.read<std::uint64_t>(), 0);
    EXPECT_TRUE(reader.is_complete());
    EXPECT_FALSE(convert_session_record(converted, random));
  }
}

TEST(SessionRecordTest, TruncatedRecordIsNotConverted) {
  SeededRandom random(1);
  EXPECT_FALSE(convert_session_record(Bytes(48, 4), random));
  EXPECT_FALSE(convert_session_record({}, random));
}

}  // namespace
}  // namespace cedarline::migration
