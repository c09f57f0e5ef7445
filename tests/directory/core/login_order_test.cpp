#include <gtest/gtest.h>

#include "directory/core/epoch_floor.hpp"
#include "directory/core/log_clock.hpp"
#include "directory/core/login_order.hpp"
#include "directory/core/login_times.hpp"
#include "protocol/directory/command_age.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

class LoginOrderTest : public testing::TestWithParam<Duration>, public DirectoryWorld {
 protected:
  void cut_off_device(const SessionDevice& device) { record_packets(device, lost_packets, false); }

  void delay_requests(const SessionDevice& device, Duration delay) {
    network.filter = [source = device.host.address, delay](Packet& packet) {
      packet.extra_delay = packet.source == source ? delay : 0s;
      return true;
    };
  }

  void power_off_replicas(std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      cluster.power_off_replica(index);
    }
  }

  void expect_newer_login_wins() {
    network.run_for(90s);
    EXPECT_TRUE(can_ring(newer));
    EXPECT_FALSE(can_ring(older));
  }

  void expect_unknown_order(SessionDevice& device) {
    ASSERT_FALSE(device.wait_until_signed_in(90s));
    EXPECT_EQ(device.events.back().error.code, ErrorCode::login_order_unknown);
    EXPECT_GT(device.events.back().error.retry_after, 0s);
  }

  void reboot_two_hosts_while_the_third_replica_is_stopped() {
    cluster.kill_replica(2);
    power_off_replicas(2);
    network.run_for(45s);
    cluster.restart_replica(0);
    cluster.restart_replica(1);
    network.run_for(15s);
    cluster.restart_replica(2);
    network.run_for(5s);
  }

  SessionDevice& older = add_device();
  SessionDevice& newer = add_device();
  const Command sign_in = make_sign_in("ann");
  std::vector<Packet> lost_packets;
};

INSTANTIATE_TEST_SUITE_P(Intervals, LoginOrderTest, testing::Values(200ms, 1s, 2s, 3500ms, 20s));

// Two logins have waited out an outage of three hours, on clocks that drift in opposite directions.
TEST(LoginDriftTest, OrderThatDriftCanHaveReversedIsUnknown) {
  const auto order_login = [](Duration stored_age, Duration age) -> std::optional<ErrorCode> {
    const directory::LogDate now{1, 4h};
    directory::proto::ChallengeRequest request;
    request.set_command_age_ms(to_milliseconds(age).count());
    const auto date = directory::date_command(
        now, 0s, request, directory::StoredLogin{{1, now.time - stored_age}, 0s});
    return date ? std::nullopt : std::optional(date.error());
  };
  const auto measure_age = [](Duration age, int direction) {
    return age + direction * age / 1'000'000 * clock_drift_ppm_max;
  };
  for (const Duration interval : {6s, 52s, 200s}) {
    EXPECT_EQ(order_login(measure_age(3h, -1), measure_age(3h - interval, 1)),
              ErrorCode::login_order_unknown);
    EXPECT_EQ(order_login(measure_age(3h - interval, 1), measure_age(3h, -1)),
              ErrorCode::login_order_unknown);
  }
  EXPECT_EQ(order_login(3h, 3h - 5min), std::nullopt);
  EXPECT_EQ(order_login(3h - 5min, 3h), ErrorCode::superseded);
  EXPECT_EQ(order_login(3h, 0s), std::nullopt);
}

TEST_P(LoginOrderTest, OlderLoginThatWasCutOffLoses) {
  cut_off_device(older);
  older.start_command(sign_in);
  network.run_for(GetParam());
  ASSERT_FALSE(newer.run_command(sign_in).error);
  network.filter = nullptr;
  expect_newer_login_wins();
}

TEST_P(LoginOrderTest, NewerLoginWinsWhenTheOlderCommitsAfterItsChallenge) {
  older.hashing_duration = GetParam() + 200ms;
  newer.hashing_duration = 1s;
  older.start_command(sign_in);
  network.run_for(GetParam());
  newer.start_command(sign_in);
  expect_newer_login_wins();
}

// The directory receives the same messages as in the next test, so it cannot grant this login.
TEST_P(LoginOrderTest, LoginDuringRebootOfAllHostsWinsWhenItIsRepeated) {
  ASSERT_FALSE(older.run_command(sign_in).error);
  power_off_replicas(3);
  network.run_for(GetParam());
  newer.start_command(sign_in);
  network.run_for(45s);
  cluster.restart_replicas();
  expect_unknown_order(newer);
  EXPECT_TRUE(can_ring(older));
  EXPECT_FALSE(newer.run_command(sign_in).error);
  expect_newer_login_wins();
}

