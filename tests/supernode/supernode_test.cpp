// Election in a network of peers.
#include <set>

#include <gmock/gmock.h>

#include "support/attachment_network.hpp"

namespace cedarline::supernode {
namespace {

using overlay::SupernodeMode;
using test::AttachmentPeer;
using test::Machine;
using test::Packet;
using testing::ElementsAre;

struct ElectionTest : testing::Test, test::AttachmentNetwork {
  /// The target is then 8 primary clients.
  ElectionTest() { config.supernode.capacity = 10; }

  static std::ptrdiff_t count_promoted(const Machines& peers) {
    return std::ranges::count_if(peers, [](const Machine* machine) {
      return std::ranges::count(machine->peer->roles, Role::supernode) > 0;
    });
  }

  static UptimeHistory load_history(Machine& machine) {
    return *decode_uptime_history(machine.store.records[overlay::StateKey::uptime_history]);
  }

  /// Drops the dial-backs to `peer` from the sources that `predicate` accepts.
  void drop_dial_backs(const Machine& peer, const std::function<bool(const Address&)>& predicate) {
    network.filter = [&peer, predicate](Packet& packet) {
      return packet.destination.address != peer.host.address ||
             wire::parse_header(packet.datagram)->family != wire::Family::reachability ||
             !predicate(packet.source);
    };
  }

  /// Returns a candidate in a network that has no deficit.
  Machine& add_reserve_candidate() {
    config.supernode.capacity = 400;
    add_supernodes(4);
    Machine& candidate = *add_stable_peers(12).front();
    network.run_for(20s);
    EXPECT_THAT(candidate.peer->roles, ElementsAre(Role::candidate));
    return candidate;
  }

