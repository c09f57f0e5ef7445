#include <gmock/gmock.h>

#include "command_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;
using testing::Each;
using testing::ElementsAre;

class CommandOrderTest : public testing::Test, public CommandWorld {
 protected:
  static std::vector<std::string> list_callers(const WholePeer& callee) {
    std::vector<std::string> callers;
    for (const Event& event : callee.events) {
      if (event.kind == EventKind::ringing) {
        callers.push_back(event.user);
      }
    }
    return callers;
  }
};

TEST_F(CommandOrderTest, CommandsAfterASignInBelongToItsUser) {
  WholePeer& device = add_user("ann");
  EXPECT_THAT(run_together(device, {make_update("Ann"),
                                    make_sign_in("bob"),
                                    make_update("Bob"),
                                    {add_contact, "ann"},
                                    {.kind = set_presence, .presence = Presence::invisible},
                                    make_password_change(password, "second")}),
              Each(ok));
  EXPECT_EQ(device.get_status().presence, Presence::invisible);
  EXPECT_EQ(get_account("ann").display_name, "Ann");
  EXPECT_EQ(get_account("bob").display_name, "Bob");
  EXPECT_THAT(get_account("bob").contacts, ElementsAre(crypto::derive_user_id("ann")));
  EXPECT_THAT(run_together(device, {make_sign_in("ann"), make_sign_in("bob", "second")}), Each(ok));
}

TEST_F(CommandOrderTest, CommandsAfterARefusedSignInDoNotReachThePreviousUser) {
  WholePeer& device = add_user("ann");
  for (const auto& [command, code] :
       {std::pair(make_sign_in("bob", "wrong"), ErrorCode::wrong_password),
        std::pair(make_sign_in("bob", ""), ErrorCode::invalid_argument),
        std::pair(make_sign_in("b o b"), ErrorCode::invalid_argument)}) {
    EXPECT_THAT(run_together(device, {command, make_update("Bob")}),
                ElementsAre(code, ErrorCode::not_signed_in));
  }
  EXPECT_EQ(get_account("ann").display_name, "");
  EXPECT_FALSE(device.run_command(make_update("Ann")).error);
  EXPECT_THAT(run_together(device, {make_sign_in("ann", "wrong"), make_update("Anna")}),
              ElementsAre(ErrorCode::wrong_password, ok));
}

TEST_F(CommandOrderTest, CommandWaitsForTheRetriesOfASignIn) {
  WholePeer& device = add_user("ann");
  device.hashing_duration = 7s;
  EXPECT_EQ(get_outcome(device.run_command(make_sign_in("bob"))), ErrorCode::unavailable);
  EXPECT_FALSE(device.run_command(make_update("Bob")).error);
  EXPECT_EQ(get_account("ann").display_name, "");
  EXPECT_EQ(get_account("bob").display_name, "Bob");
}

// The queued sign_in starts when the write before it expires, which may be during the writes of
// that grant.
TEST(CommandOrder, QueuedSignInDoesNotWaitForTheWritesOfAnEarlierOneThatRetries) {
  for (Duration outage_duration = 0s; outage_duration < 4s; outage_duration += 250ms) {
    CommandWorld world;
    WholePeer& device = world.add_peer();
    world.cut_off_peer(device);
    ASSERT_EQ(get_outcome(device.run_command(CommandWorld::make_sign_in("ann"))),
              ErrorCode::unavailable);
    device.write_duration = 1500ms;
    const TimePoint command_time = world.network.now;
    device.submit_command(CommandWorld::make_update("Ann"));
    const CommandId id = device.submit_command(CommandWorld::make_sign_in("bob"));
    world.network.run_for(outage_duration);
    world.network.filter = nullptr;
    world.network.run_for(20s);
    EXPECT_LE(to_seconds(device.reply_times.at(id) - command_time), to_seconds(reply_deadline))
        << to_seconds(outage_duration);
  }
}

TEST_F(CommandOrderTest, SignInIsNotRefusedAsOlderThanTheOneGivenJustBeforeIt) {
  WholePeer& device = add_peer();
  // The first command's date is the latest, because its request takes the longest.
  network.filter = [&](Packet& packet) {
    packet.extra_delay = device.replies.empty() ? 100ms : 0ms;
    return true;
  };
  EXPECT_THAT(run_together(device, {make_sign_in("ann"), make_sign_in("bob"), make_sign_in("ann")}),
              Each(ok));
}

