#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "witness_fixture.hpp"

namespace cedarline::test {
namespace {

using enum witness::Verdict;
using witness::RosterId;

constexpr std::uint32_t witness_wait_ms = witness::witness_wait / 1ms;
constexpr RosterId successor{0, 20};

class WitnessTest : public testing::Test, public WitnessFixture {};

// Signing

TEST_F(WitnessTest, JudgesCallerAndCalleeByTheirFloors) {
  send_page({}, roster.position, {{ann, 3}, {bob, 5}});
  renew_lease();
  EXPECT_EQ(ask_ring({bob, make_epoch(5)}, {ann, make_epoch(3)}), granted);
  EXPECT_EQ(ask_ring({bob, make_epoch(6)}, {ann, make_epoch(4)}), granted);
  EXPECT_EQ(ask_ring({bob, make_epoch(5)}, {ann, make_epoch(2, 99)}), callee_superseded);
  EXPECT_EQ(ask_ring({bob, make_epoch(4, 99)}, {ann, make_epoch(3)}), caller_superseded);
  EXPECT_EQ(ask_ring({UserId{7}, make_epoch(1)}, {ann, make_epoch(3)}), granted);
}

TEST_F(WitnessTest, JudgesOnlyTheUsersOfTheNamedRoster) {
  send_page({}, roster.position, {{ann, 1}, {bob, 2}});
  send_update(roster.position, successor.position, {}, make_directive(successor, lower_half));
  EXPECT_EQ(ask_for_callee(ann, 1, successor), granted);
  EXPECT_EQ(ask_for_callee(ann, 1, roster), caller_superseded);
  EXPECT_EQ(ask_for_callee(bob, 2, successor), std::nullopt);
  EXPECT_EQ(ask_for_callee(ann, 1, {0, 11}), std::nullopt);
}

TEST_F(WitnessTest, IgnoresDirectivesOfOtherSignersAndForOtherMembers) {
  const crypto::PublicKey own_key = witness->get_keys().public_key;
  for (const auto& [keys, member] : {std::pair(suite.derive_signing_keys({2}), own_key),
                                     std::pair(directory_keys, crypto::PublicKey{3})}) {
    EXPECT_FALSE(send_datagram(
        directory::encode_directive(suite, keys, member, make_directive()).get_view()));
  }
  EXPECT_EQ(drops.unauthenticated, 2U);
  EXPECT_FALSE(witness->is_member());
}

TEST_F(WitnessTest, DropsARequestThatIsSmallerThanItsAnswer) {
  join_roster();
  const link::SessionId session{ann, make_epoch(1)};
  const wire::Writer request = witness::encode_witness_request(
      {1, roster, {{witness::Purpose::ring, {}, session, session}}});
  EXPECT_TRUE(send_datagram(request.get_view()));
  EXPECT_FALSE(send_datagram(request.get_view().first(request.size() - 1)));
}

TEST_F(WitnessTest, OneFloodingAddressLeavesAShareToTheOthers) {
  join_roster();
  int answer_count = 0;
  for (int index = 0; index < 5000; ++index, now += 200us) {
    answer_count += ask_for_callee(ann, 1) ? 1 : 0;
  }
  EXPECT_LE(answer_count, 1200);
  source.address.ip += 1;
  EXPECT_EQ(ask_for_callee(ann, 1), granted);
}

// With independent choices, a request would get about six answers from a roster, and need 13.
TEST_F(WitnessTest, OverloadedWitnessesAnswerTheSameRequests) {
  WitnessFixture other;
  join_roster();
  other.join_roster();
  const link::SessionId session{ann, make_epoch(1)};
  int answer_count = 0;
  int common_count = 0;
  for (int batch = 0; batch < 100; ++batch, other.now = now += 50ms) {
    std::map<witness::Nonce, int> counts;
    std::vector<witness::Nonce> nonces(100);
    std::ranges::generate(nonces, [this] { return random.draw_bytes<sizeof(witness::Nonce)>(); });
    for (WitnessFixture* fixture : {static_cast<WitnessFixture*>(this), &other}) {
      std::shuffle(nonces.begin(), nonces.end(), random);
      for (const witness::Nonce& nonce : nonces) {
        fixture->source.address.ip = static_cast<std::uint32_t>(random());
        if (fixture->send_inquiry({{witness::Purpose::ring, nonce, session, session}}) &&
            batch >= 40) {
          answer_count += fixture == this ? 1 : 0;
          common_count += ++counts[nonce] == 2 ? 1 : 0;
        }
      }
    }
  }
  EXPECT_NEAR(answer_count, 3 * 400, 100);
  EXPECT_GT(common_count, 0.8 * answer_count);
}

class WitnessRateTest : public WitnessTest {
 protected:
  /// Offers 2,000 confirmations a second, and returns the answers of the fourth second.
  int count_confirmations() {
    int answer_count = 0;
    for (int index = 0; index < 8000; ++index, now += 500us) {
      source.address.ip = static_cast<std::uint32_t>(random());
      inquiry.question.nonce = random.draw_bytes<sizeof(witness::Nonce)>();
      const std::uint64_t previous_count = drops.unauthenticated;
      send_inquiry(inquiry);
      answer_count += index >= 6000 && drops.unauthenticated > previous_count ? 1 : 0;
    }
    return answer_count;
  }

