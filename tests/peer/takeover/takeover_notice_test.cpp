// A new device that is a SessionDevice tells the overlay nothing, as if it died at its grant.
#include <map>
#include <set>

#include <gtest/gtest.h>

#include "protocol/directory/takeover_notice.hpp"
#include "support/directory_world.hpp"
#include "support/peer_device.hpp"

namespace cedarline::test {
namespace {

constexpr Duration takeover_deadline = 5s;

std::optional<directory::NoticeDatagram> parse_notice(const Packet& packet) {
  return directory::parse_notice_datagram(packet.datagram);
}

TEST(TakeoverNoticeSizeTest, FullBatchFitsOnALink) {
  const crypto::Suite& suite = crypto::get_sodium_suite();
  const directory::TakeoverNotice notice{
      .sessions = std::vector<directory::NewSession>(directory::notice_sessions_max)};
  EXPECT_LE(sign_notice(suite, suite.derive_signing_keys({1}), notice).size(),
            link::payload_size_max);
}

class TakeoverNoticeTest : public testing::Test, public DirectoryWorld {
 protected:
  TakeoverNoticeTest() {
    for (int index = 0; index < 6; ++index) {
      add_eligible_peer(SupernodeMode::always);
    }
    network.run_for(30s);
    old_device = &add_peer("ann", SupernodeMode::never);
    party = &add_peer("bob", SupernodeMode::never);
    network.run_for(15s);
  }

  PeerDevice& add_peer(const std::string& user, SupernodeMode mode) {
    const auto index = static_cast<std::uint32_t>(peers.size());
    PeerDevice& peer = peers.emplace_back(cluster, Address{0x0c000001 + (index << 16), 5000}, mode);
    CEDARLINE_CHECK(!peer.run_command(make_sign_in(user)).error);
    return peer;
  }

  PeerDevice& add_eligible_peer(SupernodeMode mode) {
    const std::string name = "supernode" + std::to_string(peers.size());
    cluster.import_account({.name = name}, password);
    return add_peer(name, mode);
  }

  void restart_supernode(std::size_t index) {
    peers[index].host.node = nullptr;
    peers.emplace_back(cluster, peers[index].host.address, SupernodeMode::always)
        .submit_command(make_sign_in("supernode" + std::to_string(index)));
  }

  void connect_call() {
    const CallId call_id = party->run_command({CommandKind::call, "ann"}).call_id;
    CEDARLINE_CHECK(
        !old_device->run_command({.kind = CommandKind::answer, .call_id = call_id}).error);
    network.run_for(permit_wait);
  }

  void add_mutual_contacts() {
    CEDARLINE_CHECK(!old_device->run_command({CommandKind::add_contact, "bob"}).error);
    CEDARLINE_CHECK(!party->run_command({CommandKind::add_contact, "ann"}).error);
    CEDARLINE_CHECK(wait_until_shown(Presence::online, presence_lag_max));
  }

  void set_old_presence(Presence presence) {
    CEDARLINE_CHECK(
        !old_device->run_command({.kind = CommandKind::set_presence, .presence = presence}).error);
  }

  bool wait_until_shown(Presence presence, Duration timeout) {
    return network.run_until(
        [&] {
          const Event& event = party->events.back();
          return event.kind == EventKind::presence_changed && event.presence == presence;
        },
        timeout);
  }

  void resume_cloned_state() {
    SessionDevice& clone = add_device();
    clone.session_record = old_device->records.at(overlay::StateKey::session);
    clone.restart_process();
    CEDARLINE_CHECK(clone.wait_until_signed_in(reply_deadline));
  }

  void drop_notices() {
    network.filter = [](const Packet& packet) { return !parse_notice(packet); };
  }

  /// As if no hint named an attachment.
  void drop_notices_to_attachments(const PeerDevice& peer) {
    network.filter = [supernodes = peer.get_status().supernodes](const Packet& packet) {
      const auto notice = parse_notice(packet);
      return !notice || std::ranges::count(supernodes, to_string(packet.destination.address)) == 0;
    };
  }

  void cut_off_from_directory(const std::function<bool(const PeerDevice&)>& is_selected) {
    std::set<Address> addresses;
    for (const PeerDevice& peer : peers) {
      if (is_selected(peer)) {
        addresses.insert(peer.host.address);
      }
    }
    network.filter = [this, addresses](const Packet& packet) {
      const Address& destination = packet.destination.address;
      return !(cluster.is_replica(packet.source) && addresses.contains(destination)) &&
             !(cluster.is_replica(destination) && addresses.contains(packet.source));
    };
  }

  static bool is_supernode(const PeerDevice& peer) {
    return peer.get_status().role == Role::supernode;
  }