  /// Returns the four restarted supernodes, which now have `uplink_kbps`, and 60 candidates.
  std::pair<Machines, Machines> restart_pool_as_automatic(std::uint32_t uplink_kbps) {
    config.supernode.capacity = 400;
    const Machines supernodes = add_supernodes(4);
    config.supernode.capacity = 16;  // The 64 peers then need at least four replacements.
    const Machines candidates = add_stable_peers(60);
    network.run_for(30s);
    for (Machine* supernode : supernodes) {
      supernode->config.supernode.mode = overlay::SupernodeMode::automatic;
      supernode->config.supernode.uplink_kbps = uplink_kbps;
      supernode->start_peer();
    }
    network.run_for(10s);  // A keepalive interval, and the wait for a replacement.
    return {supernodes, candidates};
  }
};

TEST_F(ElectionTest, ColdStartGrowsThePoolToTheDemandAndASurplusShrinksIt) {
  add_stable_peers(40);
  const Machines clients = add_clients(80);
  network.run_for(60s);
  EXPECT_EQ(count_peers_without_primary(), 0U);
  const std::size_t peak_size = get_supernodes().size();
  EXPECT_THAT(peak_size, testing::AllOf(testing::Ge(14U), testing::Le(22U)));

  for (Machine* client : clients) {
    client->peer.reset();
  }
  network.run_for(8min);
  EXPECT_THAT(get_supernodes().size(), testing::AllOf(testing::Ge(5U), testing::Le(7U)));
  for (const Machine* machine : select_machines([](Machine&) { return true; })) {
    EXPECT_EQ(machine->peer->detachment_count, 0);
  }
}

TEST_F(ElectionTest, CandidatesReplaceALostPoolWithin4Seconds) {
  config.supernode.capacity = 400;
  const Machines supernodes = add_supernodes(4);
  const Machines candidates = add_stable_peers(60);
  network.run_for(30s);
  ASSERT_EQ(count_promoted(candidates), 0);
  for (Machine* supernode : supernodes) {
    supernode->peer.reset();
  }
  network.run_for(4s);
  EXPECT_THAT(count_promoted(candidates), testing::AllOf(testing::Ge(3), testing::Le(20)));
}

TEST_F(ElectionTest, FewCandidatesReplaceALostPoolWithin4Seconds) {
  config.supernode.capacity = 400;
  const Machines supernodes = add_supernodes(10);
  const Machines candidates = add_stable_peers(15);
  network.run_for(90s);
  ASSERT_EQ(count_promoted(candidates), 0);
  for (Machine* supernode : supernodes) {
    supernode->peer.reset();
  }
  network.run_for(4s);
  EXPECT_GE(count_promoted(candidates), 10);
}

TEST_F(ElectionTest, PeersWithoutHistoryReplaceASilentPoolWithin2Seconds) {
  config.supernode.capacity = 400;
  const Machines supernodes = add_supernodes(4);
  const Machines peers = add_machines(6, SupernodeMode::automatic);
  network.run_for(90s);
  ASSERT_EQ(count_promoted(peers), 0);
  for (Machine* supernode : supernodes) {
    supernode->peer.reset();
  }
  network.run_for(2s);
  EXPECT_GE(count_promoted(peers), 2);
}

TEST_F(ElectionTest, ClientThatClaimsToBeDetachedPromotesFewCandidates) {
  config.supernode.capacity = 400;
  add_supernodes(4);
  const Machines candidates = add_stable_peers(60);
  AttachmentPeer& client = *add_clients(1).front()->peer;
  network.run_for(90s);
  ASSERT_EQ(count_promoted(candidates), 0);
  struct : link::Handler {
    void handle_message(TimePoint /*now*/, const link::Message& /*message*/) override {}
  } handler;
  link::Port port(client.links, link::Channel::presence_client, handler);
  attachment::ServerMessage request;
  request.mutable_attach()->set_waiting_ms(1);
  for (int round = 0; round < 25; ++round) {
    for (const Machine* candidate : candidates) {
      port.send_request(network.now, port.connect(network.now, candidate->host.address),
                        link::Channel::attachment_server, wire::serialize_message(request), 1s, {});
    }
    network.run_for(2s);
  }
  EXPECT_LE(count_promoted(candidates), 8);
}

TEST_F(ElectionTest, CandidatesReplaceAPoolWhoseMembersRestartAndRefuse) {
  const auto [supernodes, candidates] = restart_pool_as_automatic(/*uplink_kbps=*/100);
  ASSERT_EQ(count_promoted(supernodes), 0);
  EXPECT_THAT(count_promoted(candidates), testing::AllOf(testing::Ge(4), testing::Le(20)));
}

TEST_F(ElectionTest, PoolWhoseMembersRestartAndMayServeLeavesNoPeerWithoutAPrimary) {
  const auto [supernodes, candidates] = restart_pool_as_automatic(config.supernode.uplink_kbps);
  EXPECT_EQ(count_peers_without_primary(), 0U);
  EXPECT_LE(count_promoted(candidates), 20);
}

TEST_F(ElectionTest, RestartedPoolWithoutHistoryServesItsClientsAgainWithin5Seconds) {
  config.supernode.capacity = 400;
  const Machines peers = add_machines(8, SupernodeMode::automatic);
  network.run_for(90s);
  add_clients(10);
  for (int round = 0; round < 3; ++round) {
    network.run_for(30s);
    ASSERT_EQ(count_peers_without_primary(), 0U);
    for (Machine* peer : peers) {
      peer->start_peer();
    }
    network.run_for(5s);
    std::size_t client_count = 0;
    for (const Machine* supernode : get_supernodes()) {
      client_count += supernode->get_primary_client_count();
    }
    EXPECT_GE(client_count, machines.size()) << "round " << round;
  }
}

TEST_F(ElectionTest, SupernodeThatKeepsCrashingDoesNotReturnToALivePool) {
  config.supernode.capacity = 400;
  add_supernodes(4);
  Machine& flaky = *add_flaky_peers(1).front();
  add_stable_peers(12);
  flaky.config.supernode.mode = SupernodeMode::always;
  flaky.start_peer();
  add_clients(20);
  network.run_for(90s);
  flaky.config.supernode.mode = SupernodeMode::automatic;
  flaky.start_peer();
  network.run_for(30s);
  EXPECT_EQ(count_promoted({&flaky}), 0);
}

TEST_F(ElectionTest, RestartedPeersWhoseLinksComeUpLateDoNotTakeALivePoolForEmpty) {
  config.supernode.capacity = 400;
  add_supernodes(4);
  const Machines restarted = add_stable_peers(20);
  AttachmentPeer& client = *add_clients(1).front()->peer;
  network.run_for(90s);
  std::set<Address> addresses;
  for (Machine* machine : restarted) {
    addresses.insert(machine->host.address);
    machine->start_peer();
  }
  network.filter = [&](Packet& packet) {
    return !addresses.contains(packet.source) && !addresses.contains(packet.destination.address);
  };
  is_cut_off = [&](const Address& address) { return addresses.contains(address); };
  network.run_for(12s);
  network.filter = nullptr;
  is_cut_off = [](const Address&) { return false; };
  struct : link::Handler {
    void handle_message(TimePoint /*now*/, const link::Message& /*message*/) override {}
  } handler;
  link::Port port(client.links, link::Channel::presence_client, handler);
  attachment::ServerMessage request;
  request.mutable_attach();
  for (const Address& address : addresses) {
    port.send_request(network.now, port.connect(network.now, address),
                      link::Channel::attachment_server, wire::serialize_message(request), 1s, {});
  }
  network.run_for(10s);
  EXPECT_EQ(count_promoted(restarted), 0);
}

TEST_F(ElectionTest, OnlySupernodeServesAgainWithin20SecondsOfEachChangeOfItsAddress) {
  Machine& machine = *add_stable_peers(1).front();
  add_clients(4);
  for (int round = 0; round < 4; ++round) {
    network.run_for(1min);
    ASSERT_EQ(machine.get_role(), Role::supernode);
    reports.erase(machine.host.address);  // The directory lists each user once.
    ++machine.host.address.port;
    ASSERT_TRUE(network.run_until([&] { return machine.get_role() != Role::supernode; }, 10s));
    ASSERT_TRUE(network.run_until([&] { return machine.get_role() == Role::supernode; }, 20s))
        << "round " << round;
  }
}

TEST_F(ElectionTest, PeersWithoutHistoryRefillASmallPoolAsItsMembersLeave) {
  config.supernode.capacity = 400;
  const Machines supernodes = add_supernodes(4);
  add_machines(8, SupernodeMode::automatic);
  network.run_for(30s);
  for (Machine* supernode : supernodes) {
    supernode->peer.reset();
    network.run_for(60s);
    EXPECT_GE(get_supernodes().size(), pool_size_min);
  }
}

TEST_F(ElectionTest, PeersThatStartFarApartTestEachOtherAndGrowASmallPool) {
  config.supernode.capacity = 400;
  add_supernodes(1);
  add_machines(1, SupernodeMode::automatic);
  for (std::size_t pool_size = 2; pool_size <= pool_size_min; ++pool_size) {
    network.run_for(30min);
    add_machines(1, SupernodeMode::automatic);
    network.run_for(2min);
    EXPECT_GE(get_supernodes().size(), pool_size);
  }
}

// journal/bugs/small-pool-stays-small.md
TEST_F(ElectionTest, PeerWithoutPartnersReplacesTheOnlySupernodeWithin10Seconds) {
  Machine& supernode = *add_supernodes(1).front();
  const Machine& peer = *add_stable_peers(1).front();
  network.run_for(5min);
  supernode.peer.reset();
  EXPECT_TRUE(network.run_until([&] { return peer.get_role() == Role::supernode; }, 10s));
}

TEST_F(ElectionTest, OutageOfItsOwnNetworkPromotesNoCandidate) {
  config.supernode.capacity = 400;
  add_supernodes(4);
  const Machines candidates = add_stable_peers(30);
  network.run_for(30s);
  is_cut_off = [&](const Address& address) { return address >= candidates.front()->host.address; };
  network.filter = [&](Packet& packet) { return !is_cut_off(packet.source); };
  network.run_for(30s);
  EXPECT_EQ(count_promoted(candidates), 0);
}

TEST_F(ElectionTest, RefillsThePoolWhileTheDirectoryIsDown) {
  add_stable_peers(30);
  add_clients(40);
  network.run_for(60s);
  is_cut_off = [](const Address&) { return true; };
  const Machines supernodes = get_supernodes();
  for (std::size_t index = 0; index < supernodes.size(); index += 2) {
    supernodes[index]->peer.reset();
  }
  network.run_for(60s);
  EXPECT_EQ(count_peers_without_primary(), 0U);
}

TEST_F(ElectionTest, RestartedCandidateNeedsNoDialBackAtTheSameAddress) {
  Machine& candidate = add_reserve_candidate();
  drop_dial_backs(candidate, [](const Address&) { return true; });
  candidate.start_peer();
  network.run_for(1s);
  EXPECT_EQ(candidate.get_role(), Role::candidate);

  ++candidate.host.address.port;
  candidate.start_peer();
  network.run_for(10s);
  EXPECT_THAT(candidate.peer->roles, testing::IsEmpty());
}

TEST_F(ElectionTest, CandidateMeasuresItsUplinkAndRemembersItAtTheSameAddress) {
  measures_uplinks = true;
  config.supernode.uplink_kbps = 3000;
  Machine& candidate = add_reserve_candidate();
  EXPECT_EQ(load_history(candidate).uplink_kbps, 3000U);
  network.filter = [](const Packet& packet) {
    return wire::parse_header(packet.datagram)->family != wire::Family::uplink;
  };
  for (const std::uint32_t expected_kbps : {3000, 1000}) {
    candidate.start_peer();
    network.run_for(1s);
    EXPECT_EQ(candidate.peer->context.get_uplink_kbps(), expected_kbps);
    ++candidate.host.address.port;
  }
}

TEST_F(ElectionTest, SupernodeWithAStandingQueueHandsItsClientsOver) {
  measures_uplinks = true;
  config.supernode.uplink_kbps = 2000;
  add_stable_peers(20);
  const Machines clients = add_clients(30);
  network.run_for(60s);
  const Machine& congested = *get_supernodes().front();
  ASSERT_GT(congested.get_primary_client_count(), 0U);
  network.filter = [&](Packet& packet) {
    packet.extra_delay = packet.source == congested.host.address ? 100ms : 0ms;
    return true;
  };
  EXPECT_TRUE(network.run_until([&] { return congested.get_role() == Role::draining; }, 12s));
  network.run_for(40s);
  EXPECT_THAT(get_clients_of(congested), testing::IsEmpty());
  for (const Machine* client : clients) {
    EXPECT_EQ(client->peer->detachment_count, 0);
  }
}

/// The owner's upload fills a supernode's buffer of 2 s at once.
struct SuddenUploadTest : ElectionTest {
  explicit SuddenUploadTest(Duration start_delay = 0s) {
    measures_uplinks = true;
    config.supernode.uplink_kbps = 2000;
    add_stable_peers(20);
    clients = add_clients(30);
    network.run_for(60s + start_delay);
    congested = get_supernodes().front();
    network.filter = [this](Packet& packet) {
      packet.extra_delay = packet.source == congested->host.address ? 2s : 0s;
      return true;
    };
  }

