// The open bugs of journal/decisions/witness-limits.md.
#include <ranges>

#include <gtest/gtest.h>

#include "protocol/witness/witness_request.hpp"
#include "witness_chain.hpp"

namespace cedarline::test {
namespace {

class WitnessKnownIssueTest : public WitnessChainTest {
 protected:
  /// Cuts ann, bob and the last `member_count` members off.
  std::vector<WholePeer*> create_island(std::size_t member_count) {
    std::vector<WholePeer*> island{ann, bob};
    island.insert(island.end(), members.end() - static_cast<std::ptrdiff_t>(member_count),
                  members.end());
    split_network(island);
    network.run_for(5s);
    return island;
  }
};

TEST_F(WitnessKnownIssueTest, ExpectedFailureThreeRolledBackMembersRingNoReplacedDevice) {
  std::vector<WholePeer*> island = create_island(witness::roster_size - witness::fence_quorum);
  std::map<WholePeer*, decltype(WholePeer::records)> snapshots;
  for (WholePeer* member : members | std::views::take(witness::faulty_members_max + 1)) {
    snapshots[member] = member->records;
  }
  add_signed_in_peer("ann");
  for (const auto& [member, records] : snapshots) {
    member->kill_process();
    member->records = records;
    member->start_process();
    island.push_back(member);
  }
  split_network(island);
  network.run_for(3min);
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
}

TEST_F(WitnessKnownIssueTest, ExpectedFailureTwinOfACutOffMemberErasesNothing) {
  constexpr std::size_t twin_count = 14;
  create_island(twin_count);
  for (std::size_t index = members.size() - twin_count; index < members.size(); ++index) {
    WholePeer& twin = add_peer(SupernodeMode::always);
    twin.kill_process();
    twin.identity.location = members[index]->identity.location;
    twin.start_process();
    twin.submit_command(make_sign_in("supernode" + std::to_string(index)));
  }
  WholePeer& new_ann = add_peer();
  new_ann.submit_command(make_sign_in("ann"));
  network.run_for(3min);
  EXPECT_FALSE(new_ann.get_status().is_signed_in && try_ring(*bob, *ann, "ann"));
}

TEST_F(WitnessKnownIssueTest, ExpectedFailureRestoreRevivesNoReplacedLogin) {
  const auto backup = cluster.create_backup();
  ann->kill_process();
  add_signed_in_peer("ann").kill_process();
  cluster.restore_backup(backup);
  ann->start_process();
  network.run_for(2min);
  EXPECT_FALSE(try_ring(*bob, *ann, "ann"));
}

TEST_F(WitnessKnownIssueTest, ExpectedFailureRingQuestionsDoNotShowAnInvisibleUsersSignOut) {
  ann->run_command({.kind = CommandKind::set_presence, .presence = Presence::invisible});
  const link::SessionId guess{crypto::derive_user_id("ann"), make_epoch(1)};
  const witness::Inquiry inquiry{
      {witness::Purpose::ring, {}, guess, {crypto::derive_user_id("bob"), make_epoch(1)}}};
  const witness::RosterId roster =
      directory::get_roster_id(load_table().get_rosters().rbegin()->second);
  TestNetwork::Host& stranger = network.add_host({0x0e000001, 5000});
  std::optional<witness::Verdict> verdict;
  network.filter = [&](const Packet& packet) {
    if (const auto answer = witness::parse_witness_answer(packet.datagram);
        answer && packet.destination.address == stranger.address) {
      verdict = answer->attestation.verdict;
    }
    return true;
  };
  const auto fetch_verdict = [&] {
    stranger.send({members.front()->host.address},
                  witness::encode_witness_request({1, roster, inquiry}).get_view());
    network.run_for(20s);
    return std::exchange(verdict, std::nullopt);
  };
  const auto first_verdict = fetch_verdict();
  ann->run_command({CommandKind::sign_out});
  network.run_for(20s);
  EXPECT_EQ(fetch_verdict(), first_verdict);
}

}  // namespace
}  // namespace cedarline::test