  bool wait_for_event(const PeerDevice& peer, EventKind kind,
                      Duration timeout = takeover_deadline) {
    return network.run_until([&] { return peer.has_event(kind); }, timeout);
  }

  bool wait_for_stale_state(const PeerDevice& peer) {
    return wait_for_event(peer, EventKind::sign_in_refused) &&
           std::ranges::find(peer.events, EventKind::sign_in_refused, &Event::kind)->error.code ==
               ErrorCode::stale_state &&
           !peer.get_status().is_signed_in;
  }

  std::deque<PeerDevice> peers;
  PeerDevice* old_device = nullptr;
  PeerDevice* party = nullptr;
};

TEST_F(TakeoverNoticeTest, EndsCallAndPresenceAndStopsOnceAcknowledged) {
  add_mutual_contacts();
  connect_call();
  add_signed_in_device("ann");
  network.run_for(takeover_deadline);
  EXPECT_TRUE(old_device->has_event(EventKind::call_ended));
  EXPECT_TRUE(party->has_event(EventKind::call_ended));
  EXPECT_EQ(get_error_code(old_device->run_command(
                {.kind = CommandKind::set_presence, .presence = Presence::away})),
            ErrorCode::not_signed_in);

  std::size_t notice_count = 0;
  network.filter = [&](const Packet& packet) {
    notice_count += parse_notice(packet) ? 1 : 0;
    return true;
  };
  network.run_for(presence_lag_max - takeover_deadline);
  EXPECT_EQ(notice_count, 0);
  EXPECT_EQ(party->run_command({CommandKind::list_contacts}).contacts.at(0).presence,
            Presence::offline);
}

TEST_F(TakeoverNoticeTest, DeviceWithdrawsThePresenceThatItPublishedBeforeItLearned) {
  add_mutual_contacts();
  // No supernode gets the notice, or the index would refuse the record.
  network.filter = [&](const Packet& packet) {
    return packet.source != old_device->host.address && !parse_notice(packet);
  };
  network.run_for(30s);
  add_signed_in_device("ann");
  network.run_for(2 * directory::notice_lifetime);
  set_old_presence(Presence::busy);
  network.filter = [&](const Packet& packet) {
    const wire::Family family = wire::parse_header(packet.datagram).value().family;
    return family != wire::Family::tunnel &&
           (packet.source != old_device->host.address || family == wire::Family::link);
  };
  ASSERT_TRUE(wait_until_shown(Presence::busy, presence_lag_max));
  network.filter = nullptr;
  ASSERT_TRUE(wait_for_event(*old_device, EventKind::superseded));
  // The rest of the deadline is for the device to learn of the takeover, also under loss.
  EXPECT_TRUE(wait_until_shown(Presence::offline, takeover_deadline - 2s));
}

/// The old device returns long after the takeover, and asks the directory nothing, as a modified
/// client would. The new device publishes no record.
class IgnoredNoticeTest : public TakeoverNoticeTest {
 protected:
  IgnoredNoticeTest() {
    add_mutual_contacts();
    network.filter = [&](const Packet& packet) {
      return packet.source != old_device->host.address;
    };
    network.run_for(30s);
    new_device = &add_signed_in_device("ann");
    network.run_for(10min);
  }

  void restart_supernodes(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      restart_supernode(index);
      network.run_for(30s);
    }
  }

  void publish_from_old_device() {
    set_old_presence(Presence::busy);
    network.filter = [&](const Packet& packet) {
      const wire::Family family = wire::parse_header(packet.datagram).value().family;
      return family != wire::Family::tunnel &&
             (packet.source != old_device->host.address || family == wire::Family::link);
    };
  }

  SessionDevice* new_device = nullptr;
};

TEST_F(IgnoredNoticeTest, IndexRefusesThePresence) {
  publish_from_old_device();
  EXPECT_FALSE(wait_until_shown(Presence::busy, 3min));
}

TEST_F(IgnoredNoticeTest, OneMemberThatRemembersItWithdrawsThePresence) {
  restart_supernodes(5);
  publish_from_old_device();
  if (wait_until_shown(Presence::busy, presence_lag_max)) {
    EXPECT_TRUE(wait_until_shown(Presence::offline, 10s));
  }
  EXPECT_FALSE(wait_until_shown(Presence::busy, 3min));
}

// The restarts erase the first notice, so only that of the last login can refuse the record.
TEST_F(IgnoredNoticeTest, IndexRefusesThePresenceAfterALoginThatFollowsASignOut) {
  restart_supernodes(6);
  ASSERT_FALSE(new_device->run_command({.kind = CommandKind::sign_out}).error);
  add_signed_in_device("ann");
  network.run_for(2min);
  publish_from_old_device();
  EXPECT_FALSE(wait_until_shown(Presence::busy, 3min));
}

TEST_F(IgnoredNoticeTest, IndexRefusesThePresenceAfterEveryMemberHasRestarted) {
  restart_supernodes(6);
  publish_from_old_device();
  EXPECT_FALSE(wait_until_shown(Presence::busy, 3min));
}

class LostNoticeTest : public IgnoredNoticeTest {
 protected:
  void publish_after_simultaneous_restart() {
    for (std::size_t index = 0; index < 6; ++index) {
      restart_supernode(index);
    }
    network.run_for(2min);
    publish_from_old_device();
  }

