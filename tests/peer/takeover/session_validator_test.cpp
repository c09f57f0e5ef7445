#include "peer/takeover/session_validator.hpp"

#include <gtest/gtest.h>

#include "protocol/directory/takeover_notice.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class SessionValidatorTest : public testing::Test,
                             public DirectoryWorld,
                             private Node,
                             private overlay::AttachmentService {
 protected:
  SessionValidatorTest() {
    network.add_host({0x0c000001, 5000}).node = this;
    validator.handle_change(network.now, overlay::Change::signed_in);
  }

  bool wait_until_superseded(Duration timeout) {
    return network.run_until([&] { return device.count_events(EventKind::superseded) > 0; },
                             timeout);
  }

  SessionDevice& device = add_signed_in_device("ann");
  peer::SessionValidator validator{device.get_session(), *this, cluster.random, true};

 private:
  void handle_datagram(TimePoint /*now*/, const Endpoint& /*source*/,
                       ByteView /*datagram*/) override {}
  void handle_timeout(TimePoint now) override { validator.handle_timeout(now); }
  TimePoint poll_timeout() const override { return validator.poll_timeout(); }

  const overlay::AddressList& get_attachments() const override { return attachments_; }
  std::vector<Address> sample_supernodes(std::size_t /*count*/) override { return {}; }
  void report_own_service(TimePoint, const Address&) override {}
  void report_unresponsive(TimePoint /*now*/, const Address& /*supernode*/) override {}
  void report_missing_relay(TimePoint /*now*/) override {}

  overlay::AddressList attachments_;
};

TEST_F(SessionValidatorTest, ClaimOverTheRateLimitIsDeferred) {
  while (validator.try_accept_claim(network.now)) {
  }
  network.run_for(1s);
  add_signed_in_device("ann");
  ASSERT_FALSE(validator.try_accept_claim(network.now));
  EXPECT_TRUE(wait_until_superseded(31s));
}

// The hint update names no call party, so it validates only the own session.
TEST_F(SessionValidatorTest, PendingHintUpdateReplacesTheValidationOnlyOutsideACall) {
  add_signed_in_device("ann");
  validator.handle_notice_holders_lost(network.now, /*is_hint_update_pending=*/true);
  ASSERT_FALSE(wait_until_superseded(5s));
  validator.set_call_party(network.now, crypto::derive_user_id("bob"));
  validator.handle_notice_holders_lost(network.now, /*is_hint_update_pending=*/true);
  EXPECT_TRUE(wait_until_superseded(3s));
}

TEST_F(SessionValidatorTest, CallThatStartsDuringAValidationGetsTheIntervalOfACall) {
  validator.try_accept_claim(network.now);
  validator.handle_timeout(network.now);
  validator.set_call_party(network.now, crypto::derive_user_id("bob"));
  network.run_for(1s);
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_until_superseded(directory::call_validation_interval_max));
}

TEST_F(SessionValidatorTest, ClientsOfALargeCutOffPoolPollAThousandTimesASecondInAll) {
  constexpr std::uint32_t supernode_count = 300;
  constexpr std::uint32_t primary_client_count = 100;
  constexpr Duration duration = 20min;
  int poll_count = 0;
  network.filter = [&](const Packet& packet) {
    poll_count += packet.source == device.host.address &&
                          packet.datagram.size() >
                              directory::polled_notices_max * directory::single_notice_size
                      ? 1
                      : 0;
    return true;
  };
  validator.set_notice_route(network.now, {overlay::NoticeRoute::State::directory_silent,
                                           supernode_count, primary_client_count});
  network.run_for(duration);
  network.filter = nullptr;
  EXPECT_NEAR(poll_count * supernode_count * primary_client_count / to_seconds(duration), 1000, 50);
}

// journal/bugs/K32.md
TEST_F(SessionValidatorTest, ExpectedFailureOnlyClientThatReachesTheDirectoryLearnsInTime) {
  validator.set_notice_route(network.now,
                             {overlay::NoticeRoute::State::directory_silent, 300, 100});
  network.run_for(2min);
  bool has_polled = false;
  network.filter = [&](const Packet& packet) {
    has_polled |=
        packet.source == device.host.address &&
        packet.datagram.size() > directory::polled_notices_max * directory::single_notice_size;
    return true;
  };
  network.run_until([&] { return has_polled; }, 1min);
  network.filter = nullptr;
  network.run_for(1s);
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_until_superseded(5s));
}

TEST_F(SessionValidatorTest, LateAnswerToAnEarlierRequestEndsNoRetries) {
  bool is_reply_delayed = false;
  network.filter = [&](Packet& packet) {
    if (packet.destination.address == device.host.address &&
        directory::parse_answer(packet.datagram).value().type == directory::DatagramType::reply) {
      packet.extra_delay = 2s;
      is_reply_delayed = true;
    }
    return packet.source != device.host.address || !is_reply_delayed;
  };
  ASSERT_TRUE(validator.try_accept_claim(network.now));
  ASSERT_TRUE(network.run_until([&] { return is_reply_delayed; }, 1s));
  add_signed_in_device("ann");
  ASSERT_TRUE(validator.try_accept_claim(network.now));
  ASSERT_FALSE(wait_until_superseded(reply_deadline));
  network.filter = nullptr;
  EXPECT_TRUE(wait_until_superseded(20s));
}

TEST_F(SessionValidatorTest, FalseClaimsCauseFewRequests) {
  const std::size_t previous_count = device.traced_datagram_count;
  for (int count = 0; count < 300; ++count) {
    validator.try_accept_claim(network.now);
    network.run_for(1s);
  }
  EXPECT_LE(device.traced_datagram_count - previous_count, 25);
}

}  // namespace
}  // namespace cedarline::test
