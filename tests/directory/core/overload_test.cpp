// Admission on a modelled core, behind bounded queues, against clients that retransmit and back
// off.
#include <deque>
#include <set>

#include <gtest/gtest.h>

#include "directory/core/directory_core.hpp"
#include "harness/engine/model_suite.hpp"
#include "support/memory_key_value_store.hpp"

namespace cedarline::directory {
namespace {

constexpr double capacity = 1000;
constexpr Duration grant_duration = 1ms;
constexpr int password_work = 6;
constexpr Duration refusal_duration = 450us;
constexpr Duration drop_duration = 200us;
constexpr Duration attempt_duration = 4500ms;
constexpr auto first_attempt_offsets =
    std::to_array<Duration>({0ms, 220ms, 340ms, 590ms, 990ms, 1690ms, 2590ms, 3590ms});
constexpr auto later_attempt_offsets = std::to_array<Duration>({0ms, 600ms, 1600ms, 3400ms});
constexpr auto paced_attempt_offsets = std::to_array<Duration>({0ms, 2250ms});
constexpr std::size_t paced_attempt_count_max = 11;

class OverloadTest : public testing::Test, private ReplicatedLog {
 protected:
  struct Client {
    TimePoint attempt_time;
    TimePoint next_time;
    std::size_t step = 0;
    std::size_t unanswered_count = 0;
    AdmissionToken token;
  };

  struct Datagram {
    std::size_t client_index = 0;
    TimePoint arrival_time;
    AdmissionToken token;
    std::uint32_t drop_count = 0;
  };

  struct Queue {
    std::deque<Datagram> datagrams;
    std::uint32_t drop_count = 0;
  };

  /// Returns the share of the capacity that went to first grants, until the last one.
  double measure_goodput(double load_factor, Duration duration) {
    const TimePoint start_time = now;
    clients.assign(static_cast<std::size_t>(load_factor * capacity * to_seconds(duration)), {});
    for (std::size_t index = 0; index < clients.size(); ++index) {
      start_attempt(index, now + random.draw_duration(0s, duration));
    }
    for (std::size_t turn = 0;
         !timers.empty() || queues[0].datagrams.size() + queues[1].datagrams.size() > 0; ++turn) {
      while (!timers.empty() && timers.begin()->first <= now) {
        run_step(timers.begin()->second);
      }
      if (Queue& queue = queues[turn % 2]; !queue.datagrams.empty()) {
        queue.datagrams.front().drop_count = std::exchange(queue.drop_count, 0);
        serve_datagram(queue.datagrams.front());
        queue.datagrams.pop_front();
      } else if (queues[1 - turn % 2].datagrams.empty()) {
        now += grant_duration;
      }
    }
    return static_cast<double>(clients.size()) / capacity / to_seconds(now - start_time);
  }

  void set_timer(std::size_t index, TimePoint time) {
    timers.erase({std::exchange(clients[index].next_time, time), index});
    if (time != no_deadline) {
      timers.emplace(time, index);
    }
  }

  void start_attempt(std::size_t index, TimePoint time) {
    clients[index].attempt_time = time;
    clients[index].step = 0;
    set_timer(index, time);
  }

  void run_step(std::size_t index) {
    Client& client = clients[index];
    std::span<const Duration> offsets = later_attempt_offsets;
    if (client.unanswered_count == 0) {
      offsets = first_attempt_offsets;
    } else if (client.unanswered_count <= paced_attempt_count_max &&
               client.unanswered_count % 4 != 1) {
      offsets = paced_attempt_offsets;
    }
    if (client.step == offsets.size()) {
      ++unanswered_attempt_count;
      const Duration bound = ++client.unanswered_count <= paced_attempt_count_max ? 500ms : 30s;
      start_attempt(index, is_open_loop ? no_deadline : now + random.draw_duration(0s, bound));
      return;
    }
    Queue& queue = queues[client.token.tag != 0 ? 1 : 0];
    const double size_max =
        core.admission.get_receive_limits(now).queue_size_max.value_or(buffer_size);
    if (static_cast<double>(queue.datagrams.size()) <
        std::min(std::max(size_max, ReceiveLimits::queue_size_min), buffer_size)) {
      queue.datagrams.push_back({index, client.next_time, client.token});
    } else {
      ++queue.drop_count;
    }
    ++client.step;
    set_timer(index, client.attempt_time +
                         (client.step < offsets.size() ? offsets[client.step] : attempt_duration));
  }