  void expect_withdrawal() {
    if (wait_until_shown(Presence::busy, presence_lag_max)) {
      EXPECT_TRUE(wait_until_shown(Presence::offline, 10s));
    }
    EXPECT_FALSE(wait_until_shown(Presence::busy, 3min));
  }
};

TEST_F(LostNoticeTest, DirectoryRepeatsTheNoticeOfAPublishedSession) {
  publish_after_simultaneous_restart();
  expect_withdrawal();
}

// journal/decisions/takeover-notices.md
TEST_F(LostNoticeTest, ExpectedFailurePresenceIsNeverShown) {
  publish_after_simultaneous_restart();
  EXPECT_FALSE(wait_until_shown(Presence::busy, 3min));
}

// A supernode cannot tell whether a recent record precedes the takeover.
TEST_F(TakeoverNoticeTest, NoticeWithdrawsARecentPresence) {
  add_mutual_contacts();
  set_old_presence(Presence::busy);
  ASSERT_TRUE(wait_until_shown(Presence::busy, presence_lag_max));
  old_device->host.node = nullptr;
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_until_shown(Presence::offline, takeover_deadline));
}

TEST_F(TakeoverNoticeTest, ReachesPartyOfLongCallThroughTheIndex) {
  connect_call();
  network.run_for(5min);
  ASSERT_FALSE(party->has_event(EventKind::call_ended));
  old_device->host.node = nullptr;
  drop_notices_to_attachments(*party);
  add_signed_in_device("ann");
  ASSERT_TRUE(wait_for_event(*party, EventKind::call_ended));
  EXPECT_EQ(party->events.back().reason, CallEndReason::superseded);
}

TEST_F(TakeoverNoticeTest, RequestsOfOtherUsersDoNotEvictTheParty) {
  connect_call();
  old_device->host.node = nullptr;
  add_users(8);
  for (SessionDevice& stranger : devices) {
    ASSERT_TRUE(stranger.run_request<void>(&peer::Session::validate_session,
                                           std::optional(crypto::derive_user_id("ann")),
                                           peer::Session::RequestPaths{}));
  }
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*party, EventKind::call_ended));
}

TEST_F(TakeoverNoticeTest, PermitsForOtherCallersDoNotEvictTheParty) {
  add_users(100);
  SessionDevice& callee = add_signed_in_device("eve");
  for (int index = 0; index < 80; ++index) {
    ASSERT_TRUE(change_list(callee, CommandKind::block_user, "user" + std::to_string(index)));
  }
  ASSERT_TRUE(request_permit(callee, {crypto::derive_user_id("bob"), make_epoch(1)}));
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(request_permit(callee, devices[index].get_session_id()).has_value(), index >= 80);
  }
  std::set<UserId> recipients;
  network.filter = [&](const Packet& packet) {
    if (const auto notice = parse_notice(packet)) {
      recipients.insert(directory::verify_notice(cluster.suite, cluster.config.network.ticket_keys,
                                                 notice->signed_notice)
                            .value()
                            .recipient.value());
    }
    return true;
  };
  add_signed_in_device("eve");
  network.run_for(takeover_deadline);
  network.filter = nullptr;
  EXPECT_TRUE(recipients.contains(crypto::derive_user_id("bob")));
  EXPECT_FALSE(recipients.contains(crypto::derive_user_id("user79")));
}

TEST_F(TakeoverNoticeTest, CallEndsAlthoughTheOnlyReplicaThatKnowsDiesAtTheGrant) {
  connect_call();
  cluster.replicas[1].is_isolated = cluster.replicas[2].is_isolated = true;
  network.filter = [this, loss_end_time = network.now + 600ms](const Packet& packet) {
    if (packet.destination.address == devices.back().host.address &&
        packet.datagram.size() > directory::reply_overhead + directory::challenge_reply_size_max) {
      cluster.replicas[0].host.node = nullptr;
    }
    return !parse_notice(packet) || network.now > loss_end_time;
  };
  add_signed_in_device("ann");
  ASSERT_EQ(cluster.replicas[0].host.node, nullptr);
  EXPECT_TRUE(wait_for_event(*party, EventKind::call_ended));
}

