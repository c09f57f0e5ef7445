#include <ranges>

#include <gtest/gtest.h>

#include "protocol/witness/evidence_part.hpp"
#include "support/witness_network.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::test {
namespace {

using witness::fence_quorum;
using witness::permit_quorum;
using witness::roster_size;

template <typename Value>
std::optional<ErrorCode> get_error_code(const Result<Value>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

class GatheringTest : public testing::Test, public WitnessNetwork {
 protected:
  GatheringTest() {
    create_rosters();
    replica.node = nullptr;
  }

  void stop_members(std::size_t shard_index, std::size_t count) {
    for (WitnessNode* member : members.at(shard_index) | std::views::take(count)) {
      member->host.node = nullptr;
    }
  }

  /// Returns how long a granted permit took.
  Duration measure_permit() {
    const TimePoint start_time = network.now;
    EXPECT_TRUE(request_permit(callee));
    return network.now - start_time;
  }

  WitnessNode& callee = add_client(lower_user);
  const Duration round_trip = 2 * network.one_way_delay;
};

TEST_F(GatheringTest, PermitTakesTwoRoundTripsAndOneRequestToEachMember) {
  request_permit(callee);
  std::size_t request_count = 0;
  network.filter = [&](const Packet& packet) {
    request_count += witness::parse_witness_request(packet.datagram) ? 1 : 0;
    return true;
  };
  EXPECT_EQ(measure_permit(), 2 * round_trip);
  network.run_for(10s);
  EXPECT_EQ(request_count, 2 * roster_size);
}

TEST_F(GatheringTest, PermitCountsFromTheFirstTransmission) {
  const TimePoint start_time = network.now;
  network.filter = [&](const Packet& /*packet*/) { return network.now > start_time + 1s; };
  EXPECT_EQ(request_permit(callee).value().expiry, start_time + witness::permit_lifetime);
}

TEST_F(GatheringTest, NeedsAQuorumOfBothRosters) {
  for (const std::size_t shard_index : {0, 1}) {
    stop_members(shard_index, roster_size - permit_quorum);
    EXPECT_TRUE(request_permit(callee));
    stop_members(shard_index, roster_size - permit_quorum + 1);
    EXPECT_EQ(get_error_code(request_permit(callee)), ErrorCode::unavailable);
    members.at(shard_index)[0]->start_process();
  }
}

TEST_F(GatheringTest, WaitsForTheThirdVoucherAfterMostMembersHaveRebooted) {
  for (WitnessNode* member : members[0] | std::views::drop(3)) {
    member->start_process();
  }
  network.filter = [&](Packet& packet) {
    packet.extra_delay = packet.source == members[0][2]->host.address ? 400ms : 0ms;
    return true;
  };
  EXPECT_GT(measure_permit(), 400ms);
  members[0][2]->start_process();
  EXPECT_EQ(get_error_code(request_permit(callee)), ErrorCode::unavailable);
}

TEST_F(GatheringTest, FenceExcludesAPermitAlthoughTwoMembersAreRolledBack) {
  const std::array backups{members[0][0]->records, members[0][1]->records};
  send_fence(lower_user, 2, fence_quorum);
  for (std::size_t index = 0; index < backups.size(); ++index) {
    members[0][index]->records = backups.at(index);
    members[0][index]->start_process();
  }
  EXPECT_EQ(get_error_code(request_permit(callee)), ErrorCode::superseded);
  EXPECT_EQ(get_error_code(request_permit(add_client(upper_user), callee.session)),
            ErrorCode::cancelled);
  EXPECT_TRUE(request_permit(add_client(lower_user, make_epoch(2))));

  // On an island, only the twelve that lack the floor answer.
  for (std::size_t index = backups.size(); index < fence_quorum; ++index) {
    members[0][index]->host.node = nullptr;
  }
  EXPECT_EQ(get_error_code(request_permit(callee)), ErrorCode::unavailable);
}

TEST_F(GatheringTest, FalseAttestationsDoNotDisplaceValidOnes) {
  network.filter = [&](Packet& packet) {
    if (const auto answer = witness::parse_witness_answer(packet.datagram);
        answer && packet.extra_delay == 0ms) {
      witness::WitnessAnswer forged = *answer;
      ++forged.attestation.signature[0];
      network.send_packet({packet.source, packet.destination,
                           to_bytes(witness::encode_witness_answer(forged).get_view()), 1ms});
      packet.extra_delay = 10ms;
    }
    return true;
  };
  EXPECT_TRUE(request_permit(callee));
}

TEST_F(GatheringTest, UsesTheNextAttachmentIfOneIsDeadOrDropsTraffic) {
  supernodes[0]->host.node = nullptr;
  supernodes[1]->context->drops_forwarded_traffic = true;
  EXPECT_LT(measure_permit(), 1200ms);
}

TEST_F(GatheringTest, SurvivesTheLossOfATenthOfAllDatagrams) {
  network.filter = [&](const Packet& /*packet*/) { return !random.draw_bernoulli(0.1); };
  for (int count = 0; count < 200; ++count) {
    measure_permit();
    network.run_for(1s);
  }
}

TEST_F(GatheringTest, UnansweredRequestBacksOff) {
  measure_permit();
  int datagram_count = 0;
  network.filter = [&](const Packet& packet) {
    datagram_count += packet.source == callee.host.address ? 1 : 0;
    return packet.destination.address != callee.host.address;
  };
  EXPECT_FALSE(request_permit(callee));
  EXPECT_LE(datagram_count, 40);
}

TEST_F(GatheringTest, WaitsForAFirstAttachment) {
  const overlay::AddressList attachments = callee.attachments;
  callee.attachments.clear();
  std::optional<Result<overlay::WitnessPermit>> result;
  callee.client->request_permit(network.now, callee.session, callee.session, 0,
                                [&](TimePoint /*now*/, const auto& permit) { result = permit; });
  network.run_for(2s);
  callee.attachments = attachments;
  callee.client->handle_change(network.now, overlay::Change::attachments_changed);
  network.run_for(1s);
  EXPECT_TRUE(result.value());
}

/// Answers each inquiry with valid evidence for the first one.
class ReplayingSupernode final : private link::Handler {
 public:
  ReplayingSupernode(WitnessNetwork& world, WitnessNode& node)
      : world_(world), port_(*node.links, link::Channel::witness_server, *this) {}

 private:
  void handle_message(TimePoint now, const link::Message& message) override {
    wire::Reader reader(message.payload);
    const witness::Question question = witness::read_inquiry(reader).value().question;
    if (!evidence_) {
      evidence_ = {*world_.published.find_roster(question.callee.user)};
      world_.network.filter = [this](const Packet& packet) {
        if (const auto answer = witness::parse_witness_answer(packet.datagram)) {
          evidence_->attestations.push_back(answer->attestation);
        }
        return true;
      };
      for (const witness::Member& member : evidence_->roster.members) {
        world_.replica.send(
            {member.address},
            witness::encode_witness_request({1, evidence_->roster.id, {question}}).get_view());
      }
    }
    for (const auto& part : witness::split_evidence(question.nonce, *evidence_)) {
      port_.send_message(now, message.link, link::Channel::witness_client,
                         wire::serialize_message(part));
    }
  }

  WitnessNetwork& world_;
  link::Port port_;
  std::optional<witness::Evidence> evidence_;
};

TEST_F(GatheringTest, ClientRejectsEvidenceOfAnEarlierRequest) {
  WitnessNode& node = add_node();
  const ReplayingSupernode supernode(*this, node);
  callee.attachments = {node.host.address};
  EXPECT_TRUE(request_permit(callee, callee.session));
  network.filter = nullptr;
  EXPECT_EQ(get_error_code(request_permit(callee, callee.session)), ErrorCode::unavailable);
  callee.attachments.push_back(supernodes[0]->host.address);
  EXPECT_TRUE(request_permit(callee, callee.session));
}

TEST_F(GatheringTest, SupernodeAsksOnlyForItsClientsOwnCalls) {
  callee.session.user = UserId{7};
  EXPECT_EQ(get_error_code(request_permit(callee)), ErrorCode::unavailable);
}

TEST_F(GatheringTest, ConfirmationContinuesUntilAFencesQuorumHasIt) {
  stop_members(0, roster_size - permit_quorum);
  WitnessNode& restarted = add_client(lower_user, make_epoch(1, 1));
  EXPECT_TRUE(confirm_ticket(restarted, 5));
  network.run_for(10s);
  for (WitnessNode* member : members[0]) {
    member->host.node = member;
  }
  network.run_for(1min);
  for (WitnessNode* member : members[0] | std::views::drop(roster_size - permit_quorum)) {
    member->host.node = nullptr;
  }
  EXPECT_EQ(get_error_code(request_permit(callee)), ErrorCode::superseded);
  EXPECT_EQ(get_error_code(request_permit(restarted, restarted.session, 4)), ErrorCode::blocked);
  EXPECT_TRUE(request_permit(restarted, restarted.session, 5));
  EXPECT_EQ(restarted.client->poll_timeout(), no_deadline);
}

TEST_F(GatheringTest, SupernodeDefersOnlyTheConfirmationsThatNothingWaitsFor) {
  const auto confirm_if_idle = [&] {
    return get_error_code(run_request<void>([&](auto callback) {
      callee.client->confirm_ticket_if_idle(network.now, callee.ticket, {}, callback);
    }));
  };
  int confirmed_count = 0;
  for (int count = 0; count < 30; ++count) {
    confirmed_count += confirm_if_idle() ? 0 : 1;
  }
  EXPECT_EQ(confirmed_count, 8);
  EXPECT_EQ(confirm_if_idle(), ErrorCode::overloaded);
  EXPECT_EQ(callee.client->poll_timeout(), no_deadline);
  EXPECT_TRUE(confirm_ticket(callee));
  network.run_for(10s);
  EXPECT_EQ(confirm_if_idle(), std::nullopt);
}

TEST_F(GatheringTest, ReplacedDeviceGetsNoConfirmation) {
  send_fence(lower_user, 2, fence_quorum);
  EXPECT_EQ(get_error_code(confirm_ticket(callee)), ErrorCode::stale_state);
  EXPECT_EQ(callee.client->poll_timeout(), no_deadline);
}

TEST_F(GatheringTest, RestartedSupernodeUsesItsStoredRosters) {
  for (WitnessNode* supernode : supernodes) {
    supernode->attachments.clear();
    supernode->start_process();
  }
  EXPECT_TRUE(request_permit(callee));
}

TEST_F(GatheringTest, CandidateServesAtItsPromotionAlthoughThePoolHasDied) {
  for (WitnessNode* supernode : supernodes) {
    supernode->host.node = nullptr;
  }
  members[1][0]->is_serving = true;
  network.run_for(1s);
  callee.attachments = {members[1][0]->host.address};
  EXPECT_LT(measure_permit(), 4 * round_trip);
}

TEST_F(GatheringTest, GossipSpreadsTheSuccessorOfARetiredRoster) {
  connect_replica();
  directory::proto::Directive retirement;
  retirement.set_retirement_mark(1);
  send_directives(0, retirement);
  EXPECT_FALSE(request_permit(callee));
  create_roster(0);
  announce_rosters();
  callee.attachments = {supernodes[1]->host.address};
  EXPECT_TRUE(request_permit(callee));
}

TEST_F(GatheringTest, SupernodeStoresNoForgedRoster) {
  connect_replica();
  witness::Roster forged = rosters[0];
  forged.id.position += 100;
  published.add_roster(witness::sign_roster(suite, suite.derive_signing_keys({2}), forged));
  announce_rosters();
  callee.attachments = {supernodes[0]->host.address};
  EXPECT_TRUE(request_permit(callee));
}

TEST_F(GatheringTest, AddressChangesReachEverySupernodeAndItsDisk) {
  for (int move_count = 0; move_count < 2; ++move_count) {
    for (WitnessNode* member : members[0]) {
      ++member->host.address.port;
    }
    network.run_for(2min);
    for (WitnessNode* supernode : supernodes) {
      supernode->start_process();
      callee.attachments = {supernode->host.address};
      EXPECT_TRUE(request_permit(callee));
    }
  }
}

TEST_F(GatheringTest, OnlyTheMemberChangesItsAddressAndOnlyWithinItsScope) {
  const crypto::SigningKeyPair keys = suite.derive_signing_keys({3});
  witness::Roster roster = rosters[0];
  ++roster.version;
  roster.members[0].id = witness::compute_member_id(suite, keys.public_key);
  supernode::RosterCache cache(*callee.context);
  const Address address{0x15000001, 9};
  witness::AddressChange change = witness::sign_address_change(suite, keys, 2, address);
  EXPECT_FALSE(cache.add_change(change));
  ASSERT_TRUE(cache.add_roster(witness::sign_roster(suite, directory_keys, roster)));
  EXPECT_TRUE(cache.add_change(change));
  EXPECT_FALSE(cache.add_change(witness::sign_address_change(suite, keys, 1, {0x15000002, 9})));
  EXPECT_FALSE(cache.add_change(witness::sign_address_change(suite, keys, 3, {0x7f000001, 9})));
  ++change.sequence;
  EXPECT_FALSE(cache.add_change(change));
  EXPECT_EQ(cache.get_address(roster.members[0]), address);
}

TEST(SmallPoolTest, RequestFailsAtOnceWithoutARoster) {
  WitnessNetwork world;
  WitnessNode& callee = world.add_client(WitnessNetwork::lower_user);
  const TimePoint start_time = world.network.now;
  EXPECT_EQ(get_error_code(world.request_permit(callee)), ErrorCode::unavailable);
  EXPECT_EQ(get_error_code(world.confirm_ticket(callee)), ErrorCode::unavailable);
  EXPECT_LT(world.network.now - start_time, 500ms);
  EXPECT_EQ(callee.client->poll_timeout(), no_deadline);
}

}  // namespace
}  // namespace cedarline::test
