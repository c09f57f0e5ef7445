#include <gmock/gmock.h>

#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

constexpr std::size_t user_count = 240;
constexpr double capacity = 12;

class AdmissionTest : public testing::Test, public DirectoryWorld {
 protected:
  AdmissionTest() : DirectoryWorld(3, harness::get_model_suite()) {
    add_users(user_count);
    cluster.set_sign_in_capacity(capacity);
  }

  /// Every fourth device loses its state and signs in by password.
  void restart_devices(std::size_t first_index = 0) {
    for (std::size_t index = first_index; index < devices.size(); ++index) {
      SessionDevice& device = devices[index];
      const std::string name = device.get_session().get_user_name();
      device.attempt_count = 0;
      if (index % 4 == 0) {
        device.session_record.reset();
      }
      device.restart_process();
      if (index % 4 == 0) {
        device.start_command(make_sign_in(name));
      }
    }
  }

  double get_attempts_per_device() const {
    double attempt_count = 0;
    for (const SessionDevice& device : devices) {
      attempt_count += static_cast<double>(device.attempt_count);
    }
    return attempt_count / user_count;
  }
};

TEST_F(AdmissionTest, OverloadedDirectoryNeverSaysWrongPasswordAndClientsKeepRetrying) {
  network.filter = [&](const Packet&) { return !cluster.random.draw_bernoulli(0.01); };
  restart_devices();
  network.run_for(30s);
  EXPECT_EQ(count_signed_in(), user_count);
  std::size_t refusal_count = 0;
  for (const SessionDevice& device : devices) {
    for (const Event& event : device.events) {
      if (event.kind == EventKind::sign_in_refused) {
        ++refusal_count;
        EXPECT_EQ(event.error.code, ErrorCode::overloaded);
        EXPECT_GT(event.error.retry_after, 0ms);
      }
    }
  }
  EXPECT_GT(refusal_count, user_count / 2);
}

TEST_F(AdmissionTest, BookedSlotsDrainAtCapacityWithOneRetryEach) {
  restart_devices();
  network.run_for(10s);
  EXPECT_NEAR(count_signed_in(), 10 * capacity, capacity);
  network.run_for(15s);
  EXPECT_EQ(count_signed_in(), user_count);
  EXPECT_LE(get_attempts_per_device(), 2);
}

TEST_F(AdmissionTest, PasswordSignInPassesTheBookedResumes) {
  for (std::size_t index = 1; index < devices.size(); ++index) {
    devices[index].restart_process();
  }
  network.run_for(2s);
  SessionDevice& device = devices.front();
  const std::string name = device.get_session().get_user_name();
  device.session_record.reset();
  device.restart_process();
  device.start_command(make_sign_in(name));
  EXPECT_TRUE(network.run_until([&] { return device.get_session().has_grant(); }, 5s));
  EXPECT_LT(count_signed_in(), user_count / 2);
}

TEST_F(AdmissionTest, LiveReplicasTakeOverTheCapacityOfDeadOne) {
  cluster.kill_replica(0);
  network.run_for(6s);
  restart_devices();
  network.run_for(10s);
  EXPECT_NEAR(count_signed_in(), 10 * capacity, capacity);
}

// journal/bugs/suspected-core-bugs.md
TEST_F(AdmissionTest, ExpectedFailureClientsNearOneReplicaGetTheWholeCapacity) {
  network.filter = [&](Packet& packet) {
    if (cluster.is_replica(packet.source) && packet.source != cluster.replicas[0].host.address) {
      packet.extra_delay = 300ms;
    }
    return true;
  };
  // Clients measure the replicas as they sign in.
  for (int count = 0; count < 4; ++count) {
    restart_devices();
    network.run_for(90s);
  }
  restart_devices();
  network.run_for(25s);
  EXPECT_EQ(count_signed_in(), user_count);
}

TEST_F(AdmissionTest, ExpectedFailureClientsThatRestartWhileTheyWaitWasteNoCapacity) {
  restart_devices();
  network.run_for(2s);
  restart_devices();
  network.run_for(25s);
  EXPECT_EQ(count_signed_in(), user_count);
}