  /// Its proof fails at the first check after the limits, which spares the test the signatures.
  witness::Inquiry inquiry = [this] {
    join_roster();
    witness::Inquiry invalid = make_confirmation({ann, make_epoch(1, 1)});
    invalid.question.caller = invalid.question.callee = {ann, make_epoch(2)};
    return invalid;
  }();
};

TEST_F(WitnessRateTest, ConfirmationsFollowTheUplink) {
  witness->set_uplink_kbps(5000);
  EXPECT_NEAR(count_confirmations(), 1000, 100);
  witness->set_uplink_kbps(1000);
  EXPECT_NEAR(count_confirmations(), 410, 60);
}

TEST_F(WitnessRateTest, WitnessThatIsShortOfCpuTimeDropsConfirmationsButNoRings) {
  witness->set_queue_delay(900ms);
  EXPECT_NEAR(count_confirmations(), 220, 60);
  EXPECT_EQ(ask_for_callee(ann, 1), granted);
}

// Tables

TEST_F(WitnessTest, SignsOnlyOncePagesCoverTheRange) {
  const witness::UserRange middle{UserId{200}, UserId{299}};
  EXPECT_EQ(send_page({.last = UserId{199}}, 12, {{ann, 2}})->next_user(), 200U);
  EXPECT_EQ(send_page({.first = UserId{300}}, 13, {})->next_user(), 200U);
  EXPECT_EQ(ask_for_callee(ann, 2), std::nullopt);
  EXPECT_EQ(send_page(middle, 11, {})->table_position(), 11U);
  EXPECT_EQ(ask_for_callee(ann, 2), granted);
}

TEST_F(WitnessTest, SignsOnlyWithEveryUpdateThroughTheRostersPosition) {
  send_page({}, roster.position - 4, {{ann, 1}});
  EXPECT_EQ(ask_for_callee(ann, 1), std::nullopt);
  EXPECT_EQ(send_update(roster.position - 2, roster.position, {})->table_position(),
            roster.position - 4);
  EXPECT_EQ(ask_for_callee(ann, 1), std::nullopt);
  EXPECT_EQ(send_update(roster.position - 4, roster.position, {{ann, 2}})->table_position(),
            roster.position);
  EXPECT_EQ(ask_for_callee(ann, 1), callee_superseded);
}

TEST_F(WitnessTest, GapAfterTheRostersPositionStopsNothing) {
  join_roster();
  send_update(roster.position + 5, roster.position + 6, {{ann, 2}});
  EXPECT_EQ(ask_for_callee(ann, 1), callee_superseded);
  EXPECT_EQ(ask_for_callee(ann, 2), granted);
}

TEST_F(WitnessTest, OlderPageLowersNoFloor) {
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), 0U);
  join_roster();
  EXPECT_EQ(ask_for_callee(ann, 1), callee_superseded);
}

TEST_F(WitnessTest, KeepsSigningWhileItLoadsTheTableAgain) {
  join_roster();
  EXPECT_TRUE(send_page(lower_half, 50, {})->has_next_user());
  EXPECT_EQ(ask_for_callee(ann, 1), granted);
  EXPECT_EQ(send_page({.first = UserId{UINT64_MAX / 2 + 1}}, 51, {})->table_position(), 50U);
}

