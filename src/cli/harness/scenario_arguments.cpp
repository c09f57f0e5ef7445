#include "cli/harness/scenario_arguments.hpp"

#include <fmt/format.h>

#include "config/values.hpp"
#include "harness/scenario/parser.hpp"

namespace cedarline::cli {

void ScenarioArguments::add_options(CLI::App& command) {
  command.add_option("scenario", scenario_file_, "The scenario file")->required();
  command.add_option("--out", output_directory_, "The output directory")->required();
  command.add_option("--seed", seed_, "Replaces the scenario's seed")->type_name("N");
  command.add_option("--set", overrides_, "Replaces one key, such as population.online=20000")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  add_duration_option(
      command, "--warm-up", {5s, 24h}, [this](Duration value) { warm_up_ = value; },
      "The length of the warm-up; by default 25s to 250s, by population");
  const CLI::Range fraction(0.0, 1.0);
  command
      .add_option("--media-sample", media_sample_fraction_,
                  "The share of calls that carry audio throughout")
      ->check(fraction);
  command
      .add_option("--probe-sample", probe_sample_fraction_,
                  "The share of clients whose starts and lost supernodes are probed")
      ->check(fraction);
  command
      .add_option("--presence-sample", presence_sample_fraction_,
                  "The share of clients that record their contacts' presence")
      ->check(fraction);
}

harness::Scenario ScenarioArguments::load_scenario() const {
  std::vector<std::string> overrides = overrides_;
  if (seed_) {
    overrides.push_back("seed=" + *seed_);
  }
  return harness::load_scenario(scenario_file_, overrides);
}

harness::WorkloadOptions ScenarioArguments::get_workload_options(
    const harness::Scenario& scenario) const {
  const harness::WorkloadOptions defaults = harness::get_default_options(scenario);
  return {.warm_up = warm_up_.value_or(defaults.warm_up),
          .media_sample_fraction = media_sample_fraction_.value_or(defaults.media_sample_fraction),
          .probe_sample_fraction = probe_sample_fraction_.value_or(defaults.probe_sample_fraction),
          .presence_sample_fraction =
              presence_sample_fraction_.value_or(defaults.presence_sample_fraction)};
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 const harness::DurationRange& range,
                                 std::function<void(Duration)> consumer,
                                 const std::string& description) {
  auto parse_value = [name, range, consumer = std::move(consumer)](const std::string& text) {
    const std::optional<Duration> value = config::parse_duration(text);
    if (!value || *value < range.min || *value > range.max) {
      throw CLI::ValidationError(name, fmt::format("\"{}\" is not a duration from {} to {}", text,
                                                   config::format_duration(range.min),
                                                   config::format_duration(range.max)));
    }
    consumer(*value);
  };
  return command.add_option_function<std::string>(name, std::move(parse_value), description)
      ->type_name("DURATION");
}

}  // namespace cedarline::cli