TEST_F(AdmissionTest, PermitsAreNotDelayedBySignInBacklog) {
  restart_devices(1);
  network.run_for(1s);
  EXPECT_TRUE(cluster.replicas[0].directory->get_status(network.now).is_shedding);
  const TimePoint start = network.now;
  EXPECT_TRUE(can_ring(devices[0]));
  EXPECT_LT(network.now - start, 3 * network.one_way_delay);
}

TEST_F(AdmissionTest, NaivePolicyCollapsesAndDefaultPolicyRecoversFromIt) {
  cluster.config.policy = naive_policy;
  restart_devices();
  network.run_for(90s);
  // Only those served within the first attempt succeed, in over four times the time needed for all.
  EXPECT_LE(count_signed_in(), capacity * to_seconds(reply_deadline));
  EXPECT_GT(get_attempts_per_device(), 10);
  cluster.config.policy = {};
  network.run_for(30s);
  EXPECT_EQ(count_signed_in(), user_count);
}

TEST_F(AdmissionTest, SocketQueueDelayShedsSignInsButNotPermits) {
  cluster.set_sign_in_capacity(0);
  for (auto& replica : cluster.replicas) {
    replica.directory->set_queue_delay(1s);
  }
  EXPECT_EQ(get_error_code(add_device().run_command(make_sign_in("ann"))), ErrorCode::overloaded);
  EXPECT_TRUE(can_ring(devices[0]));
  EXPECT_EQ(get_error_code(devices[0].run_command({CommandKind::create_account, "new", password})),
            ErrorCode::outcome_unknown);
}

TEST_F(AdmissionTest, SaturatedReplicaGrantsEveryResumeThatItReads) {
  cluster.set_sign_in_capacity(0);
  directory::Directory& replica = *cluster.replicas[0].directory;
  replica.set_queue_delay(1s);
  // These let the replica observe that the queue persists.
  for (std::size_t index = 0; index < user_count / 2; ++index) {
    devices[index].restart_process();
    network.run_for(10ms);
  }
  const directory::DirectoryStatistics previous = replica.get_statistics();
  for (std::size_t index = user_count / 2; index < user_count; ++index) {
    devices[index].restart_process();
  }
  network.run_for(1s);
  EXPECT_EQ(replica.get_statistics().cookie_count, previous.cookie_count);
  EXPECT_EQ(replica.get_statistics().overload_refusal_count, 0);
  EXPECT_GE(replica.get_statistics().resume_count, previous.resume_count + user_count / 10);
}

TEST_F(AdmissionTest, QueueOfListReadsDoesNotLowerTheSignInRateBelowTheirWork) {
  cluster.set_sign_in_capacity(0);
  std::vector<Packet> packets;
  record_packets(devices[0], packets, false);
  devices[0].get_session().fetch_contact_list(network.now, [](auto&&...) {});
  const Packet page_request = packets.at(0);
  packets.clear();
  devices[0].restart_process();
  const Packet resume_request = packets.at(0);
  directory::Directory& replica = *cluster.replicas[0].directory;
  replica.set_queue_delay(40ms);
  constexpr int pages_per_resume = 5;
  constexpr int resumes_per_second = 4000;
  for (int step = 0; step < resumes_per_second / 2; ++step) {
    for (int index = 0; index <= pages_per_resume; ++index) {
      const Packet& packet = index == 0 ? resume_request : page_request;
      replica.handle_datagram(network.now, {packet.source, Protocol::udp}, packet.datagram);
    }
    network.run_for(Duration(1s) / resumes_per_second);
  }
  EXPECT_GT(replica.get_status(network.now).admission_rate, pages_per_resume * resumes_per_second);
}

TEST_F(AdmissionTest, BusyReplicasShareEntriesAndBypassACombinerThatLosesThem) {
  cluster.set_sign_in_capacity(0);
  for (const bool loses_scheduled_entries : {false, true}) {
    cluster.log_faults.loses_scheduled_entries = loses_scheduled_entries;
    cluster.combined_batch_count = 0;
    for (std::size_t index = 0; index < user_count; ++index) {
      devices[index].restart_process();
      network.run_for(2ms);
    }
    network.run_for(2 * network.one_way_delay + 2 * directory::default_batch_interval);
    EXPECT_EQ(count_signed_in(), user_count);
    EXPECT_EQ(cluster.combined_batch_count > 10, !loses_scheduled_entries);
  }
}

}  // namespace
}  // namespace cedarline::test