TEST_F(WitnessTest, SuccessorReusesOnlyATableThatCoversIt) {
  send_page(lower_half, roster.position, {}, make_directive(roster, lower_half));
  EXPECT_EQ(send_directive(make_directive(successor, {.last = ann}))->table_position(),
            roster.position);
  EXPECT_EQ(ask_for_callee(ann, 1, successor), std::nullopt);
  EXPECT_TRUE(send_directive(make_directive({0, 30}))->has_next_user());
}

TEST_F(WitnessTest, KeepsTheOtherHalfOfASplitUntilTheParentRetires) {
  send_page({}, roster.position, {{ann, 2}, {bob, 2}});
  send_update(roster.position, successor.position, {}, make_directive(successor, lower_half));
  send_retirement(make_directive({0, 15}, lower_half));
  EXPECT_EQ(ask_for_callee(bob, 1), callee_superseded);
  send_retirement();
  EXPECT_EQ(ask_for_callee(ann, 1, successor), callee_superseded);
  // The other half is gone, so it must be loaded again.
  EXPECT_TRUE(send_directive(make_directive({0, 30}))->has_next_user());
}

// Fences

TEST_F(WitnessTest, AcknowledgesAtOnceWithoutARecentPermitOfThatUser) {
  join_roster();
  ask_ring({UserId{7}, make_epoch(1)}, {bob, make_epoch(1)});
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), 0U);
}

TEST_F(WitnessTest, FenceWaitsForTheLastPermitOfCalleeAndCaller) {
  join_roster();
  ASSERT_EQ(ask_for_callee(ann, 1), granted);
  now += 1s;
  for (const UserId user : {ann, bob}) {
    EXPECT_EQ(send_fence(user, 2)->fences(0).wait_ms(), witness_wait_ms - 1000);
  }
  now += witness::witness_wait - 1s - 1ns;
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), 1U);
  now += 1ns;
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), 0U);
}

TEST_F(WitnessTest, FenceWaitsAlthoughAnUpdateHasBroughtItsFloor) {
  join_roster();
  ask_for_callee(ann, 1);
  send_update(roster.position, roster.position + 1, {{ann, 2}});
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), witness_wait_ms);
}

TEST_F(WitnessTest, LaterPermitsDelayOnlyALaterFence) {
  join_roster();
  ask_for_callee(ann, 1);
  send_fence(ann, 2);
  now += witness::witness_wait;
  ASSERT_EQ(ask_for_callee(ann, 2), granted);
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), 0U);
  EXPECT_EQ(send_fence(ann, 3)->fences(0).wait_ms(), witness_wait_ms);
}

TEST_F(WitnessTest, RefusesDuringTheSyncAndAcknowledgesAfterIt) {
  join_roster();
  disk.is_stalled = true;
  EXPECT_FALSE(send_fence(ann, 2));
  EXPECT_EQ(ask_for_callee(ann, 1), callee_superseded);
  EXPECT_FALSE(send_fence(bob, 2));
  disk.finish_write(now);
  EXPECT_EQ(sent.size(), 1U);
  disk.finish_write(now);
  EXPECT_EQ(sent.size(), 2U);
}

TEST_F(WitnessTest, SyncsAFloorThatAPageHasBrought) {
  send_directive();
  send_page(lower_half, roster.position, {{ann, 2}});
  ASSERT_TRUE(send_fence(ann, 2));
  start_process();
  join_roster();
  EXPECT_EQ(ask_for_callee(ann, 1), callee_superseded);
}

TEST_F(WitnessTest, RestartedWitnessSyncsAndWaitsBeforeItAcknowledges) {
  join_roster();
  ask_for_callee(ann, 1);
  now += 1min;
  start_process();
  disk.is_stalled = true;
  EXPECT_FALSE(send_directive());
  disk.is_stalled = false;
  disk.finish_write(now);
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), witness_wait_ms);
  EXPECT_EQ(send_retirement()->retirement_wait_ms(), witness_wait_ms);
}

TEST_F(WitnessTest, RestartedWitnessWaitsOnlyForTheUsersOfItsRecentPermits) {
  constexpr UserId carl{101};
  join_roster();
  ask_for_callee(carl, 1);
  now += witness::witness_wait;
  send_directive();
  ask_for_callee(ann, 1);
  // A second restart must not lose the marks of the first process.
  for (const std::uint32_t login_epoch : {2, 3}) {
    start_process();
    EXPECT_EQ(send_fence(carl, login_epoch)->fences(0).wait_ms(), 0U);
    EXPECT_EQ(send_fence(ann, login_epoch)->fences(0).wait_ms(), witness_wait_ms);
    EXPECT_EQ(send_fence(bob, login_epoch)->fences(0).wait_ms(), witness_wait_ms);
  }
  now += witness::witness_wait;
  send_directive();
  start_process();
  EXPECT_EQ(send_retirement()->retirement_wait_ms(), 0U);
}

