#include "peer/call/call_fixture.hpp"

namespace cedarline::test {
namespace {

struct KeyRequestTest : CallTest, testing::WithParamInterface<bool> {};

// The owner's cached list may name the deleted account, whose id the next one has too.
TEST_P(KeyRequestTest, OwnerConsultsItsListUnlessTheRequestersNameHasBeenReused) {
  const bool is_name_reused = GetParam();
  sign_in_both();
  const crypto::SigningKeyPair device_keys = world.suite.derive_signing_keys({7});
  crypto::Ticket& ticket = caller.session->ticket;
  const crypto::CertificateClaims claims{caller.user, get_login_epoch(ticket.claims.epoch),
                                         device_keys.public_key, is_name_reused};
  const crypto::Certificate certificate =
      crypto::issue_certificates(world.suite, world.directory_keys, world.random, {&claims, 1})
          .front();
  ticket = crypto::sign_ticket(world.suite, certificate, device_keys.seed, ticket.claims);
  caller.manager.handle_presence_key_missing(network.now, callee.user);
  network.run_for(command_timeout);
  EXPECT_EQ(callee.key_query_count == 0, is_name_reused);
}

INSTANTIATE_TEST_SUITE_P(Reuse, KeyRequestTest, testing::Bool());

}  // namespace
}  // namespace cedarline::test
