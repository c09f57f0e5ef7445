#include "harness/simulator/fault_search.hpp"

#include <atomic>
#include <fstream>
#include <map>
#include <mutex>
#include <ranges>
#include <sstream>
#include <thread>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "harness/report/evaluation.hpp"
#include "harness/simulator/random_faults.hpp"
#include "harness/simulator/simulation.hpp"

namespace cedarline::harness {
namespace {

constexpr std::array<std::string_view, 4> safety_promises{"durability", "sign_in_deadline",
                                                          "single_session", "no_stale_ring"};
/// The counters that show whether a schedule has exercised the witnesses.
constexpr auto coverage_counters =
    std::to_array({"rings_without_directory", "witness_floor_acknowledgements", "witness_rollbacks",
                   "sessions_replaced_across_split", "stale_dials_without_directory"});
constexpr double log_fault_probability = 0.002;
constexpr std::uint64_t progress_line_count = 20;
constexpr std::size_t worst_storm_count = 5;

struct Coverage {
  std::uint64_t total = 0;
  /// The schedules in which the counter is not 0.
  std::uint64_t schedule_count = 0;
};

/// Returns the schedule's line of schedules.jsonl. It has the key `failure` if the schedule failed.
nlohmann::json simulate_schedule(const Scenario& base, std::uint64_t seed,
                                 const FaultSearchOptions& search,
                                 const std::filesystem::path& output_directory) {
  const DrawOptions& draw = search.draw;
  nlohmann::json result{{"seed", seed}};
  try {
    const Scenario scenario = draw_fault_scenario(base, seed, draw);
    std::filesystem::create_directories(output_directory);
    std::ofstream(output_directory / "scenario.toml") << scenario.resolved_toml;
    Evaluation evaluation({.runner = "simulate", .scenario = scenario.resolved_toml},
                          {output_directory});
    SimulationOptions options =
        get_default_simulation_options(scenario, search.get_workload_options(scenario));
    options.thread_count = 1;
    // Storms and even seeds have a well-behaved log, so their scenario.toml alone reproduces them.
    options.log_fault_probability = draw.is_storm_only || seed % 2 == 0 ? 0 : log_fault_probability;
    run_simulation(scenario, options, evaluation);
    std::ostringstream summary;
    result["exit_status"] = evaluation.write_reports(summary);
    const auto report = nlohmann::json::parse(std::ifstream(output_directory / "report.json"));
    result["metrics"] = report.at("metrics");
    result["calls"] = report.at("samples").at("call_failure_rate");
    for (const char* counter : {"calls_failed", "calls_failed_forced"}) {
      result[counter] = report.at("counters").at(counter);
    }
    for (const char* counter : coverage_counters) {
      result["coverage"][counter] = report.at("counters").at(counter);
    }
    if (draw.is_storm_only && !report.at("invalid_reasons").empty()) {
      result["failure"] = report.at("invalid_reasons").front();
    }
    for (const auto& [promise, verdict] : report.at("promises").items()) {
      if (!draw.is_storm_only && std::ranges::count(safety_promises, promise) == 0) {
        continue;
      }
      result["checked"][promise] = verdict.at("checked");
      if (verdict.at("violations") != 0) {
        result["failure"] = fmt::format("{} is violated", promise);
      }
    }
  } catch (const std::exception& error) {
    result["failure"] = error.what();
  }
  return result;
}

std::string format_storm(const nlohmann::json& result) {
  std::string text = fmt::format("seed {}:", result.at("seed").dump());
  if (result.contains("metrics")) {
    text += fmt::format(" {} of {} calls failed ({} forced)", result.at("calls_failed").dump(),
                        result.at("calls").dump(), result.at("calls_failed_forced").dump());
    for (const char* name : {"dropped_calls", "audio_impaired_rate", "time_to_callable_p99",
                             "presence_lag_max", "overload_exits"}) {
      const nlohmann::json& value = result.at("metrics").at(name);
      text += value.is_null() ? fmt::format(", {} null", name)
                              : fmt::format(", {} {:.3g}", name, value.get<double>());
    }
  }
  return result.contains("failure") ? text + "; " + result.value("failure", "") : text;
}

/// A broken promise ranks first, then the share of calls that failed without being forced to.
void print_worst_storms(std::vector<nlohmann::json> results,
                        const std::filesystem::path& output_directory, std::ostream& output) {
  std::ranges::sort(results, std::greater(), [](const nlohmann::json& result) {
    const double failure_count =
        result.value("calls_failed", 0.0) - result.value("calls_failed_forced", 0.0);
    return std::tuple(result.contains("failure"),
                      failure_count / std::max(result.value("calls", 0.0), 1.0),
                      result.at("seed").get<std::uint64_t>());
  });
  output << "Worst storms\n";
  for (const nlohmann::json& result : results | std::views::take(worst_storm_count)) {
    output << fmt::format("  {}\n    {}/seed-{}/scenario.toml\n", format_storm(result),
                          output_directory.string(), result.at("seed").dump());
  }
}

void remove_outputs(const FaultSearchOptions& options, const std::filesystem::path& run_directory) {
  std::filesystem::remove(run_directory / "history.jsonl.zst");
  if (options.keeps_reports) {
    return;
  }
  std::filesystem::remove(run_directory / "report.json");
  std::filesystem::remove(run_directory / "report.html");
  if (!options.draw.is_storm_only) {
    std::filesystem::remove_all(run_directory);
  }
}

}  // namespace

std::uint64_t search_fault_schedules(const Scenario& base, const FaultSearchOptions& options,
                                     std::ostream& output) {
  std::filesystem::create_directories(options.output_directory);
  std::ofstream results(options.output_directory / "schedules.jsonl");
  std::atomic<std::uint64_t> next_index = 0;
  std::mutex result_mutex;
  std::uint64_t finished_count = 0;
  std::uint64_t failed_count = 0;
  std::map<std::string, std::uint64_t> checked_counts;
  std::map<std::string, Coverage> coverages;
  std::vector<nlohmann::json> storms;
  const auto run_worker = [&] {
    for (std::uint64_t index = next_index++; index < options.schedule_count; index = next_index++) {
      const std::uint64_t seed = base.seed + index;
      const auto run_directory = options.output_directory / fmt::format("seed-{}", seed);
      nlohmann::json result = simulate_schedule(base, seed, options, run_directory);
      const std::scoped_lock lock(result_mutex);
      results << result << '\n';
      if (options.draw.is_storm_only) {
        output << format_storm(storms.emplace_back(result)) << '\n';
      }
      for (const auto& [promise, count] : result["checked"].items()) {
        checked_counts[promise] += count.get<std::uint64_t>();
      }
      for (const auto& [counter, count] : result["coverage"].items()) {
        coverages[counter].total += count.get<std::uint64_t>();
        coverages[counter].schedule_count += count != 0 ? 1 : 0;
      }
      if (result.contains("failure")) {
        ++failed_count;
        output << fmt::format(
            "FAILED seed {0}: {1}. See {2}; repeat with --seed {0} --random-faults 1\n", seed,
            result["failure"].get<std::string>(), run_directory.string());
      } else if (options.schedule_count > 1) {
        remove_outputs(options, run_directory);
      }
      if (++finished_count % (options.schedule_count / progress_line_count + 1) == 0 &&
          !options.draw.is_storm_only) {
        output << fmt::format("{} of {} schedules\n", finished_count, options.schedule_count);
      }
      output.flush();
    }
  };
  {
    std::vector<std::jthread> workers;
    while (workers.size() < options.thread_count) {
      workers.emplace_back(run_worker);
    }
  }
  if (options.draw.is_storm_only) {
    print_worst_storms(std::move(storms), options.output_directory, output);
  }
  for (const auto& [promise, count] : checked_counts) {
    output << fmt::format("{}: {} checks\n", promise, count);
  }
  for (const auto& [counter, coverage] : coverages) {
    if (options.draw.draws_outages) {
      output << fmt::format("{}: {} in {} schedules\n", counter, coverage.total,
                            coverage.schedule_count);
    }
  }
  output << fmt::format("schedules: {} passed, {} failed\n", finished_count - failed_count,
                        failed_count);
  return failed_count;
}

}  // namespace cedarline::harness