TEST_F(WitnessTest, GrantWaitsOnlyUntilTheMarksOfItsUsersAreDurable) {
  join_roster();
  disk.is_stalled = true;
  EXPECT_FALSE(ask_for_callee(ann, 1));
  EXPECT_FALSE(ask_for_callee(ann, 1));
  disk.finish_write(now);
  EXPECT_EQ(sent.size(), 2U);
  EXPECT_FALSE(ask_for_callee(UserId{101}, 1));
  EXPECT_EQ(ask_for_callee(ann, 1), granted);
}

TEST_F(WitnessTest, WithoutTheDirectoryOnlyTheFirstGrantNeedsTheDisk) {
  join_roster();
  now += 1min;
  ask_for_callee(ann, 1);
  disk.is_stalled = true;
  now += 1h;
  EXPECT_EQ(ask_for_callee(UserId{101}, 1), granted);
}

TEST_F(WitnessTest, FloorsKeepTheirInstallationAndListVersionAcrossARestart) {
  join_roster();
  Directive directive = make_directive();
  directory::add_floor(*directive.mutable_fences(), {ann, 2, /*installation_tag=*/7});
  directory::add_floor(*directive.mutable_fences(), {.user = ann, .login_epoch = 3});
  directory::add_floor(*directive.mutable_fences(), {bob, 1, 0, /*list_version=*/5});
  send_directive(directive);
  start_process();
  const auto confirm = [&](std::uint32_t login_epoch, std::uint32_t installation_tag) {
    return send_inquiry(make_confirmation({ann, make_epoch(login_epoch)}, 0, installation_tag))
        ->verdict;
  };
  EXPECT_EQ(confirm(1, 8), taken_over);
  EXPECT_EQ(confirm(1, 7), callee_superseded);
  EXPECT_EQ(confirm(2, 8), callee_superseded);
  EXPECT_EQ(ask_ring({ann, make_epoch(3)}, {bob, make_epoch(1)}, roster, 4), list_outdated);
  EXPECT_EQ(ask_ring({ann, make_epoch(3)}, {bob, make_epoch(1)}, roster, 5), granted);
}

TEST_F(WitnessTest, AcknowledgementNamesTheLastFourParties) {
  join_roster();
  for (const std::uint64_t party : {1, 2, 3, 4, 2, 5}) {
    ask_ring({UserId{party}, make_epoch(1)}, {ann, make_epoch(1)});
  }
  now += 1h;
  EXPECT_THAT(send_fence(ann, 2)->fences(0).parties(), testing::ElementsAre(5, 2, 4, 3));
  EXPECT_THAT(send_fence(UserId{1}, 2)->fences(0).parties(),
              testing::ElementsAre(to_underlying(ann)));
}

TEST_F(WitnessTest, LargestReportFitsItsDirective) {
  join_roster();
  Directive directive = make_directive();
  for (std::uint64_t user = 0; user < directory::directive_fences_max; ++user) {
    for (std::uint64_t party = 1000; party < 1004; ++party) {
      ask_ring({UserId{party}, make_epoch(1)}, {UserId{user}, make_epoch(1)});
    }
    set_floors(*directive.mutable_fences(), {{UserId{user}, 2}});
  }
  EXPECT_TRUE(send_directive(directive));
}

// Retirements

TEST_F(WitnessTest, RetirementWaitsForTheLastPermitOfThatRoster) {
  join_roster();
  send_update(roster.position, successor.position, {}, make_directive(successor));
  ask_for_callee(ann, 1);
  now += 1s;
  ASSERT_EQ(ask_for_callee(ann, 1, successor), granted);
  EXPECT_EQ(send_retirement()->retirement_wait_ms(), witness_wait_ms - 1000);
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), witness_wait_ms - 1000);
  EXPECT_EQ(ask_for_callee(ann, 1), std::nullopt);
  EXPECT_EQ(ask_for_callee(ann, 1, successor), granted);
}

