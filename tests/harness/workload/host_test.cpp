// One Host with a real peer, on a network that never answers.
#include "harness/workload/host.hpp"

#include <gmock/gmock.h>

#include "harness/workload/memory_state_store.hpp"
#include "harness/workload/test_workload.hpp"
#include "supernode/election/uptime_history.hpp"

namespace cedarline::harness {
namespace {

using testing::ElementsAre;

class TestPlatform final : public HostPlatform, public RecordSink {
 public:
  void send_packet(MappingId, const Endpoint&, Duration, ByteView) override { ++packet_count; }
  void close_mapping(MappingId) override {}
  std::uint32_t get_public_ip() const override { return 0x7f10'0001 + address_change_count; }
  void change_address(std::uint32_t change_count) override { address_change_count = change_count; }
  RecordSink& get_record_sink() override { return *this; }
  record::ProcessSampled& get_process_totals() override { return totals; }
  const crypto::Suite& get_suite() override { return crypto::get_sodium_suite(); }
  Random& get_random() override { return random; }
  overlay::StateStore& get_state_store() override { return store; }
  void erase_state() override { ++erase_count; }
  overlay::StateStore& get_backup_store() override { return backup_store; }
  void send_message(DeviceIndex, const HostMessage& message) override {
    messages.push_back(message);
  }
  DeviceIndex find_host(const Address&) const override { return no_device; }
  void add_record(const Record& record) override { records.push_back(record); }

  /// Returns the times, in seconds, of the records of type Body in the measured period.
  template <typename Body>
  std::vector<double> list_times() const {
    std::vector<double> times;
    for (const Record& record : records) {
      if (std::holds_alternative<Body>(record.body) && record.time >= 0s) {
        times.push_back(to_seconds(record.time));
      }
    }
    return times;
  }

  SeededRandom random{1};
  MemoryStateStore store;
  MemoryStateStore backup_store;
  record::ProcessSampled totals;
  std::vector<Record> records;
  std::vector<HostMessage> messages;
  int packet_count = 0;
  int erase_count = 0;
  std::uint32_t address_change_count = 0;
};

struct TestHost {
  explicit TestHost(Workload test_workload) : workload(std::move(test_workload)) {
    host.emplace(workload, 0, platform);
  }

  /// `end` counts from the start of the measured period.
  void run_until(Duration end) {
    while (host->poll_timeout() <= workload.measurement_start + end) {
      now = std::max(now, host->poll_timeout());
      host->handle_timeout(now);
    }
  }

