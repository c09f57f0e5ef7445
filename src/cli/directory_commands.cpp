// The commands that create, run and repair directory replicas.
#include <iostream>
#include <memory>

#include <fmt/format.h>

#include "cli/commands.hpp"
#include "config/network_file.hpp"
#include "config/values.hpp"
#include "directory/replica/account_file.hpp"
#include "directory/replica/bulk_import.hpp"
#include "directory/replica/cluster_files.hpp"
#include "directory/replica/key_file.hpp"
#include "directory/replica/operator_tasks.hpp"
#include "directory/replica/replica.hpp"

namespace cedarline::cli {
namespace {

namespace fs = std::filesystem;

std::shared_ptr<std::string> add_path_option(CLI::App& command, const char* name,
                                             const char* description) {
  auto path = std::make_shared<std::string>();
  command.add_option(name, *path, description)->type_name("PATH")->required();
  return path;
}

std::shared_ptr<std::string> add_config_option(CLI::App& command) {
  return add_path_option(command, "--config", "A replica's replica.toml");
}

void add_directory_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("directory", "Run one directory replica");
  command.callback([config = add_config_option(command)] { directory::run_replica(*config); });
}

void add_init_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("init", "Create the keys and files of a new directory");
  const auto root = add_path_option(command, "--dir", "Where to create them");
  const auto addresses = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--replica", *addresses,
                  "The client address of each of 1, 3 or 5 replicas; it uses the next 4 ports too")
      ->type_name("HOST:PORT")
      ->required();
  const auto cost = std::make_shared<crypto::PasswordCost>();
  command.add_option("--password-passes", cost->pass_count, "Argon2id passes")
      ->check(
          CLI::Range(config::password_cost_min.pass_count, config::password_cost_max.pass_count))
      ->capture_default_str();
  command.add_option("--password-memory-kib", cost->memory_kib, "Argon2id memory")
      ->check(
          CLI::Range(config::password_cost_min.memory_kib, config::password_cost_max.memory_kib))
      ->capture_default_str();
  command.callback([=] {
    directory::ClusterOptions options{.password_cost = *cost};
    for (const std::string& text : *addresses) {
      const auto address = config::resolve_address(text);
      if (!address) {
        throw InputError("--replica: " + address.error().message);
      }
      options.replica_addresses.push_back(*address);
    }
    const directory::ClusterFiles files = directory::create_cluster_files(*root, options);
    fmt::print("Give {} to clients. Move each replica's directory to its host, and run:\n",
               files.network_file.string());
    for (const fs::path& config_file : files.config_files) {
      fmt::print("  cedarline directory --config {}\n", config_file.string());
    }
  });
}

void add_import_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("import", "Load accounts before the first start");
  const auto input = add_path_option(command, "accounts", "One JSON object per line");
  const auto configs = std::make_shared<std::vector<std::string>>();
  command.add_option("--config", *configs, "The replica.toml of a replica to load; repeatable")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->required();
  command.callback([=] {
    const std::vector<fs::path> config_files(configs->begin(), configs->end());
    const fs::path network_file = directory::load_replica_config(config_files[0]).network_file;
    const directory::AccountFile file(*input,
                                      config::load_network_file(network_file).password_cost);
    directory::import_accounts(config_files, file.get_account_count(),
                               [&](std::uint64_t index) { return file.read_account(index); });
    fmt::print("Imported {} accounts.\n", file.get_account_count());
  });
}

void add_backup_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("backup", "Save the data of a running directory");
  const auto config = add_config_option(command);
  const auto output = add_path_option(command, "--out", "A new directory for the backup");
  command.callback([=] {
    fmt::print("Saved revision {} in {}.\n", directory::create_backup(*config, *output), *output);
  });
}

void add_restore_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("restore", "Fill a replica's empty data_dir from a backup");
  const auto config = add_config_option(command);
  const auto input = add_path_option(command, "--from", "The backup's directory");
  command.callback(
      [=] { fmt::print("Restored revision {}.\n", directory::restore_backup(*config, *input)); });
}

void add_recover_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("recover", "Make a directory without a quorum proceed with what it has");
  const auto config = add_config_option(command);
  const auto excluded = std::make_shared<std::vector<std::uint32_t>>();
  command.add_option("--without", *excluded, "The index of each replica that will not return");
  const auto is_confirmed = std::make_shared<bool>();
  command.add_flag("--accept-data-loss", *is_confirmed, "Without it, only say what may be lost");
  command.callback(
      [=] { directory::force_recovery(*config, *excluded, *is_confirmed, std::cout); });
}

void add_rotate_keys_command(CLI::App& app) {
  using enum directory::RotationStep;
  const std::map<std::string, directory::RotationStep> steps{
      {"begin", begin}, {"activate", activate}, {"finish", finish}};
  CLI::App& command = *app.add_subcommand("rotate-keys", "Replace the keys that clients pin");
  const auto config = add_config_option(command);
  const auto step = std::make_shared<std::string>();
  command.add_option("step", *step, "begin, then activate, then finish")
      ->check(CLI::IsMember(steps))
      ->required();
  command.callback([=] { directory::rotate_keys(*config, steps.at(*step)); });
}

}  // namespace

void add_directory_commands(CLI::App& app) {
  add_init_command(app);
  add_import_command(app);
  add_directory_command(app);
  add_backup_command(app);
  add_restore_command(app);
  add_recover_command(app);
  add_rotate_keys_command(app);
}

}  // namespace cedarline::cli