TEST_F(WitnessTest, FenceOfARetiredRosterWaitsOnlyForThePermitsOfItsUser) {
  constexpr UserId carl{101};
  join_roster();
  ask_for_callee(ann, 1);
  now += 1s;
  send_retirement();
  EXPECT_EQ(send_fence(carl, 2)->fences(0).wait_ms(), 0U);
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), witness_wait_ms - 1000);
  EXPECT_EQ(send_fence(bob, 2)->fences(0).wait_ms(), witness_wait_ms - 1000);
  start_process();
  EXPECT_EQ(send_fence(carl, 2)->fences(0).wait_ms(), 0U);
  EXPECT_EQ(send_fence(ann, 2)->fences(0).wait_ms(), witness_wait_ms);
  EXPECT_EQ(ask_for_callee(carl, 1), std::nullopt);
}

TEST_F(WitnessTest, ReplayRevivesNoRetiredRoster) {
  join_roster();
  send_retirement();
  start_process();
  join_roster();
  EXPECT_EQ(ask_for_callee(ann, 1), std::nullopt);

  for (std::uint64_t count = 1; count <= witness::WitnessState::ended_memberships_max + 1;
       ++count) {
    send_retirement(make_directive({0, roster.position + count}));
  }
  start_process();
  EXPECT_FALSE(send_page({}, roster.position, {}));
  EXPECT_EQ(ask_for_callee(ann, 1), std::nullopt);
}

TEST_F(WitnessTest, ReportsTheSuccessorAndTheFirstRetirementAfterARestart) {
  join_roster();
  Directive directive = make_directive();
  directive.set_has_successor(true);
  send_directive(directive);
  start_process();
  EXPECT_TRUE(send_retirement(make_directive(), 1)->has_successor());
  start_process();
  EXPECT_EQ(send_retirement(make_directive(), 1001)->retirement_mark(), 1U);
}

TEST_F(WitnessTest, ForgetsARosterOnlyIfAReachableDirectoryOmitsIt) {
  join_roster();
  witness->handle_directory_contact(now);
  witness->handle_directory_contact(now += 24h);
  EXPECT_TRUE(witness->is_member());
  for (const TimePoint end_time = now + witness::lease_wait; now < end_time;) {
    witness->handle_directory_contact(now += 1min);
  }
  start_process();
  EXPECT_FALSE(witness->is_member());
  EXPECT_FALSE(send_page({}, roster.position, {}));
}

// Leases

TEST_F(WitnessTest, LeaseCountsFromTheFirstOfferOfItsNonce) {
  const std::uint64_t nonce = send_page({}, roster.position, {})->lease_nonce();
  const TimePoint offer_time = now;
  EXPECT_FALSE(is_vouching());
  now += 1min;
  Directive directive = make_directive();
  directive.set_lease_nonce(nonce + 2);
  EXPECT_EQ(send_directive(directive)->lease_nonce(), nonce);
  EXPECT_FALSE(is_vouching());
  directive.set_lease_nonce(nonce);
  EXPECT_NE(send_directive(directive)->lease_nonce(), nonce);
  now = offer_time + witness::lease_lifetime - 1ns;
  send_directive(directive);
  EXPECT_TRUE(is_vouching());
  now += 1ns;
  EXPECT_EQ(ask_for_callee(ann, 1), std::nullopt);
  renew_lease();
  EXPECT_TRUE(is_vouching());
}

TEST_F(WitnessTest, EachRosterHasItsOwnLease) {
  join_roster();
  Directive directive = make_directive(successor);
  directive.set_lease_nonce(send_directive()->lease_nonce());
  send_update(roster.position, successor.position, {}, directive);
  EXPECT_FALSE(is_vouching(successor));
}

TEST_F(WitnessTest, RestartEndsTheLeaseButNotTheSigning) {
  join_roster();
  Directive directive = make_directive();
  directive.set_lease_nonce(send_directive()->lease_nonce());
  start_process();
  EXPECT_EQ(ask_for_callee(ann, 1), granted);
  send_directive(directive);
  EXPECT_FALSE(is_vouching());
  now += witness::lease_lifetime;
  EXPECT_EQ(ask_for_callee(ann, 1), std::nullopt);
}

// Histories