TEST_F(TakeoverNoticeTest, ReplicaThatReachesNeitherSupernodesNorTheLogGrantsNoTakeoverOfACall) {
  connect_call();
  cluster.replicas[1].is_isolated = cluster.replicas[2].is_isolated = true;
  network.filter = [this](const Packet& packet) {
    cluster.replicas[0].is_isolated |= parse_notice(packet).has_value();
    return !parse_notice(packet);
  };
  EXPECT_EQ(get_error_code(add_device().run_command(make_sign_in("ann"))), ErrorCode::unavailable);
}

TEST_F(TakeoverNoticeTest, ReplicaThatReplaysTheLogPacesItsNotices) {
  cluster.import_account({.name = "frequent"}, password);
  cluster.kill_replica(1);
  cluster.replicas[2].is_isolated = true;
  SessionDevice& device = add_device();
  for (int count = 0; count < 1000; ++count) {
    ASSERT_FALSE(device.run_command(make_sign_in("frequent")).error);
  }
  network.run_for(10s);
  cluster.restart_replica(1);
  cluster.replicas[2].is_isolated = false;
  std::map<Address, int> notice_counts;
  network.filter = [&](const Packet& packet) {
    notice_counts[packet.source] += parse_notice(packet) ? 1 : 0;
    return true;
  };
  network.run_for(2s);
  network.filter = nullptr;
  for (const std::size_t index : {1, 2}) {
    EXPECT_GT(notice_counts[cluster.replicas[index].host.address], 0) << index;
    EXPECT_LT(notice_counts[cluster.replicas[index].host.address], 200) << index;
  }
}

// A replica that starts sends its stored notices again.
TEST_F(TakeoverNoticeTest, EarlierNoticesDoNotDisplaceTheLookupOfANewOne) {
  connect_call();
  for (std::uint32_t number = 1; number <= 2100; ++number) {
    const Bytes notice =
        directory::sign_notice(cluster.suite, cluster.keys.generations.front().ticket_keys,
                               {UserId{number}, {{UserId{number}, make_epoch(2)}}});
    for (PeerDevice& peer : peers) {
      cluster.replicas[0].host.send({peer.host.address},
                                    directory::encode_notice_datagram({1, 1, notice}).get_view());
    }
    network.run_for(3ms);
  }
  network.run_for(2s);
  old_device->host.node = nullptr;
  drop_notices_to_attachments(*party);
  add_signed_in_device("ann");
  ASSERT_TRUE(wait_for_event(*party, EventKind::call_ended));
  EXPECT_EQ(party->events.back().reason, CallEndReason::superseded);
}

TEST_F(TakeoverNoticeTest, SurvivesRestartsOfAllReplicasBeforeAndAfterTheSignIn) {
  connect_call();
  old_device->host.node = nullptr;
  drop_notices();
  cluster.restart_replicas();
  add_signed_in_device("ann");
  cluster.restart_replicas();
  network.run_for(2s);
  network.filter = nullptr;
  EXPECT_TRUE(wait_for_event(*party, EventKind::call_ended, takeover_deadline - 2s));
}

// A supernode verifies 500 notices a second, and a new notice must not wait behind old ones.
TEST_F(TakeoverNoticeTest, RestartedReplicasRepeatTheNewestNoticesFirstAndPaceTheRest) {
  cluster.import_account({.name = "frequent"}, password);
  SessionDevice& device = add_device();
  for (int count = 0; count < 300; ++count) {
    ASSERT_FALSE(device.run_command(make_sign_in("frequent")).error);
  }
  connect_call();
  old_device->host.node = nullptr;
  drop_notices();
  add_signed_in_device("ann");
  cluster.restart_replicas();
  std::map<Address, int> notice_counts;
  network.filter = [&](const Packet& packet) {
    notice_counts[packet.destination.address] += parse_notice(packet) ? 1 : 0;
    return true;
  };
  network.run_for(1s);
  network.filter = nullptr;
  EXPECT_EQ(party->events.back().reason, CallEndReason::superseded);
  for (const auto& [address, count] : notice_counts) {
    EXPECT_LT(count, 100) << to_string(address);
  }
}

TEST_F(TakeoverNoticeTest, RestartedReplicasSendEachSupernodeOfALargerPoolFewerOldNotices) {
  constexpr int supernode_count = 48;
  for (int count = 6; count < supernode_count; ++count) {
    add_eligible_peer(SupernodeMode::always);
  }
  cluster.import_account({.name = "frequent"}, password);
  SessionDevice& device = add_device();
  for (int count = 0; count < 400; ++count) {
    ASSERT_FALSE(device.run_command(make_sign_in("frequent")).error);
  }
  cluster.restart_replicas();
  int notice_count = 0;
  network.filter = [&](const Packet& packet) {
    notice_count += parse_notice(packet) ? 1 : 0;
    return true;
  };
  network.run_for(2s);
  network.filter = nullptr;
  EXPECT_GT(notice_count, 0);
  EXPECT_LT(notice_count / supernode_count, 40);
}