TEST_P(LoginOrderTest, OlderLoginThatWasCutOffAcrossRebootOfAllHostsLoses) {
  cut_off_device(older);
  older.start_command(sign_in);
  network.run_for(GetParam());
  ASSERT_FALSE(newer.run_command(sign_in).error);
  power_off_replicas(3);
  network.run_for(45s);
  cluster.restart_replicas();
  network.filter = nullptr;
  expect_unknown_order(older);
  expect_newer_login_wins();
}

TEST_F(LoginOrderTest, LoginDuringRebootOfAllHostsFollowsOneOfItsOwnDevice) {
  ASSERT_FALSE(newer.run_command(sign_in).error);
  power_off_replicas(3);
  newer.start_command({CommandKind::sign_out});
  network.run_for(reply_deadline);
  newer.start_command(sign_in);
  network.run_for(45s);
  cluster.restart_replicas();
  EXPECT_TRUE(newer.wait_until_signed_in(90s));
}

// journal/bugs/K4.md
TEST_F(LoginOrderTest, ExpectedFailureLoginDuringRebootOfAllHostsWinsOverARunningDevice) {
  ASSERT_FALSE(older.run_command(sign_in).error);
  power_off_replicas(3);
  network.run_for(5s);
  newer.start_command(sign_in);
  network.run_for(45s);
  cluster.restart_replicas();
  expect_newer_login_wins();
}

TEST_P(LoginOrderTest, LoginDuringRebootOfAllHostsWinsOverOneLongBeforeIt) {
  ASSERT_FALSE(older.run_command(sign_in).error);
  network.run_for(50s);
  power_off_replicas(3);
  network.run_for(GetParam());
  newer.start_command(sign_in);
  network.run_for(45s);
  cluster.restart_replicas();
  expect_newer_login_wins();
}

TEST_P(LoginOrderTest, ChallengeBeforeRebootOfAllHostsProvesThatLoginIsNewer) {
  ASSERT_FALSE(older.run_command(sign_in).error);
  network.run_for(GetParam());
  newer.start_command(sign_in);
  cut_off_device(newer);
  network.run_for(200ms);
  power_off_replicas(3);
  network.run_for(45s);
  cluster.restart_replicas();
  network.filter = nullptr;
  expect_newer_login_wins();
}

TEST_P(LoginOrderTest, HostThatReturnsAfterTheNewEraProvesThatLoginIsOlder) {
  cut_off_device(older);
  older.start_command(sign_in);
  network.run_for(GetParam());
  ASSERT_FALSE(newer.run_command(sign_in).error);
  reboot_two_hosts_while_the_third_replica_is_stopped();
  use_only_replica(0);
  expect_newer_login_wins();
  EXPECT_EQ(older.events.back().error.code, ErrorCode::superseded);
}

TEST_P(LoginOrderTest, HostThatReturnsAfterTheNewEraProvesThatLoginIsNewer) {
  ASSERT_FALSE(older.run_command(sign_in).error);
  network.run_for(GetParam());
  cut_off_device(newer);
  newer.start_command(sign_in);
  reboot_two_hosts_while_the_third_replica_is_stopped();
  use_only_replica(0);
  expect_newer_login_wins();
}

TEST_F(LoginOrderTest, StoredDateInTheFutureLocksNobodyOut) {
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    directory::LoginTimes(replica.store).record_login(crypto::derive_user_id("ann"), {1, 24h}, 0);
  }
  EXPECT_FALSE(newer.run_command(sign_in).error);
}

