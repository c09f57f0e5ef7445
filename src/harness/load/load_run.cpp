#include "harness/load/load_run.hpp"

#include <future>
#include <iostream>
#include <mutex>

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
  if (std::max({options.sign_ins_per_second, options.writes_per_second, options.permits_per_second,
                options.list_reads_per_second}) <= 0) {
    throw InputError("one of --sign-ins, --writes, --permits and --list-reads must be above 0");
  }
}

class LoadRun {
 public:
  LoadRun(const LoadOptions& options, std::ostream& output) : options_(options), output_(output) {
    while (workers_.size() < options.thread_count) {
      workers_.emplace_back(options, workers_.size());
    }
  }

  bool run_phases() {
    run_phase("enrolled", &LoadWorker::enrol_users);
    if (std::string line; options_.waits_for_start) {
      std::getline(std::cin, line);
    }
    print_event("started",
                {{"unix_time_s", to_seconds(std::chrono::system_clock::now().time_since_epoch())}});
    run_phase("measured", [this, start_time = runtime::read_boot_clock()](LoadWorker& worker) {
      LoadStatistics total;
      worker.offer_load(start_time, [&](std::int64_t index, const LoadStatistics& statistics) {
        total.merge_from(statistics);
        add_interval(index, statistics);
      });
      return total;
    });
    run_phase("read_back", &LoadWorker::read_back_writes);
    return wrong_answer_count_ == 0;
  }

 private:
  struct Interval {
    LoadStatistics statistics;
    std::uint32_t worker_count = 0;
  };

  void run_phase(const char* event, const std::function<LoadStatistics(LoadWorker&)>& phase) {
    const TimePoint start_time = runtime::read_boot_clock();
    const std::clock_t start_cpu_time = std::clock();
    std::vector<std::future<LoadStatistics>> results;
    results.reserve(workers_.size());
    for (LoadWorker& worker : workers_) {
      results.push_back(std::async(std::launch::async, phase, std::ref(worker)));
    }
    LoadStatistics total;
    for (auto& result : results) {
      total.merge_from(result.get());
    }
    wrong_answer_count_ += total.count_operations(OperationOutcome::wrong);
    nlohmann::json json = total.to_json();
    json["elapsed_s"] = to_seconds(runtime::read_boot_clock() - start_time);
    json["generator_cpu_s"] = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    print_event(event, std::move(json));
  }

  void add_interval(std::int64_t index, const LoadStatistics& statistics) {
    const std::scoped_lock lock(interval_mutex_);
    Interval& interval = intervals_[index];
    interval.statistics.merge_from(statistics);
    if (++interval.worker_count == options_.thread_count) {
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
  std::mutex interval_mutex_;
  std::map<std::int64_t, Interval> intervals_;
  std::uint64_t wrong_answer_count_ = 0;
};

}  // namespace

bool run_directory_load(const LoadOptions& options, std::ostream& output) {
  check_options(options);
  runtime::raise_open_file_limit();
  return LoadRun(options, output).run_phases();
}

}  // namespace cedarline::harness
