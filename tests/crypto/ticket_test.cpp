#include "crypto/ticket.hpp"

#include <gtest/gtest.h>

#include "support/tickets.hpp"

namespace cedarline::crypto {
namespace {

struct TicketTest : testing::Test {
  std::vector<Ticket> issue_batch(std::size_t ticket_count) {
    std::vector<TicketClaims> claims(ticket_count);
    for (TicketClaims& entry : claims) {
      entry = {UserId{random()},
               make_epoch(static_cast<std::uint32_t>(random()), random.draw_below(1000)),
               random.draw_bytes<32>(), random.draw_bytes<32>()};
    }
    return issue_tickets(suite, keys, random, claims);
  }

  bool is_accepted(ByteView encoded) const {
    wire::Reader reader(encoded);
    const auto ticket = read_ticket(reader);
    return ticket && verify_ticket(suite, {&keys.public_key, 1}, *ticket);
  }

  static Bytes encode_ticket(const Ticket& ticket) {
    wire::Writer writer;
    write_ticket(writer, ticket);
    return to_bytes(writer.get_view());
  }

  const Suite& suite = get_sodium_suite();
  SigningKeyPair keys = suite.derive_signing_keys({1});
  SeededRandom random{1};
};

TEST_F(TicketTest, EveryTicketOfEveryBatchSizeVerifies) {
  for (const std::size_t ticket_count : {1, 2, 3, 5, 6, 17, 63, 64, 65, 130}) {
    const std::vector<Ticket> tickets = issue_batch(ticket_count);
    ASSERT_EQ(tickets.size(), ticket_count);
    for (const Ticket& ticket : tickets) {
      const Bytes encoded = encode_ticket(ticket);
      EXPECT_LE(encoded.size(), ticket_size_max);
      EXPECT_TRUE(is_accepted(encoded)) << "ticket_count " << ticket_count;
    }
  }
}

TEST_F(TicketTest, AnyChangedByteOrTruncationIsRejected) {
  const Bytes encoded = encode_ticket(issue_batch(20)[11]);
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    for (const std::uint8_t mask : {0x01, 0x80}) {
      Bytes changed = encoded;
      changed[index] ^= mask;
      EXPECT_FALSE(is_accepted(changed)) << "index " << index;
    }
    EXPECT_FALSE(is_accepted(ByteView(encoded).first(index)));
  }
}

TEST_F(TicketTest, DeviceKeySignsOnlyForItsOwnUserAndLoginEpoch) {
  const SigningKeyPair device = suite.derive_signing_keys({2});
  const CertificateClaims login{UserId{7}, 3, device.public_key};
  const Certificate certificate = issue_certificates(suite, keys, random, {&login, 1}).front();
  const auto is_valid = [&](const Key& seed, UserId user, Epoch epoch) {
    return verify_ticket(suite, {&keys.public_key, 1},
                         sign_ticket(suite, certificate, seed, {user, epoch}));
  };
  EXPECT_TRUE(is_valid(device.seed, UserId{7}, make_epoch(3, 9)));
  EXPECT_FALSE(is_valid(device.seed, UserId{8}, make_epoch(3, 9)));
  EXPECT_FALSE(is_valid(device.seed, UserId{7}, make_epoch(4, 0)));
  EXPECT_FALSE(is_valid({3}, UserId{7}, make_epoch(3, 9)));
}

}  // namespace
}  // namespace cedarline::crypto