TEST(LogClockTest, DelayedBatchThatStartsAnEraLetsNoOlderLoginWin) {
  using directory::ClockStatus;
  const TimePoint now{1h};
  MemoryKeyValueStore store;
  directory::LogClock clock(now, store, {.proposer_id = 1});
  const auto apply_batch = [&](ClockStatus status, Duration time) {
    directory::BatchHeader header{};
    header.proposer_id = 2;
    header.log_time_ns = time.count();
    header.clock_era = clock.get_era();
    header.clock_status = status;
    clock.apply_header(now, header);
  };
  apply_batch(ClockStatus::next_era, 0s);
  apply_batch(ClockStatus::exact, 100s);
  const directory::StoredLogin stored{{clock.get_era(), 100s}};
  apply_batch(ClockStatus::next_era, 55s);
  directory::proto::ChallengeRequest older;
  older.set_command_age_ms(20'000);
  EXPECT_FALSE(date_command({clock.get_era(), clock.get_time(now)}, 0s, older, stored));
}

TEST_P(LoginOrderTest, ChallengeBeforeRebootOfAllHostsProvesThatLoginIsOlder) {
  older.start_command(sign_in);
  cut_off_device(older);
  network.run_for(GetParam());
  ASSERT_FALSE(newer.run_command(sign_in).error);
  power_off_replicas(3);
  network.run_for(45s);
  cluster.restart_replicas();
  network.filter = nullptr;
  expect_newer_login_wins();
}

TEST_P(LoginOrderTest, LoginsThatBothCommitAfterRebootOfAllHostsAreOrdered) {
  cut_off_device(older);
  older.start_command(sign_in);
  network.run_for(GetParam());
  newer.hashing_duration = 1s;
  newer.start_command(sign_in);
  network.run_for(500ms);
  power_off_replicas(3);
  network.run_for(45s);
  cluster.restart_replicas();
  ASSERT_TRUE(newer.wait_until_signed_in(90s));
  network.filter = nullptr;
  expect_newer_login_wins();
}

TEST_P(LoginOrderTest, OneHostThatDidNotRebootMeasuresTheOutage) {
  cut_off_device(older);
  older.start_command(sign_in);
  network.run_for(GetParam());
  ASSERT_FALSE(newer.run_command(sign_in).error);
  power_off_replicas(2);
  cluster.kill_replica(2);
  network.run_for(45s);
  cluster.restart_replicas();
  use_only_replica(0);
  expect_newer_login_wins();
}

TEST_F(LoginOrderTest, DelayedRequestForChallengeDoesNotMakeLoginLookNewer) {
  cut_off_device(older);
  older.start_command(sign_in);
  const std::vector<Packet> delayed_packets = lost_packets;
  network.run_for(1s);
  ASSERT_FALSE(newer.run_command(sign_in).error);
  replay_packets(delayed_packets);
  expect_newer_login_wins();
}

TEST_F(LoginOrderTest, OlderLoginLosesAlthoughItsFirstChallengesAreAllLate) {
  cut_off_device(older);
  older.start_command(sign_in);
  network.run_for(1s);
  ASSERT_FALSE(newer.run_command(sign_in).error);
  delay_requests(older, 1500ms);
  network.run_for(10s);
  network.filter = nullptr;
  expect_newer_login_wins();
}

// No measured round trip exceeds twice the delay, or an attempt's timeout.
TEST(DelayedLoginTest, NewerLoginWinsIfTheTwoAreFurtherApartThanAnyRoundTrip) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const Duration delay_max = std::array<Duration, 4>{300ms, 750ms, 1500ms, 6s}[seed % 4];
    DirectoryWorld world;
    SessionDevice& older = world.add_device();
    SessionDevice& newer = world.add_device();
    SeededRandom random(seed);
    world.network.filter = [&](Packet& packet) {
      const auto has_end = [&](const SessionDevice& device) {
        return packet.source == device.host.address ||
               packet.destination.address == device.host.address;
      };
      if (has_end(older) || (has_end(newer) && seed % 3 == 0)) {
        packet.extra_delay = random.draw_duration({}, delay_max);
      }
      return true;
    };
    older.start_command(world.make_sign_in("ann"));
    world.network.run_for(std::min(2 * delay_max, command_timeout) + 100ms);
    newer.start_command(world.make_sign_in("ann"));
    world.network.run_for(1min);
    world.network.filter = nullptr;
    world.network.run_for(1min);
    EXPECT_TRUE(world.can_ring(newer)) << "seed " << seed;
    EXPECT_FALSE(world.can_ring(older)) << "seed " << seed;
  }
}

TEST_F(LoginOrderTest, NewerLoginWinsAlthoughItsPathStaysTooSlowToProveThat) {
  ASSERT_FALSE(older.run_command(sign_in).error);
  delay_requests(newer, 1500ms);
  newer.start_command(sign_in);
  network.run_for(40s);
  network.filter = nullptr;
  EXPECT_TRUE(can_ring(newer));
  EXPECT_FALSE(can_ring(older));
}