// Acknowledgements are lost if a replica's link is full, and the notices would then keep it full.
TEST_F(TakeoverNoticeTest, RetransmissionsOfResumeNoticesDoNotGrowWithTheResumes) {
  std::vector<SessionDevice*> wave;
  for (int index = 0; index < 100; ++index) {
    const std::string name = "user" + std::to_string(index);
    cluster.import_account({.name = name}, password);
    wave.push_back(&add_signed_in_device(name));
  }
  network.run_for(10s);
  int notice_count = 0;
  network.filter = [&](const Packet& packet) {
    notice_count += parse_notice(packet) ? 1 : 0;
    return !parse_notice(packet);
  };
  for (int round = 0; round < 20; ++round) {
    std::ranges::for_each(wave, &SessionDevice::restart_process);
    network.run_for(200ms);
  }
  network.run_for(3s);
  notice_count = 0;
  network.run_for(5s);
  EXPECT_GT(notice_count, 0);
  EXPECT_LE(notice_count, std::ssize(cluster.replicas) * 5 * 110);
}

/// After a power cut, many devices sign in by password at once, and replace their dead sessions.
class LoginWaveTest : public TakeoverNoticeTest {
 protected:
  /// Returns when every device of the wave has its grant.
  void run_wave(int login_count) {
    for (int index = 0; index < login_count; ++index) {
      const std::string name = "victim" + std::to_string(index);
      cluster.import_account({.name = name}, password);
      add_signed_in_device(name).host.node = nullptr;
    }
    network.run_for(5s);
    network.filter = [this](const Packet& packet) {
      const auto notice = parse_notice(packet);
      notice_count += notice ? 1 : 0;
      return !notice ||
             (packet.source != silent_replica && (notice->lookup_mask != 0 || !drops_hint_notices));
    };
    std::vector<SessionDevice*> wave;
    for (int index = 0; index < login_count; ++index) {
      wave.push_back(&add_device());
      wave.back()->start_command(make_sign_in("victim" + std::to_string(index)));
    }
    for (SessionDevice* device : wave) {
      CEDARLINE_CHECK(device->wait_until_signed_in(reply_deadline));
    }
  }

  /// Signs in as Ann on a new device, in one log entry with enough others to share its notices.
  void take_over_in_wave() {
    run_wave(64);
    for (int index = 0; index < 32; ++index) {
      add_device().start_command(make_sign_in("victim" + std::to_string(index)));
    }
    add_signed_in_device("ann");
  }

  int notice_count = 0;
  bool drops_hint_notices = false;
  Address silent_replica;
};

TEST_F(LoginWaveTest, ReplicasShareTheNotices) {
  constexpr int login_count = 400;
  run_wave(login_count);
  network.run_for(1s);
  EXPECT_LT(notice_count, 5 * login_count);
}

