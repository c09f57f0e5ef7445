#include <iostream>

#include "cli/harness/commands.hpp"
#include "cli/harness/scenario_arguments.hpp"
#include "harness/report/evaluation.hpp"
#include "runtime/process.hpp"

namespace cedarline::cli {
namespace {

struct CheckArguments {
  std::vector<std::filesystem::path> inputs;
  harness::EvaluationOptions options;
};

/// One run's own directory, else a new one: a merged history must not replace one host's.
std::filesystem::path get_default_output_directory(
    const std::vector<std::filesystem::path>& inputs) {
  const bool is_directory = std::filesystem::is_directory(inputs[0]);
  const auto directory =
      is_directory ? inputs[0] : std::filesystem::absolute(inputs[0]).parent_path();
  return inputs.size() == 1 && is_directory ? directory : directory / "merged";
}

void run_check(const CheckArguments& arguments) {
  harness::EvaluationOptions options = arguments.options;
  if (options.output_directory.empty()) {
    options.output_directory = get_default_output_directory(arguments.inputs);
  }
  runtime::raise_open_file_limit();
  exit_on_failure(harness::evaluate_histories(arguments.inputs, options, std::cout));
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto arguments = std::make_shared<CheckArguments>();
  CLI::App* command = &add_command(app, "check");
  command
      ->add_option("histories", arguments->inputs,
                   "The output directories or history files of one run")
      ->required();
  command->add_option("--out", arguments->options.output_directory,
                      "The output directory (default: the only input directory, or else `merged` "
                      "in the first input's directory)");
  add_compare_option(*command, arguments->options.comparison);
  command->add_option("--faults", arguments->options.fault_file,
                      "A TOML file of the faults that were applied to the run from outside");
  add_duration_option(
      *command, "--clock-error", clock_error_range,
      [arguments](Duration bound) { arguments->options.clock_error_bound_min = bound; },
      "Raise the bound on the error of each host's clock to this value");
  command->callback([arguments] { run_check(*arguments); });
}

}  // namespace cedarline::cli