TEST_F(LoginOrderTest, DeviceOnASlowPathReplacesItsOwnLoginAfterAWrongPassword) {
  ASSERT_FALSE(newer.run_command(sign_in).error);
  ASSERT_EQ(get_error_code(newer.run_command(make_sign_in("ann", "wrong"))),
            ErrorCode::wrong_password);
  network.filter = [this](Packet& packet) {
    packet.extra_delay = packet.destination.address == newer.host.address ? 800ms : 0ms;
    return true;
  };
  EXPECT_EQ(get_error_code(newer.run_command(sign_in)), std::nullopt);
}

TEST_F(LoginOrderTest, SlowPathCostsOnlyASecondChallengeWithoutARecentLogin) {
  ASSERT_FALSE(older.run_command(sign_in).error);
  network.run_for(2s);
  delay_requests(newer, 1200ms);
  EXPECT_FALSE(newer.run_command(sign_in).error);
}

// Each device has its own delays of requests and replies, which can far exceed the interval.
TEST(DelayedLoginTest, OlderLoginNeverDisplacesANewerOneAndNewerIsNeverSuperseded) {
  int unknown_count = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    DirectoryWorld world;
    SessionDevice& older = world.add_device();
    SessionDevice& newer = world.add_device();
    SeededRandom random(seed);
    std::array<Duration, 4> delays{};
    for (Duration& delay : delays) {
      delay = random.draw_bernoulli(0.5) ? random.draw_duration({}, 1400ms) : 0s;
    }
    world.network.filter = [&](Packet& packet) {
      for (const SessionDevice* device : {&older, &newer}) {
        const std::size_t index = device == &older ? 0 : 2;
        packet.extra_delay += packet.source == device->host.address ? delays[index] : 0s;
        packet.extra_delay +=
            packet.destination.address == device->host.address ? delays[index + 1] : 0s;
      }
      return true;
    };
    older.hashing_duration = random.draw_duration({}, 3s);
    newer.hashing_duration = random.draw_duration({}, 3s);
    older.start_command(world.make_sign_in("ann"));
    world.network.run_for(random.draw_duration(directory::login_order_resolution + 10ms, 2s));
    newer.start_command(world.make_sign_in("ann"));
    world.network.run_for(2min);
    world.network.filter = nullptr;
    if (!world.can_ring(newer)) {
      ++unknown_count;
      EXPECT_EQ(newer.count_events(EventKind::signed_in), 0) << "seed " << seed;
      EXPECT_EQ(newer.events.back().error.code, ErrorCode::login_order_unknown) << "seed " << seed;
      ASSERT_TRUE(world.can_ring(older)) << "seed " << seed;
      EXPECT_FALSE(newer.run_command(world.make_sign_in("ann")).error) << "seed " << seed;
    }
  }
  EXPECT_LT(unknown_count, 50);
}

TEST_F(LoginOrderTest, OlderLoginOnASteadilySlowPathIsRefusedInItsFirstAttempt) {
  delay_requests(older, 1400ms);
  older.start_command(sign_in);
  network.run_for(1s);
  ASSERT_FALSE(newer.run_command(sign_in).error);
  expect_unknown_order(older);
  EXPECT_EQ(older.count_events(EventKind::sign_in_refused), 1);
  network.filter = nullptr;
  expect_newer_login_wins();
}

TEST(LoginSkewTest, LaggingClockRefusesNoNewerLoginAsSuperseded) {
  const directory::StoredLogin stored{{1, 100s}, 0s, 10ms};
  // The command follows the stored one by 50 ms, and the replica's clock lags by 450 ms.
  const directory::LogDate arrival{1, 100s + 50ms - 450ms};
  directory::proto::ChallengeRequest request;
  const auto first = date_command(arrival, 900ms, request, stored);
  ASSERT_TRUE(first);
  EXPECT_GT(first->clock_error, first->error_max);
  request.set_clock_era(1);
  request.set_command_time_ns(first->latest.time.count());
  request.set_command_age_ms(900);
  EXPECT_TRUE(date_command({1, arrival.time + 900ms}, 900ms, request, stored));
}

TEST_F(LoginOrderTest, RepeatedBackdatedCommandsDisplaceNoLaterLogin) {
  older.get_context().sign_in_time_max = network.now;
  network.run_for(10s);
  ASSERT_FALSE(newer.run_command(sign_in).error);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(older.run_command(sign_in).error.value().code, ErrorCode::superseded);
  }
  expect_newer_login_wins();
}