  Workload workload;
  TestPlatform platform;
  TimePoint now;
  std::optional<Host> host;
};

std::string format_event(const std::string& at, const std::string& kind, const std::string& keys) {
  return "[[event]]\nat = '" + at + "'\nkind = '" + kind + "'\nfraction = 1.0\n" + keys + "\n";
}

std::string format_restart(const std::string& at, const std::string& downtime) {
  return format_event(at, "restart", "window = '0s'\ndowntime = '" + downtime + "'");
}

TEST(HostTest, OverlappingOutagesMerge) {
  TestHost test(make_test_workload(format_restart("10s", "10s") + "lose_state = true\n" +
                                   format_restart("15s", "10s")));
  test.run_until(1min);
  EXPECT_THAT(test.platform.list_times<record::Stopped>(), ElementsAre(10));
  EXPECT_THAT(test.platform.list_times<record::Started>(), ElementsAre(25));
  EXPECT_EQ(test.platform.list_times<record::CommandSent>().front(), 25);
  EXPECT_EQ(test.platform.erase_count, 1);
}

TEST(HostTest, EachRebootAtANewAddressIsRecorded) {
  TestHost test(
      make_test_workload(format_restart("10s", "1s") + "repeat = 2\nnew_address_fraction = 1.0\n"));
  test.run_until(1min);
  std::vector<std::uint32_t> ips;
  for (const Record& record : test.platform.records) {
    if (const auto* link = std::get_if<record::LinkDescribed>(&record.body)) {
      ips.push_back(link->ip);
    }
  }
  EXPECT_THAT(ips, ElementsAre(0x7f10'0001, 0x7f10'0002, 0x7f10'0003));
}

TEST(HostTest, DrainWaitsForAHostThatHasYetToRestart) {
  TestHost test(make_test_workload(format_restart("590s", "40s")));
  test.run_until(10min);
  test.host->begin_phase(test.workload.measurement_end, Phase::drain);
  EXPECT_TRUE(test.host->has_open_work());
}

TEST(HostTest, HostBehindANatRunsTheElectionLikeAnyUsersPeer) {
  TestHost test(make_test_workload("", {"population.eligible_fraction=0", "nat.public=0",
                                        "nat.cone=1", "nat.symmetric=0", "nat.udp_blocked=0"}));
  test.run_until(0s);
  const auto record = test.platform.store.load_record(overlay::StateKey::uptime_history);
  ASSERT_TRUE(record);
  // Only a peer that may serve adds its own run to the ten that the harness has stored.
  EXPECT_EQ(supernode::decode_uptime_history(*record)->runs.size(), 11U);
}

TEST(HostTest, FrozenHostSendsNothing) {
  TestHost test(make_test_workload(format_event("10s", "suspend", "duration = '2m'")));
  test.run_until(10s);
  const int packet_count = test.platform.packet_count;
  test.run_until(129s);
  EXPECT_EQ(test.platform.packet_count, packet_count);
  test.run_until(3min);
  EXPECT_GT(test.platform.packet_count, packet_count);
  EXPECT_THAT(test.platform.list_times<record::FreezeChanged>(), ElementsAre(10, 130));
}

TEST(HostTest, RollbackRestoresOnlyTheStateOfAWitnessThatTheArbiterSelects) {
  using overlay::StateKey;
  for (const bool is_victim : {false, true}) {
    TestHost test(make_test_workload(
        "[[event]]\nat = '10s'\nkind = 'witness_rollback'\ncount = 1\ndowntime = '1s'",
        {"population.eligible_fraction=1", "nat={public=1, cone=0, symmetric=0, udp_blocked=0}"}));
    const auto store_records = [&](std::uint8_t value) {
      test.platform.store.store_record(StateKey::witness_table, Bytes{value});
      test.platform.store.store_record(StateKey::rosters, Bytes{value});
    };
    test.run_until(-2s);
    store_records(1);
    test.run_until(5s);
    store_records(2);
    test.run_until(9900ms);
    test.host->handle_message(test.workload.measurement_start + 9900ms,
                              {.body = host_message::VictimReply{0, is_victim}});
    test.run_until(10'500ms);
    EXPECT_EQ(test.host->is_running(), !is_victim);
    test.run_until(11s);
    EXPECT_EQ(test.platform.list_times<record::WitnessRolledBack>().size(), is_victim ? 1 : 0);
    EXPECT_EQ(test.platform.store.load_record(StateKey::witness_table),
              Bytes(1, is_victim ? 1 : 2));
    EXPECT_EQ(test.platform.store.load_record(StateKey::rosters), Bytes{2});
  }
}

TEST(HostTest, ReplacementContinuesTheScheduleAndItsImpairments) {
  TestHost test(make_test_workload(format_event("5s", "partition", "duration = '1m'") +
                                   format_restart("10s", "10s")));
  test.run_until(10s);
  const HostState state = test.host->get_state();
  test.host.emplace(test.workload, 0, test.platform, state);
  const int packet_count = test.platform.packet_count;
  test.run_until(1min);
  EXPECT_THAT(test.platform.list_times<record::Started>(), ElementsAre(20));
  EXPECT_EQ(test.platform.packet_count, packet_count);
}

TEST(HostTest, CallsArriveAtTheirRateEvenIfAllFail) {
  TestHost test(make_test_workload(
      "[[event]]\nat = '10h'\nkind = 'call_surge'\nmultiplier = 3.0\nduration = '10h'",
      {"duration=20h", "traffic.calls_per_user_hour=10", "traffic.activity_zipf=0"}));
  test.run_until(21h);
  const std::vector<double> times = test.platform.list_times<record::CallDialed>();
  const auto surge_start = std::ranges::lower_bound(times, to_seconds(10h));
  EXPECT_NEAR(static_cast<double>(surge_start - times.begin()), 100, 30);
  EXPECT_NEAR(static_cast<double>(times.end() - surge_start), 300, 55);
  EXPECT_LT(times.back(), to_seconds(20h));
}

TEST(HostTest, FailedCallIsRedialledAfterOneToFiveSeconds) {
  TestHost test(make_test_workload("", {"duration=20h", "traffic.calls_per_user_hour=1",
                                        "traffic.activity_zipf=0", "traffic.redial_count=3"}));
  test.run_until(21h);
  std::vector<UserIndex> callees;
  Duration failure_time{};
  for (const Record& record : test.platform.records) {
    if (std::holds_alternative<record::DialReplied>(record.body)) {
      failure_time = record.time;
    } else if (const auto* dial = std::get_if<record::CallDialed>(&record.body)) {
      if (callees.size() % 4 != 0) {
        EXPECT_EQ(dial->user, callees.back());
        EXPECT_GE(record.time - failure_time, 1s);
        EXPECT_LE(record.time - failure_time, 5s);
      }
      callees.push_back(dial->user);
    }
  }
  EXPECT_GE(callees.size(), 40);
  EXPECT_EQ(callees.size() % 4, 0);
}

TEST(HostTest, SampledStartIsProbedUntilADialSucceeds) {
  Workload workload = make_test_workload(format_restart("10s", "10s"));
  workload.options.probe_sample_fraction = 1;
  TestHost test(std::move(workload));
  test.run_until(20s);
  ASSERT_EQ(test.platform.messages.size(), 1);
  test.run_until(21s);
  ASSERT_EQ(test.platform.messages.size(), 3);
  const auto request = std::get<host_message::ProbeRequest>(test.platform.messages[0].body);
  test.host->handle_message(test.now, {1, host_message::ProbeSucceeded{request.probe_number}});
  test.run_until(1min);
  EXPECT_EQ(test.platform.messages.size(), 3);
}

TEST(HostTest, DialThatRangAnotherDeviceOfTheUserDoesNotEndTheProbe) {
  Workload workload = make_test_workload(format_restart("10s", "10s"),
                                         {"traffic.second_device_logins_per_user_hour=24"});
  workload.options.probe_sample_fraction = 1;
  TestHost test(std::move(workload));
  test.run_until(21s);
  ASSERT_EQ(test.platform.messages.size(), 3);
  const auto request = std::get<host_message::ProbeRequest>(test.platform.messages[0].body);
  test.host->handle_message(test.now, {1, host_message::ProbeSucceeded{request.probe_number}});
  test.run_until(22s);
  EXPECT_GT(test.platform.messages.size(), 3);
}

TEST(HostTest, ArbiterHitsTheStatedShareOfFewSupernodes) {
  TestHost test(make_test_workload(format_restart("10s", "10s") + "supernode_fraction = 0.33",
                                   {"event.0.fraction=0.3"}));
  for (DeviceIndex supernode = 1; supernode <= 25; ++supernode) {
    test.host->handle_message(test.now, {supernode, host_message::VictimQuery{0}});
  }
  EXPECT_EQ(
      std::ranges::count_if(test.platform.messages,
                            [](const HostMessage& message) {
                              return std::get<host_message::VictimReply>(message.body).is_victim;
                            }),
      8);
}

TEST(HostTest, DriftingClockKeepsThePeersDeadlines) {
  Workload workload = make_test_workload(format_restart("10s", "10s"));
  workload.options.clock_drift_ppm = clock_drift_ppm_max;
  TestHost test(std::move(workload));
  test.run_until(26s);
  const double refusal_time = test.platform.list_times<record::CommandReplied>().front();
  EXPECT_NEAR(refusal_time - 20, to_seconds(command_timeout), 0.05);
  EXPECT_NE(refusal_time - 20, to_seconds(command_timeout));
}

TEST(HostTest, NetworkDelayCutsOffTheStartedProcess) {
  TestHost test(make_test_workload(format_restart("10s", "10s") + "network_delay = '7s'"));
  test.run_until(10s);
  const int packet_count = test.platform.packet_count;
  test.run_until(26999ms);
  EXPECT_THAT(test.platform.list_times<record::Started>(), ElementsAre(20));
  EXPECT_EQ(test.platform.packet_count, packet_count);
  test.run_until(2min);
  EXPECT_GT(test.platform.packet_count, packet_count);
  EXPECT_THAT(test.platform.list_times<record::ImpairmentChanged>(), ElementsAre(20, 27));
}

TEST(HostTest, BusyPeerHandlesItsTimersLate) {
  TestHost test(make_test_workload(format_restart("10s", "10s") +
                                   "busy_period = '30s'\nbusy_delay = '200ms'"));
  test.run_until(26s);
  const double lateness =
      test.platform.list_times<record::CommandReplied>().at(0) - 20 - to_seconds(command_timeout);
  EXPECT_GT(lateness, 0.001);
  EXPECT_LE(lateness, 0.2);
}

TEST(HostTest, CrossTrafficTakesItsShareForItsDuration) {
  const Workload workload =
      make_test_workload(format_event("10s", "cross_traffic", "duration = '5s'\nshare = 0.8"));
  EXPECT_EQ(get_impairment(workload, 0, workload.measurement_start + 10s).cross_traffic_share, 0.8);
  EXPECT_EQ(get_impairment(workload, 0, workload.measurement_start + 15s), Impairment{});
}

TEST(HostTest, PeerIsNotToldItsUplink) {
  const Workload workload = make_test_workload("", {"supernode.uplink_kbps=777"});
  EXPECT_EQ(workload.default_config.supernode.uplink_kbps, SupernodeConfig{}.uplink_kbps);
}

}  // namespace
}  // namespace cedarline::harness
