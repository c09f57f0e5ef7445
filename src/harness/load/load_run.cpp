#include "harness/load/load_run.hpp"

#include <future>
#include <iostream>
#include <mutex>
#include <thread>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/result.hpp"
#include "harness/load/load_worker.hpp"
#include "runtime/process.hpp"

namespace cedarline::harness {
namespace {

void check_options(const LoadOptions& options) {
  if (options.instance_index >= options.instance_count) {
    throw InputError(fmt::format("--instance is {}; it must be below --instances, {}",
                                 options.instance_index, options.instance_count));
  }
  const std::uint32_t user_count_max = options.account_count / options.instance_count;
  if (options.user_count < options.thread_count || options.user_count > user_count_max) {
    throw InputError(
        fmt::format("--users is {}; it must be from --threads, {}, to --accounts / --instances, {}",
                    options.user_count, options.thread_count, user_count_max));
  }
  const std::uint64_t reporter_count =
      std::uint64_t{options.supernode_count} + options.candidate_count;
  if (reporter_count > 0 && (options.supernode_count < options.thread_count ||
                             reporter_count > options.user_count - options.thread_count)) {
    throw InputError(
        fmt::format("--supernodes is {} and --candidates is {}; the first must be at least "
                    "--threads, {}, and their sum at most --users less --threads, {}",
                    options.supernode_count, options.candidate_count, options.thread_count,
                    options.user_count - options.thread_count));
  }
  if (std::max({options.sign_ins_per_second, options.writes_per_second, options.permits_per_second,
                options.list_reads_per_second, options.session_reads_per_second}) <= 0) {
    throw InputError(
        "one of --sign-ins, --writes, --permits, --list-reads and --session-reads must be above 0");
  }
}

class LoadRun {
 public:
  LoadRun(const LoadOptions& options, std::ostream& output) : options_(options), output_(output) {
    const std::uint32_t reporter_count = options.supernode_count + options.candidate_count;
    for (std::uint32_t index = 0; index < options.thread_count; ++index) {
      workers_.emplace_back(options, index, reporter_count, options.user_count);
      if (reporter_count > 0) {
        pool_workers_.emplace_back(options, index, 0, reporter_count);
      }
    }
  }

  bool run_phases() {
    if (!pool_workers_.empty()) {
      start_pool();
    }
    run_phase("enrolled", workers_, &LoadWorker::enrol_users);
    // The rosters are then created for the final number of users, and need no splits.
    offers_witnesses_ = true;
    if (std::string line; options_.waits_for_start) {
      std::getline(std::cin, line);
    }
    take_pool_statistics();
    print_event("started",
                {{"unix_time_s", to_seconds(std::chrono::system_clock::now().time_since_epoch())}});
    run_phase(
        "measured", workers_, [this, start_time = runtime::read_boot_clock()](LoadWorker& worker) {
          LoadStatistics total;
          worker.offer_load(start_time, [&](std::int64_t index, const LoadStatistics& statistics) {
            total.merge_from(statistics);
            add_interval(index, statistics);
          });
          return total;
        });
    run_phase("read_back", workers_, &LoadWorker::read_back_writes);
    return wrong_answer_count_ == 0;
  }

 private:
  struct Interval {
    LoadStatistics statistics;
    std::uint32_t worker_count = 0;
  };

  void start_pool() {
    run_phase("pool_enrolled", pool_workers_, [](LoadWorker& worker) {
      LoadStatistics statistics = worker.enrol_users();
      worker.create_pool();
      return statistics;
    });
    for (LoadWorker& worker : pool_workers_) {
      pool_threads_.emplace_back([this, &worker](const std::stop_token& stop_token) {
        worker.run_pool([&](TimePoint now, EmulatedPool& pool) {
          pool.send_due_reports(now, offers_witnesses_);
          add_pool_statistics(pool.take_statistics());
          return !stop_token.stop_requested();
        });
      });
    }
  }

  void add_pool_statistics(const LoadStatistics& statistics) {
    const std::scoped_lock lock(mutex_);
    phase_pool_statistics_.merge_from(statistics);
    interval_pool_statistics_.merge_from(statistics);
  }

  /// Ends a phase.
  LoadStatistics take_pool_statistics() {
    const std::scoped_lock lock(mutex_);
    interval_pool_statistics_ = {};
    wrong_answer_count_ += phase_pool_statistics_.count_operations(OperationOutcome::wrong);
    return std::exchange(phase_pool_statistics_, {});
  }

  void run_phase(const char* event, std::deque<LoadWorker>& workers,
                 const std::function<LoadStatistics(LoadWorker&)>& phase) {
    const TimePoint start_time = runtime::read_boot_clock();
    const std::clock_t start_cpu_time = std::clock();
    std::vector<std::future<LoadStatistics>> results;
    results.reserve(workers.size());
    for (LoadWorker& worker : workers) {
      results.push_back(std::async(std::launch::async, phase, std::ref(worker)));
    }
    LoadStatistics total;
    for (auto& result : results) {
      total.merge_from(result.get());
    }
    wrong_answer_count_ += total.count_operations(OperationOutcome::wrong);
    total.merge_from(take_pool_statistics());
    nlohmann::json json = total.to_json();
    json["elapsed_s"] = to_seconds(runtime::read_boot_clock() - start_time);
    json["generator_cpu_s"] = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    print_event(event, std::move(json));
  }

  void add_interval(std::int64_t index, const LoadStatistics& statistics) {
    const std::scoped_lock lock(mutex_);
    Interval& interval = intervals_[index];
    interval.statistics.merge_from(statistics);
    if (++interval.worker_count == options_.thread_count) {
      interval.statistics.merge_from(std::exchange(interval_pool_statistics_, {}));
      nlohmann::json json = interval.statistics.to_json();
      json["start_s"] = to_seconds(index * options_.interval);
      print_event("interval", std::move(json));
      intervals_.erase(index);
    }
  }

  void print_event(const char* event, nlohmann::json json) {
    json["event"] = event;
    output_ << json << '\n' << std::flush;
  }

  const LoadOptions& options_;
  std::ostream& output_;
  std::deque<LoadWorker> workers_;
  std::deque<LoadWorker> pool_workers_;
  std::atomic<bool> offers_witnesses_ = false;
  std::uint64_t wrong_answer_count_ = 0;
  /// For the next three members.
  std::mutex mutex_;
  std::map<std::int64_t, Interval> intervals_;
  LoadStatistics phase_pool_statistics_;
  LoadStatistics interval_pool_statistics_;
  /// Last, so that they stop first.
  std::vector<std::jthread> pool_threads_;
};

}  // namespace

bool run_directory_load(const LoadOptions& options, std::ostream& output) {
  check_options(options);
  runtime::raise_open_file_limit();
  return LoadRun(options, output).run_phases();
}

}  // namespace cedarline::harness
