#include "directory/core/front_end.hpp"

#include <gtest/gtest.h>

#include "harness/engine/model_suite.hpp"
#include "support/memory_key_value_store.hpp"

namespace cedarline::directory {
namespace {

class FrontEndTest : public testing::Test, private ReplicatedLog, private Transport {
 protected:
  void deliver_request(const RequestKey& key) {
    front_end.handle_datagram(
        now, {}, encode_request(suite, key, {}, {}).pad_to(envelope_size_max).get_view());
  }

  TimePoint now;
  const crypto::Suite& suite = harness::get_model_suite();
  Policy policy;
  DirectoryKeys keys = derive_directory_keys(suite, {});
  test::MemoryKeyValueStore store;
  SeededRandom random{1};
  DirectoryCore core{now, {.policy = policy, .keys = keys}, suite, 1, *this, store};
  FrontEnd front_end{core, 0, policy, *this, random};

 private:
  void append_entry(Bytes /*entry*/) override {}
  void send(const Endpoint& /*destination*/, ByteView /*datagram*/) override {}
};

// The socket's filter takes a sign-in that is not counted as shed for an answered one.
TEST_F(FrontEndTest, ExpiredSignInCountsAsShedButAnExpiredSessionRequestDoesNot) {
  front_end.set_queue_delay(3s);
  deliver_request({DatagramType::session_request, CredentialId{}});
  EXPECT_EQ(front_end.get_shed_count(), 0);
  deliver_request({DatagramType::resume_request, CredentialId{}});
  EXPECT_EQ(front_end.get_shed_count(), 1);
  EXPECT_EQ(front_end.get_statistics().expired_request_count, 2);
}

TEST_F(FrontEndTest, OnlyAFilteredFloodLowersTheRateOfAVerySlowReplica) {
  constexpr int requests_per_second = 100;
  front_end.set_queue_delay(120ms);
  const auto measure_admission_rate = [&] {
    for (int count = 0; count < requests_per_second; ++count) {
      now += Duration(1s) / requests_per_second;
      deliver_request({DatagramType::password_request,
                       ExchangeId{random.draw_bytes<sizeof(crypto::PublicKey)>()}});
    }
    return core.get_status(now).admission_rate;
  };
  EXPECT_GT(measure_admission_rate(), 100'000);
  front_end.set_flood_state({.is_heavily_filtered = true});
  EXPECT_LT(measure_admission_rate(), 1000);
}

}  // namespace
}  // namespace cedarline::directory