TEST_F(LoginOrderTest, BackdatedCommandReplacesALoginOfItsOwnInstallation) {
  const TimePoint command_time = network.now;
  network.run_for(10s);
  ASSERT_FALSE(older.run_command(sign_in).error);
  older.session_record.reset();
  older.restart_process();
  older.get_context().sign_in_time_max = command_time;
  EXPECT_FALSE(older.run_command(sign_in).error);
}

TEST_F(LoginOrderTest, YieldingCommandIsStoredWithItsTrueDate) {
  ASSERT_FALSE(newer.run_command(sign_in).error);
  network.run_for(10s);
  cut_off_device(older);
  older.start_command(sign_in);
  network.run_for(10s);
  newer.session_record.reset();
  newer.restart_process();
  newer.get_context().sign_in_time_max = network.now - directory::yielding_age_offset;
  ASSERT_FALSE(newer.run_command(sign_in).error);
  network.filter = nullptr;
  expect_newer_login_wins();
}

// The older login's first challenge waits for the log for longer than the two logins are apart.
TEST(HeldChallengeTest, WaitForTheLogDoesNotMakeLoginLookNewer) {
  for (const Duration stall : {1200ms, 1600ms, 2000ms, 2500ms, 3000ms}) {
    DirectoryWorld world;
    SessionDevice& older = world.add_device();
    SessionDevice& newer = world.add_device();
    bool is_request_allowed = false;
    world.network.filter = [&](const Packet& packet) {
      if (packet.source != older.host.address) {
        return true;
      }
      const bool is_request =
          directory::has_type(packet.datagram, directory::DatagramType::password_request);
      return is_request && std::exchange(is_request_allowed, false);
    };
    older.start_command(world.make_sign_in("ann"));
    world.network.run_for(1s);
    ASSERT_FALSE(newer.run_command(world.make_sign_in("ann")).error);
    world.network.run_until([&] { return !older.events.empty(); }, reply_deadline);
    is_request_allowed = true;
    world.network.run_until([&] { return !is_request_allowed; }, 1min);
    world.cluster.log_faults.loss_probability = 1;
    world.network.filter = nullptr;
    world.network.run_for(stall);
    world.cluster.log_faults.loss_probability = 0;
    world.network.run_for(90s);
    EXPECT_TRUE(world.can_ring(newer)) << stall / 1ms << " ms";
    EXPECT_FALSE(world.can_ring(older)) << stall / 1ms << " ms";
  }
}

TEST_F(LoginOrderTest, SlowLogDoesNotMakeLoginLookNewer) {
  cut_off_device(older);
  older.start_command(sign_in);
  network.run_for(1s);
  ASSERT_FALSE(newer.run_command(sign_in).error);
  network.filter = nullptr;
  // Each challenge waits for the end of a stall.
  for (int stall_count = 0; stall_count < 2; ++stall_count) {
    cluster.log_faults.loss_probability = 1;
    network.run_for(1400ms);
    cluster.log_faults.loss_probability = 0;
    bool is_answered = false;
    network.filter = [&](const Packet& packet) {
      is_answered |= directory::has_type(packet.datagram, directory::DatagramType::reply);
      return true;
    };
    network.run_until([&] { return is_answered; }, reply_deadline);
    network.filter = nullptr;
  }
  expect_newer_login_wins();
}

TEST_F(LoginOrderTest, ResumeOfUnknownDeviceClaimsNewerSessionOnlyIfOneFollowedTheLoss) {
  ASSERT_FALSE(older.run_command(sign_in).error);
  const auto backup = cluster.replicas[0].store.values;
  ASSERT_FALSE(newer.run_command(sign_in).error);
  for (DirectoryCluster::Replica& replica : cluster.replicas) {
    replica.store.values = backup;
    directory::raise_epoch_floor(replica.store, 1000);
  }
  cluster.restart_replicas();
  const auto session_record = newer.session_record;
  newer.restart_process();
  network.run_for(60s);
  EXPECT_EQ(newer.events.back().error.code, ErrorCode::not_signed_in);
  EXPECT_EQ(newer.count_events(EventKind::sign_in_refused), 1);
  EXPECT_EQ(newer.get_session().get_user_name(), "");

  add_signed_in_device("ann");
  newer.session_record = session_record;
  newer.restart_process();
  network.run_for(reply_deadline);
  EXPECT_EQ(newer.count_events(EventKind::superseded), 1);
}

}  // namespace
}  // namespace cedarline::test
