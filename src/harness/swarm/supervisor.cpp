#include "harness/swarm/supervisor.hpp"

#include <csignal>
#include <thread>

#include <fmt/format.h>

#include "base/ids.hpp"
#include "harness/history/writer.hpp"
#include "harness/swarm/core_partition.hpp"
#include "harness/swarm/directory_controller.hpp"
#include "harness/swarm/worker_pool.hpp"

namespace cedarline::harness {
namespace {

using runtime::read_boot_clock;

constexpr Duration poll_interval = 100ms;
constexpr Duration progress_interval = 5s;
/// Covers a replica that loads 40 million accounts.
constexpr Duration start_timeout = 10min;
/// From the announcement of the start time until the workers have constructed their hosts.
constexpr Duration start_delay = 300ms;
constexpr Duration start_delay_per_worker = 3ms;
constexpr Duration exit_timeout = 60s;

constexpr auto phase_labels =
    std::to_array<std::string_view>({"warm-up", "measurement", "drain", "read-back", "finished"});

class Supervisor {
 public:
  Supervisor(const RunPlan& plan, const Scenario& scenario, const Layout& layout)
      : plan_(plan),
        scenario_(scenario),
        writer_(plan.get_part_path("supervisor"), make_header(plan)),
        workers_(loop_, plan, layout) {
    // The launcher has inherited all cores, and takes the other part of them.
    restrict_thread(plan.processes.directory_core_count, &CorePartition::directory_cores);
    directory_ = std::make_unique<DirectoryController>(plan, scenario);
    loop_.watch_signals({SIGINT, SIGTERM}, [](int signal_number) {
      throw std::runtime_error(fmt::format("interrupted by signal {}", signal_number));
    });
  }

  /// Returns when the warm-up can begin.
  TimePoint wait_until_ready() {
    if (!wait_until(read_boot_clock() + start_timeout,
                    [this] { return workers_.is_ready() && directory_->is_serving(); })) {
      throw std::runtime_error(fmt::format("the processes were not ready within {} s; see {}",
                                           start_timeout / 1s, plan_.get_log_directory().string()));
    }
    return read_boot_clock() + start_delay +
           start_delay_per_worker * static_cast<int>(workers_.get_worker_count());
  }

  void run_phases(TimePoint warm_up_start) {
    measurement_start_ = warm_up_start + plan_.options.warm_up;
    next_progress_time_ = warm_up_start;
    workers_.get_control().warm_up_start = warm_up_start;
    // Directory faults block on disks and health queries, which must not delay a peer's restart.
    const std::jthread directory_thread([this](const std::stop_token& stop_token) {
      try {
        directory_->run_schedule(measurement_start_, stop_token);
      } catch (...) {
        loop_.post([error = std::current_exception()] { std::rethrow_exception(error); });
      }
    });
    wait_until(measurement_start_);
    begin_phase(Phase::measurement, measurement_start_);
    const TimePoint measurement_end = measurement_start_ + scenario_.duration;
    wait_until(measurement_end);
    run_final_phase(Phase::drain, measurement_end, drain_duration_max);
    run_final_phase(Phase::read_back, read_boot_clock(), read_back_duration_max);
    begin_phase(Phase::finished, read_boot_clock());
    if (!wait_until(read_boot_clock() + exit_timeout, [this] { return workers_.has_exited(); })) {
      throw std::runtime_error(
          fmt::format("a worker did not exit within {} s of the run's end", exit_timeout / 1s));
    }
    writer_.close_file();
  }

 private:
  static HistoryHeader make_header(const RunPlan& plan) {
    HistoryHeader header = plan.make_header();
    header.scenario = plan.scenario_toml;
    return header;
  }

  void begin_phase(Phase phase, TimePoint time) {
    workers_.get_control().phase = phase;
    writer_.add_record({.time = time - measurement_start_, .body = record::PhaseStarted{phase}});
    writer_.flush_records();
  }

  // One of several machines cannot know that the others have finished, so it waits the full time.
  void run_final_phase(Phase phase, TimePoint start, Duration duration_max) {
    begin_phase(phase, start);
    wait_until(start + duration_max, [&] {
      workers_.continue_workers(phase);
      return plan_.deployment.get_machine_count() == 1 && workers_.has_completed(phase);
    });
  }

  /// Runs the loop until `deadline`. Returns true earlier if `is_done` is given and holds.
  bool wait_until(TimePoint deadline, const std::function<bool()>& is_done = {}) {
    for (TimePoint now = read_boot_clock(); now < deadline; now = read_boot_clock()) {
      if (is_done && is_done()) {
        return true;
      }
      if (now >= next_progress_time_) {
        print_progress(now);
      }
      loop_.run_for(std::min(poll_interval, deadline - now));
    }
    return false;
  }

  void print_progress(TimePoint now) {
    next_progress_time_ = std::max(next_progress_time_ + progress_interval, now);
    const HostCounts counts = workers_.count_hosts();
    fmt::print(stderr, "{:6.0f} s of {:.0f} s  {:<11}  {} running, {} attached, {} supernodes\n",
               to_seconds(now - measurement_start_), to_seconds(scenario_.duration),
               phase_labels[to_underlying(workers_.get_control().phase.load())],
               counts.running_count, counts.attached_count, counts.supernode_count);
  }

  const RunPlan& plan_;
  const Scenario& scenario_;
  runtime::EventLoop loop_;
  HistoryWriter writer_;
  std::unique_ptr<DirectoryController> directory_;
  WorkerPool workers_;
  TimePoint measurement_start_;
  TimePoint next_progress_time_ = no_deadline;
};

}  // namespace

void supervise_run(const RunPlan& plan, const Scenario& scenario, const Layout& layout,
                   std::optional<TimePoint> warm_up_start) {
  Supervisor supervisor(plan, scenario, layout);
  supervisor.run_phases(warm_up_start ? *warm_up_start : supervisor.wait_until_ready());
}

}  // namespace cedarline::harness