  void serve_datagram(const Datagram& datagram) {
    const std::size_t index = datagram.client_index;
    const AdmissionDecision decision = core.admission.decide_admission(
        now, policy,
        {.client_id = index + 1,
         .token = datagram.token,
         .has_cookie = !is_resume,
         .is_resume = is_resume,
         .socket_queue = {now - datagram.arrival_time, datagram.drop_count}});
    if (decision.verdict == AdmissionDecision::Verdict::drop) {
      now += drop_duration;
      return;
    }
    const bool is_granted = decision.verdict == AdmissionDecision::Verdict::admit;
    now += is_granted ? grant_duration * (is_resume ? 1 : password_work) : refusal_duration;
    ++(is_granted ? grant_count : refusal_count);
    if (is_granted || is_open_loop) {
      set_timer(index, no_deadline);
    } else if (decision.verdict == AdmissionDecision::Verdict::refuse &&
               clients[index].next_time != no_deadline) {
      clients[index].token = decision.token;
      clients[index].unanswered_count = 0;
      start_attempt(index, now + decision.retry_after);
    }
  }

  /// Clients make one attempt each, as those of `cedarline load` do.
  bool is_open_loop = false;
  bool is_resume = true;
  double buffer_size = 6500;
  int grant_count = 0;
  int refusal_count = 0;
  int unanswered_attempt_count = 0;
  TimePoint now{1h};
  SeededRandom random{1};
  std::vector<Client> clients;
  std::set<std::pair<TimePoint, std::size_t>> timers;
  std::array<Queue, 2> queues;
  Policy policy;
  test::MemoryKeyValueStore store;
  const crypto::Suite& suite = harness::get_model_suite();
  DirectoryCore core{
      now, {.policy = policy, .keys = derive_directory_keys(suite, {})}, suite, 1, *this, store};

 private:
  void append_entry(Bytes /*entry*/) override {}
};

// Clients that back off for up to 30 s from their first attempt on give 70%.
TEST_F(OverloadTest, TenfoldFloodKeepsMostOfTheCapacityUntilTheLastGrant) {
  EXPECT_GT(measure_goodput(10, 5s), 0.9);
}

TEST_F(OverloadTest, SmallExcessKeepsMostOfTheCapacityUntilTheLastGrant) {
  EXPECT_GT(measure_goodput(1.5, 20s), 0.9);
}

TEST_F(OverloadTest, FloodThatCannotBeRefusedLeavesTheCapacityToGrants) {
  is_open_loop = true;
  measure_goodput(10, 10s);
  EXPECT_GT(grant_count, 10 * capacity);
}

TEST_F(OverloadTest, ExpectedFailureFloodDelaysNoTcpConnection) {
  is_open_loop = true;
  measure_goodput(10, 10s);
  EXPECT_EQ(core.admission.get_receive_limits(now).accept_interval, 0s);
}

TEST_F(OverloadTest, ExcessOfPasswordSignInsIsAnsweredWhateverTheBufferSize) {
  is_open_loop = true;
  is_resume = false;
  for (const double size : {6500, 10}) {
    buffer_size = size;
    now += 1min;
    measure_goodput(1.4 / password_work, 8s);
  }
  EXPECT_EQ(unanswered_attempt_count, 0);
  EXPECT_GT(refusal_count, 0);
}

TEST_F(OverloadTest, ExcessLoadCostsNoGrants) {
  is_open_loop = true;
  measure_goodput(1.5, 10s);
  EXPECT_GT(grant_count, 9 * capacity);
}

TEST_F(OverloadTest, LoadBelowTheCapacityIsNotRefusedAfterAFlood) {
  measure_goodput(10, 1s);
  refusal_count = 0;
  measure_goodput(0.9, 5s);
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(OverloadTest, DropsDuringAPauseDoNotPostponeSlots) {
  now += 1900ms;
  clients.resize(2000);
  const TimePoint arrival_time = now - 1900ms;
  for (std::size_t index = 0; index < clients.size(); ++index) {
    serve_datagram({index, arrival_time, {}, index == 0 ? 1000U : 0U});
  }
  EXPECT_LT(core.get_status(now).backlog_ms, 8000);
}

TEST_F(OverloadTest, ListsYieldToSignInsAndAFirstPageToALaterOne) {
  clients.resize(300);
  for (std::size_t index = 0; index < clients.size(); ++index) {
    serve_datagram({index, now - 80ms});
  }
  EXPECT_EQ(refusal_count, 0);
  EXPECT_FALSE(core.admission.try_admit_list_read(now, 0ms, false));
  EXPECT_TRUE(core.admission.try_admit_list_read(now, 80ms, true));
  EXPECT_TRUE(core.admission.try_admit_list_read(now + 1s, 0ms, false));
}

}  // namespace
}  // namespace cedarline::directory
