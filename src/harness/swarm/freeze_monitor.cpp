#include "harness/swarm/freeze_monitor.hpp"

#include <fcntl.h>
#include <pthread.h>

#include <thread>

#include <fmt/format.h>

#include "harness/history/writer.hpp"
#include "harness/swarm/core_partition.hpp"
#include "runtime/clock.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration record_interval = 100ms;

/// Writes each freeze to `pipe_descriptor`, so that it never waits for a disk.
void watch_core(const std::stop_token& stop_token, int core, FreezeDetector& detector,
                int pipe_descriptor) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  sched_setaffinity(0, sizeof(cores), &cores);
  while (!stop_token.stop_requested()) {
    if (const auto freeze = detector.add_wake_up(runtime::read_boot_clock())) {
      std::ignore = write(pipe_descriptor, &*freeze, sizeof(*freeze));
    }
    std::this_thread::sleep_for(freeze_poll_interval);
  }
}

}  // namespace

std::optional<FreezeInterval> FreezeDetector::add_wake_up(TimePoint now) {
  TimePoint previous = last_wake_time_;
  while (previous < now && !last_wake_time_.compare_exchange_weak(previous, now)) {
  }
  // Other processes may have run until the next wake-up was due.
  const TimePoint start = previous + freeze_poll_interval;
  if (now - start < late_action_threshold) {
    return std::nullopt;
  }
  return FreezeInterval{start, now};
}

void run_freeze_monitor(const RunPlan& plan, TimePoint measurement_start,
                        const RunControl& control) {
  // The threads inherit the policy.
  const sched_param priority{.sched_priority = 1};
  if (pthread_setschedparam(pthread_self(), SCHED_FIFO, &priority) != 0) {
    fmt::print(stderr, "Freezes of this machine are not recorded: SCHED_FIFO needs CAP_SYS_NICE\n");
    return;
  }
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) {
    runtime::throw_system_error("cannot create the freeze monitor's pipe");
  }
  const runtime::Descriptor read_end(pipe_ends[0]);
  const runtime::Descriptor write_end(pipe_ends[1]);
  HistoryWriter writer(plan.get_part_path("freezes"), plan.make_header());
  writer.flush_records();
  FreezeDetector detector(runtime::read_boot_clock());
  std::vector<std::jthread> threads;
  const cpu_set_t cores = get_thread_cores();
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) {
      threads.emplace_back(watch_core, core, std::ref(detector), write_end.get());
    }
  }
  while (control.phase != Phase::finished) {
    std::this_thread::sleep_for(record_interval);
    for (FreezeInterval freeze; read(read_end.get(), &freeze, sizeof(freeze)) > 0;) {
      const auto duration_ms = static_cast<std::uint32_t>((freeze.end - freeze.start) / 1ms);
      writer.add_record({.time = freeze.start - measurement_start,
                         .body = record::MachineFrozen{plan.machine_index, duration_ms}});
      writer.flush_records();
    }
  }
  writer.close_file();
}

}  // namespace cedarline::harness
