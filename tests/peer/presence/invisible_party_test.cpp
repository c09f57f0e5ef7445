// What the directory tells a modified client that names an invisible user as its call party.
#include "peer/presence/whole_peer_fixture.hpp"
#include "protocol/call/handshake.hpp"
#include "protocol/directory/takeover_notice.hpp"
#include "support/wire_session.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
namespace proto = directory::proto;

/// Dora is invisible. Dan, a stranger to her, has the modified client.
struct InvisiblePartyTest : testing::Test, DirectoryWorld {
  InvisiblePartyTest() {
    dora.get_session().store_presence(network.now, Presence::invisible, {});
    network.run_for(5s);
  }

  SessionDevice& add_account(const std::string& name) {
    cluster.import_account({.name = name}, password);
    return add_signed_in_device(name);
  }

  proto::PartyProof sign_invite(const std::string& callee) {
    const crypto::SessionKeys keys = crypto::generate_session_keys(cluster.suite, cluster.random);
    const overlay::SessionInfo& session = *dora.get_session().get_session();
    crypto::TicketClaims claims = session.ticket.claims;
    claims.signing_key = keys.signing.public_key;
    const Bytes signal =
        call::sign_invite(cluster.suite, keys.signing,
                          {.ticket = crypto::sign_ticket(cluster.suite, session.ticket.certificate,
                                                         session.device_seed, claims),
                           .callee = crypto::derive_user_id(callee),
                           .caller_name = "dora"});
    proto::PartyProof proof;
    *proof.mutable_signal() = as_string_view(signal);
    return proof;
  }

  proto::Response run_request(proto::SessionRequest request, const proto::PartyProof& proof) {
    if (!proof.signal().empty()) {
      *request.mutable_party_proof() = proof;
    }
    proto::Response response = dan.run_request(request).value();
    response.clear_log_time_ns();
    return response;
  }

  proto::Response request_permit(Epoch epoch, const proto::PartyProof& proof = {}) {
    proto::SessionRequest request;
    request.mutable_get_permit()->set_caller(to_underlying(crypto::derive_user_id("dora")));
    request.mutable_get_permit()->set_caller_epoch(to_underlying(epoch));
    return run_request(request, proof);
  }

  proto::Response validate_party(const proto::PartyProof& proof = {}) {
    proto::SessionRequest request;
    request.set_validate_session(to_underlying(crypto::derive_user_id("dora")));
    return run_request(request, proof);
  }

  std::string record_answers(const proto::PartyProof& proof = {}) {
    std::string answers = validate_party(proof).SerializeAsString();
    for (const Epoch epoch :
         {make_epoch(1), make_epoch(1, 1), make_epoch(1, 9), make_epoch(2), make_epoch(3)}) {
      answers += request_permit(epoch, proof).SerializeAsString();
    }
    return answers;
  }

  void restart_dora() {
    dora.restart_process();
    network.run_for(reply_deadline);
  }

  SessionDevice& dora = add_account("dora");
  WireSession dan{*this, add_account("dan")};
};

TEST_F(InvisiblePartyTest, AnswersAreThoseOfASignOutWhateverTheUserDoes) {
  const std::string answers = record_answers();
  restart_dora();
  EXPECT_EQ(record_answers(), answers);
  SessionDevice& laptop = add_signed_in_device("dora");
  EXPECT_EQ(record_answers(), answers);
  ASSERT_FALSE(laptop.run_command({sign_out}).error);
  EXPECT_EQ(record_answers(), answers);
}

TEST_F(InvisiblePartyTest, RepeatedChoiceDoesNotShowALaterSession) {
  const std::string answers = record_answers();
  restart_dora();
  dora.get_session().store_presence(network.now, Presence::invisible, {});
  network.run_for(5s);
  EXPECT_EQ(record_answers(), answers);
  add_signed_in_device("dora").get_session().store_presence(network.now, Presence::invisible, {});
  network.run_for(5s);
  EXPECT_EQ(record_answers(), answers);
}

TEST_F(InvisiblePartyTest, AnswersEqualThoseOfAVisibleUserWhoHasSignedOut) {
  const std::string answers = record_answers();
  dora.get_session().store_presence(network.now, Presence::online, {});
  network.run_for(5s);
  EXPECT_NE(record_answers(), answers);
  ASSERT_FALSE(dora.run_command({sign_out}).error);
  EXPECT_EQ(record_answers(), answers);
}

TEST_F(InvisiblePartyTest, OnlyAnInviteToTheRequesterIsAProof) {
  proto::PartyProof proof = sign_invite("dan");
  EXPECT_EQ(request_permit(make_epoch(1), proof).verdict(), proto::GRANTED);
  EXPECT_EQ(record_answers(sign_invite("bob")), record_answers());
  proof.mutable_signal()->back() ^= 1;
  EXPECT_EQ(record_answers(proof), record_answers());
}

TEST_F(InvisiblePartyTest, OldProofShowsOnlyThatItsSessionHasEnded) {
  const proto::PartyProof proof = sign_invite("dan");
  restart_dora();
  EXPECT_EQ(Epoch{validate_party(proof).epoch()}, make_epoch(1, 1));
  const std::string answers = record_answers(proof);
  restart_dora();
  EXPECT_EQ(record_answers(proof), answers);
  add_signed_in_device("dora");
  add_signed_in_device("dora");
  EXPECT_EQ(Epoch{validate_party(proof).epoch()}, make_epoch(2));
}

/// Ann's old device hears nothing, and no supernode delivers a notice, so only a validation tells
/// the other end of her takeover.
struct InvisibleCallTest : WholePeerTest {
  InvisibleCallTest() {
    cluster.import_account({.name = "dan"}, password);
    dan = &add_peer("dan", SupernodeMode::never);
    network.run_for(10s);
  }

  void expect_takeover_to_end_call() {
    network.run_for(2 * directory::call_validation_interval_max);
    ASSERT_FALSE(dan->has_event(EventKind::call_ended));
    network.filter = [&](const Packet& packet) {
      const bool is_media = wire::parse_header(packet.datagram)->family == wire::Family::media;
      return !directory::parse_notice_datagram(packet.datagram) &&
             (packet.destination.address != ann->host.address || is_media);
    };
    add_peer("ann", SupernodeMode::never);
    ASSERT_TRUE(network.run_until([&] { return dan->has_event(EventKind::call_ended); },
                                  directory::call_validation_interval_max + reply_deadline));
    EXPECT_EQ(std::ranges::find(dan->events, EventKind::call_ended, &Event::kind)->reason,
              CallEndReason::superseded);
  }

  PeerDevice* dan = nullptr;
};

TEST_F(InvisibleCallTest, StrangerLearnsOfTheTakeoverOfAnInvisibleCaller) {
  choose_presence(Presence::invisible);
  const Reply dial = ann->run_command({CommandKind::call, "dan"});
  ASSERT_FALSE(dial.error);
  ASSERT_FALSE(dan->run_command({.kind = answer, .call_id = dial.call_id}).error);
  expect_takeover_to_end_call();
}

TEST_F(InvisibleCallTest, StrangerLearnsOfTheTakeoverOfACalleeWhoHasTurnedInvisible) {
  const Reply dial = dan->run_command({CommandKind::call, "ann"});
  ASSERT_FALSE(dial.error);
  ASSERT_FALSE(ann->run_command({.kind = answer, .call_id = dial.call_id}).error);
  choose_presence(Presence::invisible);
  expect_takeover_to_end_call();
}

}  // namespace
}  // namespace cedarline::test