TEST_F(WitnessTest, LoginOfAnEarlierHistoryMustEqualItsEntry) {
  const RosterId restored{1000, 5};
  send_page({}, 5, {{ann, 3}, {bob, 1}}, make_directive(restored));
  EXPECT_EQ(ask_for_callee(ann, 3, restored), granted);
  EXPECT_EQ(ask_for_callee(ann, 4, restored), callee_superseded);
  EXPECT_EQ(ask_for_callee(UserId{7}, 1, restored), callee_superseded);
  EXPECT_EQ(ask_for_callee(ann, 1001, restored), granted);
}

TEST_F(WitnessTest, NewHistoryStartsItsOwnTableAndEndsTheOldRosters) {
  send_large_table();
  send_fence(ann, 9);
  const RosterId restored{1000, 5};
  EXPECT_TRUE(send_directive(make_directive(restored))->has_next_user());
  send_page({}, 5, {{ann, 3}, {bob, 1}}, make_directive(restored));
  send_fence(ann, 10);
  for (int start_count = 0; start_count < 2; ++start_count, start_process()) {
    EXPECT_EQ(ask_for_callee(ann, 3, restored), granted);
    EXPECT_EQ(ask_for_callee(ann, 10), std::nullopt);
  }
}

// Processes

TEST_F(WitnessTest, ConfirmedProcessExcludesEarlierOnes) {
  join_roster();
  disk.is_stalled = true;
  EXPECT_FALSE(send_inquiry(make_confirmation({ann, make_epoch(1, 5)})));
  disk.is_stalled = false;
  disk.finish_write(now);
  EXPECT_EQ(sent.size(), 1U);
  start_process();
  const link::SessionId earlier{ann, make_epoch(1, 4)};
  EXPECT_EQ(send_inquiry(make_confirmation(earlier))->verdict, callee_superseded);
  EXPECT_EQ(ask_ring({bob, make_epoch(1)}, earlier), callee_superseded);
  EXPECT_EQ(ask_ring(earlier, {bob, make_epoch(1)}), caller_superseded);
  EXPECT_EQ(ask_ring({bob, make_epoch(1)}, {ann, make_epoch(1, 5)}), granted);
  EXPECT_EQ(send_inquiry(make_confirmation({ann, make_epoch(2, 0)}))->verdict, granted);
}

TEST_F(WitnessTest, RefusesASecondProcessWithTheSameCounter) {
  join_roster();
  const witness::Inquiry first = make_confirmation({ann, make_epoch(1, 5)});
  EXPECT_EQ(send_inquiry(first)->verdict, granted);
  EXPECT_EQ(send_inquiry(make_confirmation({ann, make_epoch(1, 5)}))->verdict, callee_superseded);
  EXPECT_EQ(send_inquiry(first)->verdict, granted);
}

TEST_F(WitnessTest, OnlyAProvenTicketRaisesTheProcessOrTheListVersion) {
  join_roster();
  ask_ring({bob, make_epoch(1)}, {ann, make_epoch(1, 9)}, roster, 9);
  witness::Inquiry changed = make_confirmation({ann, make_epoch(1, 9)});
  changed.question.list_version = 9;
  EXPECT_FALSE(send_inquiry(changed));
  witness::Inquiry borrowed = make_confirmation({bob, make_epoch(1, 9)});
  borrowed.question.caller.user = borrowed.question.callee.user = ann;
  EXPECT_FALSE(send_inquiry(borrowed));
  directory_keys = suite.derive_signing_keys({2});
  EXPECT_FALSE(send_inquiry(make_confirmation({ann, make_epoch(1, 9)})));
  EXPECT_EQ(ask_for_callee(ann, 1), granted);
}

TEST_F(WitnessTest, RolledBackListRingsForNobody) {
  join_roster();
  const link::SessionId caller{bob, make_epoch(1)};
  send_inquiry(make_confirmation({ann, make_epoch(1, 1)}, 8));
  EXPECT_EQ(send_inquiry(make_confirmation({ann, make_epoch(1, 2)}, 7))->verdict, list_outdated);
  EXPECT_EQ(ask_ring(caller, {ann, make_epoch(1, 2)}, roster, 7), list_outdated);
  EXPECT_EQ(ask_ring(caller, {ann, make_epoch(1, 2)}, roster, 8), granted);
  EXPECT_EQ(ask_ring({ann, make_epoch(1, 2)}, caller), granted);
  EXPECT_EQ(ask_ring(caller, {ann, make_epoch(2)}, roster, 7), granted);
}

}  // namespace
}  // namespace cedarline::test