TEST_F(LoginWaveTest, LookupReachesTheReplacedDevice) {
  drops_hint_notices = true;
  take_over_in_wave();
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

struct LoginWaveFailureTest : LoginWaveTest, testing::WithParamInterface<std::uint32_t> {};

TEST_P(LoginWaveFailureTest, ReplacedDeviceLearnsAlthoughOneReplicaSendsNothing) {
  drops_hint_notices = true;
  silent_replica = cluster.replicas[GetParam()].host.address;
  take_over_in_wave();
  cluster.kill_replica(GetParam());
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

INSTANTIATE_TEST_SUITE_P(Replicas, LoginWaveFailureTest, testing::Range(0U, 3U));

TEST_F(TakeoverNoticeTest, ResumeIsAnnouncedAlthoughItsReplicaDiesAtTheGrant) {
  use_only_replica(0);
  resume_cloned_state();
  cluster.kill_replica(0);
  network.filter = nullptr;
  EXPECT_TRUE(wait_for_stale_state(*old_device));
}

TEST_F(TakeoverNoticeTest, ResumeIsAnnouncedThroughTheIndex) {
  network.filter = [](const Packet& packet) {
    const auto notice = parse_notice(packet);
    return !notice || notice->lookup_mask != 0;
  };
  resume_cloned_state();
  EXPECT_TRUE(wait_for_stale_state(*old_device));
}

TEST_F(TakeoverNoticeTest, PartyTellsDeviceThatNoSupernodeReaches) {
  connect_call();
  network.filter = [&](const Packet& packet) {
    return packet.destination.address != old_device->host.address ||
           wire::parse_header(packet.datagram).value().family != wire::Family::link;
  };
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_F(TakeoverNoticeTest, ValidationEndsCallWhenEveryNoticeIsLost) {
  connect_call();
  drop_notices();
  add_signed_in_device("ann");
  EXPECT_TRUE(
      wait_for_event(*party, EventKind::call_ended, directory::call_validation_interval_max));
}

TEST_F(TakeoverNoticeTest, PartyThatReturnsToOtherSupernodesValidatesItsCall) {
  connect_call();
  old_device->host.node = nullptr;
  bool is_cut_off = true;
  network.filter = [&, supernodes = party->get_status().supernodes](const Packet& packet) {
    if (parse_notice(packet)) {
      return std::ranges::count(supernodes, to_string(packet.destination.address)) > 0;
    }
    return packet.destination.address != party->host.address ||
           (!is_cut_off && std::ranges::count(supernodes, to_string(packet.source)) == 0);
  };
  add_signed_in_device("ann");
  network.run_for(takeover_deadline);
  is_cut_off = false;
  ASSERT_TRUE(wait_for_event(*party, EventKind::call_ended));
  EXPECT_EQ(party->events.back().reason, CallEndReason::superseded);
}

TEST_F(TakeoverNoticeTest, UnansweredValidationEndsNothing) {
  connect_call();
  for (std::uint32_t index = 0; index < cluster.replicas.size(); ++index) {
    cluster.kill_replica(index);
  }
  EXPECT_FALSE(wait_for_event(*party, EventKind::call_ended, 3min));
  EXPECT_TRUE(old_device->get_status().is_signed_in);
}

TEST_F(TakeoverNoticeTest, SuspendedDeviceLearnsOfItAfterItsSupernodesRestart) {
  Node* const suspended_node = std::exchange(old_device->host.node, nullptr);
  add_signed_in_device("ann");
  network.run_for(1s);
  for (std::size_t index = 0; is_supernode(peers[index]); ++index) {
    restart_supernode(index);
    network.run_for(1s);
  }
  old_device->host.node = suspended_node;
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

// As if the supernodes that took the notice had died before they passed it on.
TEST_F(TakeoverNoticeTest, SuspendedDeviceLearnsOfItAlthoughItsSupernodesHaveNoNotice) {
  drop_notices();
  old_device->host.node = nullptr;
  add_signed_in_device("ann");
  network.run_for(4s);
  old_device->host.node = old_device;
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

/// Only supernodes without the old device take the notice, and for 1 s cannot pass it on.
class UnforwardedNoticeTest : public TakeoverNoticeTest {
 protected:
  UnforwardedNoticeTest() {
    drop_notices_to_attachments(*old_device);
    const auto notice_filter = network.filter;
    network.filter = [&](Packet& packet) {
      return notice_filter(packet) &&
             wire::parse_header(packet.datagram).value().family != wire::Family::link;
    };
    add_signed_in_device("ann");
    network.run_for(1s);
    network.filter = notice_filter;
  }
};

TEST_F(UnforwardedNoticeTest, DeviceLearnsOfItLater) {
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_F(UnforwardedNoticeTest, DeviceLearnsOfItAlthoughThoseSupernodesRestart) {
  const std::vector<std::string> attachments = old_device->get_status().supernodes;
  for (std::size_t index = 0; is_supernode(peers[index]); ++index) {
    if (std::ranges::count(attachments, to_string(peers[index].host.address)) == 0) {
      restart_supernode(index);
    }
  }
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_F(UnforwardedNoticeTest, DeviceLearnsOfItAlthoughThoseSupernodesDie) {
  const std::vector<std::string> attachments = old_device->get_status().supernodes;
  for (std::size_t index = 0; is_supernode(peers[index]); ++index) {
    if (std::ranges::count(attachments, to_string(peers[index].host.address)) == 0) {
      peers[index].host.node = nullptr;
    }
  }
  // Only a lookup reaches the attachments, as if the hint named none of them.
  network.filter = [](const Packet& packet) {
    const auto notice = parse_notice(packet);
    return !notice || notice->lookup_mask != 0;
  };
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_F(TakeoverNoticeTest, ResumeIsAnnouncedAlthoughTheSupernodeOfItsLookupIsSilent) {
  std::optional<Address> silent_supernode;
  network.filter = [&](const Packet& packet) {
    const auto notice = parse_notice(packet);
    if (!notice || notice->lookup_mask == 0) {
      return !notice;
    }
    silent_supernode = silent_supernode.value_or(packet.destination.address);
    return packet.destination.address != silent_supernode;
  };
  resume_cloned_state();
  EXPECT_TRUE(wait_for_stale_state(*old_device));
}

TEST_F(TakeoverNoticeTest, PartyValidatesItsCallAfterItsSupernodesRestart) {
  connect_call();
  old_device->host.node = party->host.node = nullptr;
  add_signed_in_device("ann");
  network.run_for(500ms);
  for (std::size_t index = 0; is_supernode(peers[index]); ++index) {
    restart_supernode(index);
  }
  network.run_for(500ms);
  party->host.node = party;
  ASSERT_TRUE(wait_for_event(*party, EventKind::call_ended));
  EXPECT_EQ(party->events.back().reason, CallEndReason::superseded);
}

// Without the sign-in the ends would receive the same messages, and the call would have to
// continue.
TEST_F(TakeoverNoticeTest, IsolatedCallEndsOnceAnEndReachesAServer) {
  connect_call();
  const auto is_call_end = [this](const Address& address) {
    return address == old_device->host.address || address == party->host.address;
  };
  network.filter = [=](const Packet& packet) {
    return is_call_end(packet.source) == is_call_end(packet.destination.address);
  };
  add_signed_in_device("ann");
  ASSERT_FALSE(wait_for_event(*party, EventKind::call_ended, 1min));
  network.filter = nullptr;
  EXPECT_TRUE(wait_for_event(*party, EventKind::call_ended));
}

TEST_F(TakeoverNoticeTest, DeviceThatOutsleepsTheNoticeValidatesItsSession) {
  old_device->host.node = nullptr;
  network.run_for(30s);
  add_signed_in_device("ann");
  network.run_for(2 * directory::notice_lifetime);
  old_device->host.node = old_device;
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

struct CutOffPoolTest : TakeoverNoticeTest, testing::WithParamInterface<int> {};

TEST_P(CutOffPoolTest, DeviceThatReachesTheDirectoryPollsIt) {
  cut_off_from_directory(is_supernode);
  network.run_for(GetParam() * 1ms);
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_P(CutOffPoolTest, DeviceWhoseUdpToTheDirectoryIsBlockedPollsOverTcp) {
  cut_off_from_directory(is_supernode);
  network.filter = [this, is_delivered = network.filter](Packet& packet) {
    return is_delivered(packet) && (packet.source != old_device->host.address ||
                                    !cluster.is_replica(packet.destination.address) ||
                                    packet.destination.protocol != Protocol::udp);
  };
  network.run_for(GetParam() * 1ms);
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_P(CutOffPoolTest, DeviceThatOutlastsTheNoticeLearnsWhenOnlyItsSupernodesAreReconnected) {
  cut_off_from_directory([](const PeerDevice&) { return true; });
  network.run_for(GetParam() * 1ms);
  add_signed_in_device("ann");
  network.run_for(2 * directory::notice_lifetime);
  cut_off_from_directory([this](const PeerDevice& peer) { return &peer == old_device; });
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

INSTANTIATE_TEST_SUITE_P(MillisecondsBeforeTheSignIn, CutOffPoolTest,
                         testing::Values(0, 2500, 10'000, 200'000));

TEST_F(TakeoverNoticeTest, DeviceOfALargeCutOffPoolPollsInTime) {
  while (peers.size() < 60) {
    add_eligible_peer(SupernodeMode::always);
  }
  network.run_for(10s);
  cut_off_from_directory(is_supernode);
  // A pool of this size has a roster, and a takeover needs its fence. That carries no notice.
  network.filter = [is_delivered = network.filter](Packet& packet) {
    return is_delivered(packet) ||
           directory::has_type(packet.datagram, directory::DatagramType::directive) ||
           directory::has_type(packet.datagram, directory::DatagramType::witness_report);
  };
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

// Only bob reaches the directory. His polls fetch the notice for his supernode.
TEST_F(TakeoverNoticeTest, AnotherClientCarriesTheNoticeIntoACutOffPool) {
  cut_off_from_directory([this](const PeerDevice& peer) { return &peer != party; });
  network.run_for(2min);
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

// The index hears of the login before the lookup ends, and must not cut the notice's route.
TEST_F(TakeoverNoticeTest, DeviceThatCannotValidateLearnsThroughTheLookup) {
  drop_notices_to_attachments(*old_device);
  network.filter = [this, is_delivered = network.filter](Packet& packet) {
    const wire::Family family = wire::parse_header(packet.datagram).value().family;
    return is_delivered(packet) && family != wire::Family::tunnel &&
           (packet.source != old_device->host.address || family == wire::Family::link);
  };
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded, 1s));
}

TEST_F(TakeoverNoticeTest, PollsStopOnceTheSupernodesReachTheDirectory) {
  cut_off_from_directory(is_supernode);
  network.run_for(30s);
  network.filter = nullptr;
  network.run_for(15s);
  // Only telemetry reports remain, which are at least 45 s apart.
  TimePoint request_time = TimePoint::min();
  network.filter = [&](const Packet& packet) {
    if (packet.source == old_device->host.address &&
        cluster.is_replica(packet.destination.address)) {
      EXPECT_LE(std::exchange(request_time, network.now), network.now - 45s);
    }
    return true;
  };
  network.run_for(3min);
  network.filter = nullptr;
}

// A search for supernodes validates the session too, so one outage could pass by chance.
struct DeadPoolTest : TakeoverNoticeTest, testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(OutageSeconds, DeadPoolTest, testing::Values(180, 187, 195, 203, 211));

TEST_P(DeadPoolTest, DirectCallEndsAlthoughEverySupernodeIsDead) {
  connect_call();
  for (PeerDevice& peer : peers) {
    peer.host.node = is_supernode(peer) ? nullptr : &peer;
  }
  ASSERT_FALSE(wait_for_event(*party, EventKind::call_ended, GetParam() * 1s));
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*party, EventKind::call_ended));
}

TEST_F(TakeoverNoticeTest, EligiblePeerPassesTheNoticeToSupernodesThatAreCutOff) {
  const PeerDevice& eligible_peer = add_eligible_peer(SupernodeMode::automatic);
  network.run_for(10s);
  cut_off_from_directory([&](const PeerDevice& peer) { return &peer != &eligible_peer; });
  add_signed_in_device("ann");
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_F(TakeoverNoticeTest, ReturningDeviceThatReachesNoReplicaValidatesThroughItsSupernodes) {
  old_device->host.node = nullptr;
  network.run_for(30s);
  add_signed_in_device("ann");
  network.run_for(2 * directory::notice_lifetime);
  cut_off_from_directory([this](const PeerDevice& peer) { return &peer == old_device; });
  old_device->host.node = old_device;
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_F(TakeoverNoticeTest, DeviceThatReturnsInAnOutageLearnsWhenTheDirectoryIsBack) {
  old_device->host.node = nullptr;
  network.run_for(30s);
  add_signed_in_device("ann");
  network.run_for(2 * directory::notice_lifetime);
  cut_off_from_directory([](const PeerDevice&) { return true; });
  old_device->host.node = old_device;
  network.run_for(3min);
  network.filter = nullptr;
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

// Supernodes refuse the device, and a detached one's other requests have gaps of several seconds.
struct RefusedDeviceTest : TakeoverNoticeTest, testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(OutageSeconds, RefusedDeviceTest,
                         testing::Values(120, 150, 179, 181, 183, 210));

TEST_P(RefusedDeviceTest, KeepsPollingUntilTheDirectoryIsBack) {
  old_device->host.node = nullptr;
  network.run_for(30s);
  add_signed_in_device("ann");
  network.run_for(2 * directory::notice_lifetime);
  cut_off_from_directory([](const PeerDevice&) { return true; });
  old_device->host.node = old_device;
  network.run_for(GetParam() * 1s);
  network.filter = nullptr;
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_F(TakeoverNoticeTest, NoticeWithAnotherKeyEndsNothing) {
  const auto send_notices = [&](const crypto::SigningKeyPair& keys) {
    const Bytes notice = directory::sign_notice(
        cluster.suite, keys, {{}, {{crypto::derive_user_id("ann"), make_epoch(2)}}});
    for (PeerDevice& peer : peers) {
      cluster.replicas[0].host.send({peer.host.address},
                                    directory::encode_notice_datagram({1, 1, notice}).get_view());
    }
  };
  send_notices(cluster.suite.derive_signing_keys({2}));
  EXPECT_FALSE(wait_for_event(*old_device, EventKind::superseded));
  send_notices(cluster.keys.generations.front().ticket_keys);
  EXPECT_TRUE(wait_for_event(*old_device, EventKind::superseded));
}

TEST_F(TakeoverNoticeTest, HintCannotDirectNoticesAtAHostThatIsNoSupernode) {
  const Address third_party{0x0d000001, 53};
  ASSERT_TRUE(add_signed_in_device("eve").run_request<overlay::PoolSample>(
      &peer::Session::fetch_supernodes, overlay::AddressList{third_party}, false));
  std::size_t packet_count = 0;
  network.filter = [&](const Packet& packet) {
    packet_count += packet.destination.address == third_party ? 1 : 0;
    return true;
  };
  add_signed_in_device("eve");
  network.run_for(takeover_deadline);
  EXPECT_EQ(packet_count, 0);
}

}  // namespace
}  // namespace cedarline::test
