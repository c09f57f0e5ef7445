// Calls with a slow uplink whose supernodes all fail at once.
#include "peer/call/slow_uplink_fixture.hpp"

namespace cedarline::test {
namespace {

struct SlowPoolLossFixture : SlowUplinkFixture {
  /// The new pool serves 3 s later. The ends learn of it, but attach to none of it.
  void replace_pool(double free_kbps, bool uses_tcp, std::uint64_t seed) {
    follows_rate = true;
    if (uses_tcp) {
      block_udp_of_caller();
    }
    network.one_way_delay = 60ms;
    start_call(280ms, seed);
    stream_voice(3s);
    caller_uplink->set_free_rate(free_kbps);
    stream_voice(static_cast<int>(seed) * 5s);
    supernodes.clear();
    stream_voice(3s);
    for (std::uint32_t index = 20; index < 28; ++index) {
      world.supernode_addresses.push_back(get_supernode_address(index));
      supernodes.try_emplace(get_supernode_address(index), world, get_supernode_address(index));
    }
    stream_voice(20s);
  }
};

/// The parameters are the caller's free uplink in kbit/s, whether it has no UDP, and the seed.
struct SlowPoolLossTest : SlowPoolLossFixture,
                          testing::WithParamInterface<std::tuple<int, bool, int>> {};

TEST_P(SlowPoolLossTest, CallIsNeverSilentFor10Seconds) {
  const auto [free_kbps, uses_tcp, seed] = GetParam();
  replace_pool(free_kbps, uses_tcp, seed);
  expect_gaps_below(10s);
}

INSTANTIATE_TEST_SUITE_P(Links, SlowPoolLossTest,
                         testing::Combine(testing::Values(30, 40, 54), testing::Bool(),
                                          testing::Range(1, 9)));

// The states, signals and handshakes of the search fill such a link.
TEST(VerySlowPoolLossTest, ExpectedFailureCallIsNeverSilentFor10Seconds) {
  struct SlowCall : SlowPoolLossFixture {
    void TestBody() override {}
  };
  for (int seed = 1; seed <= 8; ++seed) {
    SlowCall call;
    call.replace_pool(15, true, seed);
    call.expect_gaps_below(10s);
  }
}

}  // namespace
}  // namespace cedarline::test
