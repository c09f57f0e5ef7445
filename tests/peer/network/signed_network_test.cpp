#include "protocol/network/signed_network.hpp"

#include <gmock/gmock.h>

#include "base/result.hpp"
#include "protocol/network/signed_history.hpp"

namespace cedarline::network {
namespace {

class SignedNetworkTest : public testing::Test {
 protected:
  crypto::SigningKeyPair derive_keys(std::uint8_t index) const {
    return suite_.derive_signing_keys({index});
  }

  overlay::NetworkConfig sign_next_config(overlay::NetworkConfig config,
                                          std::uint8_t previous_index, std::uint8_t index) const {
    ++config.serial;
    sign_config(suite_, derive_keys(previous_index), derive_keys(index), config);
    return config;
  }

  const crypto::Suite& suite_ = crypto::get_sodium_suite();
  overlay::NetworkConfig first_{.replicas = {{1, 7400}, {2, 7400}},
                                .replica_hosts = {"one.example"},
                                .ticket_keys = {{3}},
                                .signing_key = derive_keys(0).public_key};
};

TEST_F(SignedNetworkTest, EveryCorruptedOrTruncatedFormIsRejected) {
  const Bytes form = sign_next_config(first_, 0, 1).signed_form;
  ASSERT_TRUE(verify_config(suite_, first_, form));
  for (std::size_t index = 0; index < form.size(); ++index) {
    Bytes corrupted = form;
    corrupted[index] ^= 0x10;
    EXPECT_FALSE(verify_config(suite_, first_, corrupted)) << index;
    EXPECT_FALSE(verify_config(suite_, first_, ByteView(form).first(index))) << index;
  }
}

TEST_F(SignedNetworkTest, ClientHasAHistoryThroughoutTheReplacementOfTheKey) {
  overlay::NetworkConfig client = sign_next_config(first_, 0, 0);
  client.history = {.number = 100, .replica_count = 3};
  sign_history(suite_, derive_keys(0), client, client.history);
  const overlay::NetworkConfig replaced = sign_next_config(client, 0, 1);
  // The replaced key may have leaked, and signed this.
  client.history.number = 200;
  sign_history(suite_, derive_keys(0), client, client.history);
  // The client may miss the configuration that replaced the key.
  for (const auto& config : {replaced, sign_next_config(replaced, 1, 1)}) {
    const overlay::History history =
        verify_config(suite_, client, config.signed_form).value().history;
    EXPECT_EQ(history.number, 100);
    // A replica that was rolled back has the previous key.
    for (const std::uint8_t index : {0, 1}) {
      EXPECT_TRUE(verify_history(suite_, derive_keys(index).public_key, history.signed_form));
    }
  }
}

TEST_F(SignedNetworkTest, ReplacedKeySignsNothingThatAnUpdatedClientAccepts) {
  const auto updated = verify_config(suite_, first_, sign_next_config(first_, 0, 1).signed_form);
  ASSERT_EQ(updated.value().signing_key, derive_keys(1).public_key);
  first_.serial = 100;
  EXPECT_FALSE(verify_config(suite_, *updated, sign_next_config(first_, 0, 0).signed_form));
  EXPECT_FALSE(verify_config(suite_, *updated, sign_next_config(first_, 0, 2).signed_form));
}

TEST_F(SignedNetworkTest, ClientFollowsReplacementsOfTheSigningKeyUpToTheLimit) {
  overlay::NetworkConfig config = first_;
  for (std::uint8_t index = 1; index <= signers_max + 1; ++index) {
    const overlay::NetworkConfig previous =
        std::exchange(config, sign_next_config(config, index - 1, index));
    EXPECT_TRUE(verify_config(suite_, previous, config.signed_form));
    EXPECT_EQ(verify_config(suite_, first_, config.signed_form).has_value(), index < signers_max);
  }
}

TEST_F(SignedNetworkTest, KnownHostNameKeepsItsLocallyResolvedAddress) {
  overlay::NetworkConfig config = first_;
  config.replicas = {{7, 1}, {8, 2}, {9, 3}};
  config.replica_hosts = {"", "two.example", "one.example"};
  const auto verified = verify_config(suite_, first_, sign_next_config(config, 0, 0).signed_form);
  EXPECT_EQ(verified.value().replica_hosts, config.replica_hosts);
  EXPECT_THAT(verified->replicas,
              testing::ElementsAre(Address{7, 1}, Address{8, 2}, Address{1, 3}));
}

TEST_F(SignedNetworkTest, FormThatExceedsADatagramIsRefused) {
  first_.replicas.resize(overlay::replicas_max);
  first_.replica_hosts.assign(overlay::replicas_max, std::string(253, 'a'));
  EXPECT_THROW(sign_next_config(first_, 0, 0), InputError);
}

}  // namespace
}  // namespace cedarline::network