TEST_F(CommandOrderTest, CommandsThatHashAPasswordKeepTheirOrder) {
  EXPECT_THAT(run_together(add_peer(), {{create_account, "eve", "a"},
                                        make_sign_in("eve", "a"),
                                        make_password_change("a", "b"),
                                        make_password_change("b", "c"),
                                        make_password_change("wrong", "c"),
                                        make_sign_in("eve", "c"),
                                        {create_account, "fay", "a"},
                                        {add_contact, "fay"}}),
              ElementsAre(ok, ok, ok, ok, ErrorCode::wrong_password, ok, ok, ok));
}

TEST_F(CommandOrderTest, SignOutFollowsTheEarlierWrites) {
  EXPECT_THAT(run_together(add_user("ann"), {make_update("Ann"),
                                             {block_user, "bob"},
                                             make_password_change(password, "second"),
                                             {sign_out},
                                             {get_profile}}),
              ElementsAre(ok, ok, ok, ok, ErrorCode::not_signed_in));
}

TEST_F(CommandOrderTest, SignOutBehindUnansweredWritesErasesTheSessionInTime) {
  WholePeer& device = add_user("ann");
  cut_off_peer(device);
  EXPECT_THAT(run_together(device, {make_update("Ann"), {block_user, "bob"}, {sign_out}}),
              ElementsAre(ErrorCode::outcome_unknown, ErrorCode::unavailable, ok));
  restart_peer(device);
  EXPECT_EQ(device.get_status().user, "");
}

TEST_F(CommandOrderTest, SignOutThatWaitedThroughAPauseSucceeds) {
  WholePeer& device = add_user("ann");
  device.write_duration = 10ms;
  device.host.node = nullptr;
  device.submit_command({get_profile});
  const CommandId id = device.submit_command({sign_out});
  network.run_for(reply_deadline + 1s);
  device.host.node = &device;
  network.run_for(1s);
  EXPECT_EQ(get_outcome(device.replies.at(id)), ok);
}

TEST_F(CommandOrderTest, ShortPauseDelaysASignOutOnlyByItsDuration) {
  WholePeer& device = add_user("ann");
  cut_off_peer(device);
  device.submit_command({get_profile});
  const CommandId id = device.submit_command({sign_out});
  network.run_for(reply_deadline - 1s);
  device.host.node = nullptr;
  network.run_for(2s);
  device.host.node = &device;
  network.run_for(1s);
  ASSERT_TRUE(device.replies.contains(id));
  EXPECT_EQ(get_outcome(device.replies.at(id)), ok);
}

TEST_F(CommandOrderTest, SignOutDuringAResumeRevokesCopiesOfTheState) {
  WholePeer& device = add_user("ann");
  restart_peer(device);
  WholePeer& copy = add_peer();
  copy.records = device.records;
  EXPECT_FALSE(device.run_command({sign_out}).error);
  restart_peer(copy);
  EXPECT_FALSE(wait_until_signed_in(copy));
}

TEST_F(CommandOrderTest, OwnNameFailsOnlyItsOwnChange) {
  EXPECT_THAT(run_together(add_peer(), {make_sign_in("ann"),
                                        {add_contact, "bob"},
                                        {add_contact, "ann"},
                                        {add_contact, "carl"},
                                        {call, "ann"}}),
              ElementsAre(ok, ok, ErrorCode::invalid_argument, ok, ErrorCode::invalid_argument));
}

TEST_F(CommandOrderTest, AdditionToAFullListFailsAlthoughTheUserIsRemovedNext) {
  directory::ImportedAccount account{.name = "eve"};
  for (std::uint64_t index = 1; index <= contacts_max; ++index) {
    account.contacts.push_back(UserId{index});
  }
  cluster.import_account(account, password);
  EXPECT_THAT(
      run_together(add_user("eve"), {{get_profile}, {add_contact, "bob"}, {remove_contact, "bob"}}),
      ElementsAre(ok, ErrorCode::limit_exceeded, ok));
}