  std::ptrdiff_t count_primary_clients() const {
    return std::ranges::count_if(clients, [this](const Machine* client) {
      return !client->get_attachments().empty() &&
             client->get_attachments().front() == congested->host.address;
    });
  }

  Machines clients;
  const Machine* congested = nullptr;
};

TEST_F(SuddenUploadTest, ClientsMoveAndStayCallable) {
  ASSERT_GT(count_primary_clients(), 0);
  network.run_for(40s);
  EXPECT_EQ(count_primary_clients(), 0);
  for (const Machine* client : clients) {
    EXPECT_EQ(client->peer->detachment_count, 0);
  }
}

// The supernode sees the queue no sooner than its clients do (journal/bugs/K19.md).
TEST(SuddenUploadPhaseTest, ExpectedFailureSupernodeDrainsBeforeAClientLeaves) {
  struct Upload : SuddenUploadTest {
    using SuddenUploadTest::SuddenUploadTest;
    void TestBody() override {
      const std::ptrdiff_t client_count = count_primary_clients();
      network.run_until([&] { return count_primary_clients() < client_count; }, 40s);
      EXPECT_EQ(congested->get_role(), Role::draining);
    }
  };
  // The outcome depends on when the upload starts between two keepalives.
  for (Duration start_delay = 0s; start_delay < 5s; start_delay += 700ms) {
    Upload(start_delay).TestBody();
  }
}

TEST_F(ElectionTest, PromotesNoFlakyPeerWhileStableOnesRemain) {
  add_supernodes(4);
  const Machines flaky = add_flaky_peers(12);
  network.run_for(5min);
  const Machines stable = add_stable_peers(15);
  add_clients(30);
  network.run_for(2min);
  EXPECT_GE(count_promoted(stable), 3);
  EXPECT_EQ(count_promoted(flaky), 0);
}

TEST_F(ElectionTest, NaiveElectionPrefersLongUptimeToAGoodHistory) {
  config.policy.history_election = false;
  add_supernodes(4);
  const Machines flaky = add_flaky_peers(12);
  network.run_for(5min);
  const Machines stable = add_stable_peers(15);
  add_clients(30);
  network.run_for(30s);
  EXPECT_GT(count_promoted(flaky), count_promoted(stable));
}

TEST_F(ElectionTest, ThresholdFallsUntilEvenFlakyPeersServe) {
  add_flaky_peers(8);
  network.run_for(3min);
  EXPECT_EQ(count_peers_without_primary(), 0U);
}

TEST_F(ElectionTest, EmptyPoolPromotesAFlakyPeerWithin30Seconds) {
  add_flaky_peers(8);
  EXPECT_TRUE(network.run_until([&] { return !get_supernodes().empty(); }, 30s));
}

TEST_F(ElectionTest, OnlyEligiblePeerServesWithoutHistoryOrDialBack) {
  Machine& peer = *add_machines(1, SupernodeMode::automatic).front();
  add_clients(1);
  network.run_for(60s);
  EXPECT_EQ(peer.get_role(), Role::supernode);
  EXPECT_EQ(count_peers_without_primary(), 0U);
}

TEST_F(ElectionTest, PeerBehindAPortRestrictedNatNeverBecomesACandidate) {
  add_supernodes(2);
  add_flaky_peers(10);
  Machine& hidden = *add_stable_peers(1).front();
  std::set<Address> contacted;
  network.filter = [&](Packet& packet) {
    if (packet.source == hidden.host.address) {
      contacted.insert(packet.destination.address);
    }
    return packet.destination.address != hidden.host.address || contacted.contains(packet.source);
  };
  add_clients(20);
  network.run_for(4min);
  EXPECT_THAT(hidden.peer->roles, testing::IsEmpty());
}

TEST_F(ElectionTest, RoleDoesNotFlapWhenDialBacksDisagree) {
  Machine& candidate = add_reserve_candidate();
  drop_dial_backs(candidate, [](const Address& dialer) { return (dialer.ip >> 16) % 2 == 0; });
  network.run_for(1h);
  EXPECT_THAT(candidate.peer->roles, ElementsAre(Role::candidate));
}

TEST_F(ElectionTest, CandidateResignsWhenNoDialBackArrivesAnyMore) {
  Machine& candidate = add_reserve_candidate();
  drop_dial_backs(candidate, [](const Address&) { return true; });
  network.run_for(17min);
  EXPECT_THAT(candidate.peer->roles, ElementsAre(Role::candidate, Role::client));
}

TEST_F(ElectionTest, HistoryRecordsCrashesAndGracefulExits) {
  Machine& peer = *add_machines(1, SupernodeMode::automatic).front();
  network.run_for(10min);
  peer.start_peer();
  network.run_for(45s);
  peer.peer->handle_change(network.now, overlay::Change::shutdown_requested);
  const UptimeHistory history = load_history(peer);
  ASSERT_EQ(history.runs.size(), 2U);
  EXPECT_TRUE(history.runs[0].has_crashed);
  EXPECT_GE(history.runs[0].duration, 7min);
  EXPECT_EQ(history.runs[1], (PastRun{45s, false}));
}

struct ElectionRulesTest : testing::Test {
  ElectionRulesTest() { election.get_uptime_tracker().start_run(now); }

