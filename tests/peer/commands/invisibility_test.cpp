// An acknowledged `invisible` reaches the account, and stops the calls of strangers.
#include "pool_fixture.hpp"
#include "protocol/directory/datagram_type.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

struct InvisibilityTest : PoolFixture {
  void delay_permits_of_ann() {
    network.filter = [this](Packet& packet) {
      if (cluster.is_replica(packet.source) && packet.destination.address == ann->host.address) {
        packet.extra_delay = 1500ms;
      }
      return true;
    };
  }
};

TEST_F(InvisibilityTest, ExitSoonAfterAnOutageStoresInvisible) {
  start_network(roster_pool_size);
  kill_replicas();
  restart_peer(*ann);
  CEDARLINE_CHECK(wait_until_signed_in(*ann));
  network.run_for(45s);
  // The directory returns early in the back-off of the resume.
  const auto is_resume_attempt = [this](const Packet& packet) {
    return packet.source == ann->host.address &&
           directory::has_type(packet.datagram, directory::DatagramType::resume_request);
  };
  TimePoint attempt_time = network.now;
  network.filter = [&](const Packet& packet) {
    attempt_time = is_resume_attempt(packet) ? network.now : attempt_time;
    return true;
  };
  const TimePoint start_time = network.now;
  CEDARLINE_CHECK(network.run_until(
      [&] { return attempt_time > start_time && network.now > attempt_time + 5s; }, 5min));
  network.filter = nullptr;
  cluster.restart_replicas();
  network.run_for(1s);
  run_successfully(*bob, make_update("Bob"));

  run_successfully(*ann, make_choice(Presence::invisible));
  ann->request_shutdown();
  network.run_for(2s);
  ann->kill_process();
  EXPECT_EQ(get_account("ann").attributes.chosen_presence(), to_underlying(Presence::invisible));
}

/// The account is invisible. Ann's laptop, which is off, holds a later `online`.
struct RepeatedChoiceTest : PoolFixture {
  RepeatedChoiceTest() {
    start_network(4);
    run_successfully(*ann, make_choice(Presence::invisible));
    network.run_for(2s);
    laptop = &add_user("ann");
    network.run_for(2s);
    laptop->has_route = false;
    run_successfully(*laptop, make_choice(Presence::online));
    laptop->kill_process();
  }

  Presence sign_in_on_laptop() {
    network.run_for(15s);
    laptop->has_route = true;
    laptop->start_process();
    network.run_for(10s);
    run_successfully(*laptop, make_sign_in("ann"));
    return laptop->get_status().presence;
  }

  WholePeer* laptop = nullptr;
};

TEST_F(RepeatedChoiceTest, LoginWithoutAChoiceKeepsTheLaterOne) {
  run_successfully(*ann, make_sign_in("ann"));
  EXPECT_EQ(sign_in_on_laptop(), Presence::online);
}

TEST_F(RepeatedChoiceTest, SetPresenceOverridesAnOlderChoice) {
  run_successfully(*ann, make_sign_in("ann"));
  run_successfully(*ann, make_choice(Presence::invisible));
  EXPECT_EQ(sign_in_on_laptop(), Presence::invisible);
}

TEST_F(RepeatedChoiceTest, PresenceOfASignInOverridesAnOlderChoice) {
  Command command = make_sign_in("ann");
  command.initial_presence = Presence::invisible;
  run_successfully(*ann, command);
  EXPECT_EQ(sign_in_on_laptop(), Presence::invisible);
}

TEST_F(RepeatedChoiceTest, VisiblePresenceOfASignInOverridesAnOlderChoice) {
  run_successfully(*ann, make_sign_in("ann"));
  run_successfully(*ann, make_choice(Presence::away));
  network.run_for(2s);
  ASSERT_EQ(sign_in_on_laptop(), Presence::away);
  laptop->has_route = false;
  run_successfully(*laptop, make_choice(Presence::busy));
  laptop->kill_process();
  Command command = make_sign_in("ann");
  command.initial_presence = Presence::away;
  run_successfully(*ann, command);
  EXPECT_EQ(sign_in_on_laptop(), Presence::away);
}

TEST_F(RepeatedChoiceTest, ChoiceWithoutARouteIsStoredAfterARestart) {
  run_successfully(*ann, make_sign_in("ann"));
  ann->has_route = false;
  run_successfully(*ann, make_choice(Presence::invisible));
  ann->kill_process();
  ann->has_route = true;
  ann->start_process();
  EXPECT_EQ(sign_in_on_laptop(), Presence::invisible);
}

/// The parameters are the command that ends the login, and its delay after the start.
struct RevokedChoiceTest : PoolFixture,
                           testing::WithParamInterface<std::tuple<CommandKind, Duration>> {};

TEST_P(RevokedChoiceTest, RevocationAfterARestartCarriesAnUnstoredInvisibility) {
  const auto [kind, delay] = GetParam();
  start_network(4);
  ann->has_route = false;
  run_successfully(*ann, make_choice(Presence::invisible));
  ann->write_duration = 20ms;
  restart_peer(*ann);
  network.run_for(delay);
  ann->submit_command(kind == sign_in ? make_sign_in("carl") : Command{kind});
  network.run_for(300ms);
  ann->restore_route();
  network.run_for(1min);
  EXPECT_EQ(add_user("ann").get_status().presence, Presence::invisible);
}

INSTANTIATE_TEST_SUITE_P(Endings, RevokedChoiceTest,
                         testing::Combine(testing::Values(sign_out, sign_in),
                                          testing::Values(Duration{}, Duration{2s})));

TEST_F(InvisibilityTest, StrangersCallInSetupDoesNotRing) {
  start_network(4);
  delay_permits_of_ann();
  bob->submit_command(make_call_to_ann());
  network.run_for(500ms);
  run_successfully(*ann, make_choice(Presence::invisible));
  CEDARLINE_CHECK(ann->count_events(EventKind::ringing) == 0);
  network.run_for(reply_deadline);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 0);
}

TEST_F(InvisibilityTest, MutualContactsCallInSetupRings) {
  start_network(4);
  run_successfully(*bob, {add_contact, "ann"});
  run_successfully(*ann, {add_contact, "bob"});
  network.run_for(10s);
  delay_permits_of_ann();
  bob->submit_command(make_call_to_ann());
  network.run_for(500ms);
  run_successfully(*ann, make_choice(Presence::invisible));
  ASSERT_EQ(ann->count_events(EventKind::ringing), 0);
  network.run_for(reply_deadline);
  EXPECT_EQ(ann->count_events(EventKind::ringing), 1);
}

}  // namespace
}  // namespace cedarline::test