TEST_F(CommandOrderTest, CallIsNotDialledAsTheNextUser) {
  add_supernode();
  WholePeer& carl = add_user("carl");
  ASSERT_TRUE(carl.wait_until_attached(2s));
  WholePeer& device = add_peer();
  EXPECT_THAT(
      run_together(device, {make_sign_in("ann"), {call, "carl"}, {sign_out}, make_sign_in("ann")}),
      ElementsAre(ok, ErrorCode::cancelled, ok, ok));
  restart_peer(device);
  EXPECT_THAT(run_together(device, {{call, "carl"}, make_sign_in("dora")}),
              ElementsAre(ErrorCode::cancelled, ok));
  network.run_for(10s);
  EXPECT_THAT(list_callers(carl), testing::IsEmpty());
  EXPECT_THAT(run_together(device, {make_sign_in("bob"), {call, "carl"}}), Each(ok));
  EXPECT_THAT(list_callers(carl), ElementsAre("bob"));
}

// A process that does not run cannot reply: journal/bugs/K22.md.
TEST_F(CommandOrderTest, ProcessThatGotNoCpuTimeRepliesAsSoonAsItRuns) {
  WholePeer& device = add_user("ann");
  const CommandId id = device.submit_command({get_profile});
  device.host.node = nullptr;
  network.run_for(reply_deadline + 1s);
  device.host.node = &device;
  const TimePoint continue_time = network.now;
  network.run_for(1s);
  EXPECT_EQ(device.reply_times.at(id), continue_time);
}

TEST_F(CommandOrderTest, HangUpCancelsACallThatWaitsForASignIn) {
  EXPECT_THAT(run_together(add_peer(), {make_sign_in("ann"),
                                        {.kind = call, .user = "carl", .call_id = CallId{7}},
                                        {.kind = hang_up, .call_id = CallId{7}}}),
              ElementsAre(ok, ErrorCode::cancelled, ok));
}

TEST_F(CommandOrderTest, CallOvertakesAWaitingCommandUnlessThatChangesTheSession) {
  for (const auto& [command, is_overtaken] :
       {std::pair(Command{.kind = set_presence, .presence = Presence::busy}, true),
        std::pair(make_sign_in("bob"), false), std::pair(Command{sign_out}, false)}) {
    WholePeer& device = add_user("ann");
    cut_off_peer(device);
    device.submit_command({remove_contact, "bob"});
    device.submit_command(command);
    device.submit_command({.kind = call, .user = "carl", .call_id = CallId{7}});
    // Only a dial that has started is known to set_hold.
    EXPECT_EQ(get_outcome(device.run_command({.kind = set_hold, .call_id = CallId{7}})),
              is_overtaken ? ErrorCode::invalid_argument : ErrorCode::unknown_call);
    device.kill_process();
    network.filter = nullptr;
    network.run_for(10s);
  }
}

TEST_F(CommandOrderTest, MuteAppliesToACallThatWaitsForASignIn) {
  add_supernode();
  add_user("carl");
  network.run_for(15s);
  for (const bool is_muted : {true, false}) {
    WholePeer& device = add_peer();
    EXPECT_THAT(
        run_together(device, {make_sign_in(is_muted ? "ann" : "bob"),
                              {.kind = call, .user = "carl", .call_id = CallId{7}},
                              {.kind = set_mute, .call_id = CallId{7}, .is_muted = true},
                              {.kind = set_mute, .call_id = CallId{7}, .is_muted = is_muted}}),
        Each(ok));
    EXPECT_EQ(device.get_status().is_call_muted, is_muted);
    device.run_command({.kind = hang_up, .call_id = CallId{7}});
    network.run_for(1s);
  }
}

TEST_F(CommandOrderTest, WriteAfterAnInvalidSignInDoesNotReachAnEarlierOneThatRetries) {
  for (const char* user : {"carl", "ann"}) {
    WholePeer& device = add_user("ann");
    cut_off_peer(device);
    ASSERT_TRUE(device.run_command(make_sign_in("bob")).error);
    ASSERT_TRUE(device.run_command(make_sign_in(user, "")).error);
    network.run_for(20s);
    network.filter = nullptr;
    Command update = make_update("Not Bob");
    update.is_pipelined = true;
    EXPECT_EQ(get_outcome(device.run_command(update)), ErrorCode::not_signed_in) << user;
    EXPECT_NE(get_account("bob").display_name, "Not Bob");
  }
}

}  // namespace
}  // namespace cedarline::test