  static test::RecordMap create_store() {
    test::RecordMap store;
    store.store_record(overlay::StateKey::uptime_history,
                       encode_uptime_history({.runs = {8, {5h, true}}, .initial_uptime = 2h}));
    return store;
  }

  int count_promotions(const PoolLoad& mean_load) {
    int count = 0;
    for (int trial = 0; trial < 10'000; ++trial) {
      count += election.evaluate_observation(now, {mean_load, 0, 1s}, 40) ? 1 : 0;
    }
    return count;
  }

  TimePoint now{100s};
  overlay::PeerConfig config;
  SeededRandom random{1};
  test::RecordMap store = create_store();
  Election election{config, random, store};
};

TEST_F(ElectionRulesTest, PromotionIsProportionalToTheDeficitInSlotsOrUplink) {
  EXPECT_EQ(count_promotions({.slot_load = 1.0, .uplink_utilization = 0.3}), 0);
  const int base_count = count_promotions({.slot_load = 1.4});
  EXPECT_GT(base_count, 100);
  EXPECT_NEAR(count_promotions({.slot_load = 1.8}), 2 * base_count, 0.3 * base_count);
  EXPECT_NEAR(count_promotions({.slot_load = 0.3, .uplink_utilization = 0.42}), base_count,
              0.2 * base_count);
}

TEST_F(ElectionRulesTest, WaitingClientsDoNotGrowASparsePool) {
  const auto count_for_waiting_clients = [&](double slot_load, std::size_t pool_size) {
    int count = 0;
    for (int trial = 0; trial < 1000; ++trial) {
      count +=
          election.evaluate_observation(now, {{.slot_load = slot_load}, 2, 1s}, pool_size) ? 1 : 0;
      count += election.evaluate_own_demand(now, 2, 1s) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_for_waiting_clients(0.24, 40), 0);
  EXPECT_GT(count_for_waiting_clients(0.26, 40), 500);
  EXPECT_GT(count_for_waiting_clients(0, overlay::untested_pool_size_max), 500);
}

TEST_F(ElectionRulesTest, SlowOrUnmeasuredUplinkQualifiesOnlyAsAShortageLasts) {
  const auto measure_wait = [&](std::uint32_t uplink_kbps, bool is_measured) {
    Election candidate(config, random, store);
    candidate.set_uplink(uplink_kbps, is_measured);
    int seconds = 0;
    for (; seconds < 600; ++seconds) {
      candidate.evaluate_observation(now += 1s, {{.slot_load = 1.5, .uplink_kbps = 4000}}, 40);
      if (candidate.is_qualified(now)) {
        break;
      }
    }
    return seconds;
  };
  EXPECT_EQ(measure_wait(4000, true), 0);
  EXPECT_EQ(measure_wait(4000, false), 8);
  EXPECT_EQ(measure_wait(1000, true), 44);
  EXPECT_EQ(measure_wait(300, true), 600);
}

TEST_F(ElectionRulesTest, MissingReservePromotesReliablePeersButNoFlakyOne) {
  const PoolLoad load{.slot_load = 2.5, .uplink_utilization = 0.6, .shortage_slot_load = 3};
  EXPECT_GT(count_promotions(load), 1000);
  store.store_record(overlay::StateKey::uptime_history,
                     encode_uptime_history({.runs = {8, {3min, true}}}));
  Election flaky(config, random, store);
  for (int second = 0; second < 600; ++second) {
    ASSERT_FALSE(flaky.evaluate_observation(now += 1s, {load, 0, 1s}, 40));
  }
}

TEST_F(ElectionRulesTest, LastingLackOfAPrimaryQualifiesAPeerWithoutHistory) {
  test::RecordMap empty_store;
  Election unproven(config, random, empty_store);
  unproven.get_uptime_tracker().start_run(now);
  EXPECT_FALSE(unproven.evaluate_mass_failure(now));
  EXPECT_FALSE(unproven.is_qualified(now));
  unproven.evaluate_mass_failure(now);
  EXPECT_TRUE(unproven.is_qualified(now));
}

TEST_F(ElectionRulesTest, FreeSlotsAreNoSurplusWhileUplinkIsShort) {
  for (int second = 0; second < 3600; ++second) {
    ASSERT_FALSE(
        election.evaluate_surplus(now += 1s, {.slot_load = 0.1, .uplink_utilization = 0.3}, 40));
  }
}

TEST_F(ElectionRulesTest, DemotesOnlyAfterAMinuteOfSurplusAndThenSlowly) {
  int demotion_count = 0;
  for (int trial = 0; trial < 1000; ++trial) {
    election.start_term(now);
    for (int second = 1; second < 70; ++second) {
      const bool should_demote = election.evaluate_surplus(now += 1s, {.slot_load = 0.1}, 40);
      ASSERT_FALSE(should_demote && second < 60);
      demotion_count += should_demote ? 1 : 0;
    }
  }
  EXPECT_NEAR(demotion_count, 100, 30);
}

TEST_F(ElectionRulesTest, EachFlapDoublesTheWaitAndALongTermResetsIt) {
  std::vector<Duration> waits;
  for (const Duration term : {1min, 1min, 1min, 60min}) {
    election.start_term(now);
    election.finish_term(now += term);
    const TimePoint term_end_time = now;
    while (!election.is_qualified(now)) {
      now += 1s;
    }
    waits.push_back(now - term_end_time);
  }
  EXPECT_THAT(waits, ElementsAre(30s, 60s, 120s, 15s));
}

TEST_F(ElectionRulesTest, InitialUptimeAppliesToOneStartOnly) {
  EXPECT_EQ(election.get_uptime_tracker().get_uptime(now), 2h);
  UptimeTracker restarted(store);
  restarted.start_run(now);
  EXPECT_EQ(restarted.get_uptime(now), 0s);
}

}  // namespace
}  // namespace cedarline::supernode
