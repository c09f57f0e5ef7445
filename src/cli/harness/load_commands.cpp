// The commands that put a directory under synthetic load.
#include <atomic>
#include <iostream>
#include <memory>

#include <fmt/core.h>

#include "cli/harness/commands.hpp"
#include "config/network_file.hpp"
#include "directory/replica/bulk_import.hpp"
#include "harness/load/load_run.hpp"
#include "harness/scenario/parser.hpp"
#include "harness/workload/imported_account.hpp"

namespace cedarline::cli {
namespace {

constexpr double rate_max = 1e7;

CLI::Option* add_account_count_option(CLI::App& command, std::uint32_t& account_count) {
  return command.add_option("--accounts", account_count, "The number of synthetic accounts")
      ->check(CLI::Range(std::uint64_t{100}, directory::imported_accounts_max));
}

void add_seconds_option(CLI::App& command, const char* name, Duration& duration,
                        const char* description) {
  command
      .add_option_function<double>(
          name, [&duration](double seconds) { duration = from_seconds(seconds); }, description)
      ->check(CLI::Range(0.1, 86'400.0))
      ->default_str(fmt::format("{}", to_seconds(duration)));
}

void add_load_import_command(CLI::App& app) {
  CLI::App& command = add_command(app, "load-import");
  const auto scenario = std::make_shared<harness::Scenario>();
  harness::PopulationSettings& settings = scenario->population;
  settings = {.online = 1, .contacts_mean = 50, .contacts_max = 2000, .popularity_zipf = 0.7};
  const auto configs = std::make_shared<std::vector<std::string>>();
  command.add_option("--config", *configs, "The replica.toml of a replica to load; repeatable")
      ->type_name("PATH")
      ->required();
  const auto scenario_file = std::make_shared<std::string>();
  CLI::Option* const scenario_option = command.add_option(
      "--scenario", *scenario_file, "A scenario whose accounts `swarm` will use");
  CLI::Option* const accounts_option =
      add_account_count_option(command, settings.accounts)->excludes(scenario_option);
  command.add_option("--contacts-mean", settings.contacts_mean, "The mean size of a contact list")
      ->check(CLI::Range(1.0, 500.0))
      ->excludes(scenario_option)
      ->capture_default_str();
  const auto user_count = std::make_shared<std::uint32_t>(UINT32_MAX);
  command
      .add_option("--users", *user_count,
                  "Hash only the passwords that this many users of `load` need, on all instances")
      ->excludes(scenario_option);
  command.callback([=] {
    if (!scenario_option->empty()) {
      *scenario = harness::load_scenario(*scenario_file, {});
    } else if (accounts_option->empty()) {
      throw CLI::RequiredError("--accounts or --scenario");
    }
    const harness::Population population(*scenario);
    const harness::Permutation order = harness::get_account_order(scenario->population.accounts);
    std::atomic<std::uint64_t> contact_count = 0;
    directory::import_accounts(std::vector<std::filesystem::path>(configs->begin(), configs->end()),
                               scenario->population.accounts, [&](std::uint64_t index) {
                                 auto account = harness::make_imported_account(
                                     population, crypto::get_sodium_suite(), index,
                                     order.map_backward(index) < *user_count);
                                 contact_count += account.contacts.size();
                                 return account;
                               });
    fmt::print("Imported {} accounts with {} contacts.\n", scenario->population.accounts,
               contact_count.load());
  });
}

void add_pool_options(CLI::App& command, harness::LoadOptions& options) {
  command.add_option("--supernodes", options.supernode_count,
                     "How many of the users act as supernodes and witnesses, each with a socket");
  command.add_option("--candidates", options.candidate_count,
                     "How many of the users report as candidates");
  command
      .add_option_function<std::string>(
          "--supernode-ip",
          [&options](const std::string& ip) {
            options.source_ip = parse_address(ip + ":1").value_or(Address{}).ip;
          },
          "The supernodes' local IP")
      ->check(CLI::ValidIPV4);
  command.add_option("--supernode-ports", options.supernode_ports,
                     "The first and last port that supernodes take before ephemeral ones");
}

void add_load_command(CLI::App& app) {
  CLI::App& command = add_command(app, "load");
  command.option_defaults()->always_capture_default();
  const auto options = std::make_shared<harness::LoadOptions>();
  const auto network_file = std::make_shared<std::string>();
  command.add_option("--network", *network_file, "The directory's network.toml")
      ->type_name("PATH")
      ->required();
  add_account_count_option(command, options->account_count)->required();
  const auto scenario_file = std::make_shared<std::string>();
  command.add_option("--concurrent-scenario", *scenario_file,
                     "Leave out the users of this scenario, which `swarm` runs at the same time");
  command.add_option("--users", options->user_count, "How many accounts sign in")->required();
  const auto add_rate_option = [&](const char* name, double& rate, const char* description) {
    command.add_option(name, rate, description)->check(CLI::Range(0.0, rate_max));
  };
  add_rate_option("--sign-ins", options->sign_ins_per_second, "Sign-ins per second");
  add_rate_option("--writes", options->writes_per_second, "Contact changes per second");
  add_rate_option("--permits", options->permits_per_second, "Ring permits per second");
  add_rate_option("--list-reads", options->list_reads_per_second, "Whole lists read per second");
  add_rate_option("--session-reads", options->session_reads_per_second,
                  "Location queries per second");
  add_pool_options(command, *options);
  command.add_option("--password-share", options->password_share, "The other sign-ins are resumes")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--zipf", options->zipf_exponent, "The skew of writes and permits")
      ->check(CLI::Range(0.0, 2.0));
  add_seconds_option(command, "--seconds", options->duration, "The duration of the measurement");
  add_seconds_option(command, "--interval-seconds", options->interval, "The reporting interval");
  add_seconds_option(command, "--enrolment-seconds", options->enrolment_duration_max,
                     "Users that have not signed in by then take no part");
  command.add_option("--read-back-share", options->read_back_share, "Of the sessions")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--threads", options->thread_count, "Threads that generate the load")
      ->check(CLI::Range(1, 64));
  command.add_option("--instances", options->instance_count, "Generators that share the directory")
      ->check(CLI::Range(1, 10'000));
  command.add_option("--instance", options->instance_index, "This generator's index among them");
  command.add_flag("--real-clients", options->uses_real_clients,
                   "Run each resume in the production client, which retries until it is granted");
  command.add_flag("--wait-for-start", options->waits_for_start,
                   "After the enrolment, wait for a line on standard input");
  command.callback([=] {
    options->network = config::load_network_file(*network_file);
    if (!scenario_file->empty()) {
      options->concurrent_population =
          std::make_shared<harness::Population>(harness::load_scenario(*scenario_file, {}));
    }
    exit_on_failure(harness::run_directory_load(*options, std::cout) ? 0 : 1);
  });
}

}  // namespace

void add_load_commands(CLI::App& app) {
  add_load_import_command(app);
  add_load_command(app);
}

}  // namespace cedarline::cli
