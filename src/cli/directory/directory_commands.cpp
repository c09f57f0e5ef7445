// The commands that create, run and repair directory replicas.
#include <iostream>
#include <memory>

#include <fmt/format.h>

#include "base/epoch.hpp"
#include "cli/directory/commands.hpp"
#include "config/network_file.hpp"
#include "directory/identity/identity_token.hpp"
#include "directory/replica/account_file.hpp"
#include "directory/replica/admin_key.hpp"
#include "directory/replica/backup.hpp"
#include "directory/replica/bulk_import.hpp"
#include "directory/replica/cluster_files.hpp"
#include "directory/replica/history_grant.hpp"
#include "directory/replica/network_signing.hpp"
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

void print_signing_key_notice(const fs::path& path) {
  fmt::print("Keep {} safe, and off the replicas' hosts.\n", path.string());
}

void add_directory_command(CLI::App& app) {
  CLI::App& command = add_command(app, "directory");
  command.callback([config = add_config_option(command)] {
    directory::run_replica(*config, directory::verify_identity_token);
  });
}

void add_init_command(CLI::App& app) {
  CLI::App& command = add_command(app, "init");
  const auto root = add_path_option(command, "--dir", "Where to create them");
  const auto addresses = std::make_shared<std::vector<std::string>>();
  command
      .add_option(
          "--replica", *addresses,
          "The client address of each of 1 or 3 to 6 replicas; it uses the next 4 ports too")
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
    const directory::ClusterOptions options{
        .replica_addresses = config::parse_named_addresses("--replica", *addresses),
        .password_cost = *cost};
    const directory::ClusterFiles files = directory::create_cluster_files(*root, options);
    fmt::print("Give {} to clients. Move each replica's directory to its host, and run:\n",
               files.network_file.string());
    for (const fs::path& config_file : files.config_files) {
      fmt::print("  cedarline directory --config {}\n", config_file.string());
    }
    print_signing_key_notice(fs::path(*root) / directory::signing_key_file_name);
    print_signing_key_notice(fs::path(*root) / directory::admin_key_file_name);
  });
}

void add_import_command(CLI::App& app) {
  CLI::App& command = add_command(app, "import");
  const auto input = add_path_option(command, "accounts", "One JSON object per line");
  const auto configs = std::make_shared<std::vector<std::string>>();
  command.add_option("--config", *configs, "The replica.toml of a replica to load; repeatable")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->required();
  const auto drops_unknown_users = std::make_shared<bool>();
  command.add_flag("--drop-unknown-users", *drops_unknown_users,
                   "Leave out the contacts and blocked users that have no account in the file");
  command.callback([=] {
    const std::vector<fs::path> config_files(configs->begin(), configs->end());
    const fs::path network_file = directory::load_replica_config(config_files[0]).network_file;
    const directory::AccountFile file(*input, config::load_unresolved_network_file(network_file),
                                      *drops_unknown_users, std::cerr);
    directory::import_accounts(config_files, file.get_account_count(),
                               [&](std::uint64_t index) { return file.read_account(index); });
    fmt::print("Imported {} accounts.\n", file.get_account_count());
  });
}

void add_backup_command(CLI::App& app) {
  CLI::App& command = add_command(app, "backup");
  const auto config = add_config_option(command);
  const auto output = add_path_option(command, "--out", "A new directory for the backup");
  const auto allows_unconfirmed = std::make_shared<bool>();
  command.add_flag("--allow-unconfirmed", *allows_unconfirmed,
                   "Accept a store whose contents no majority of the replicas confirms");
  command.callback([=] {
    fmt::print("Saved revision {} in {}.\n",
               directory::create_backup(*config, *output, *allows_unconfirmed), *output);
  });
}

/// An epoch as a client shows it stands for its login epoch. One that is a valid history number is
/// used as that, which is above its login epoch too.
std::string convert_client_epoch(const std::string& text) {
  std::uint64_t value = 0;
  const bool is_epoch = CLI::detail::lexical_cast(text, value) && value > UINT32_MAX &&
                        Epoch{value} <= make_epoch(UINT32_MAX, process_counter_max);
  return is_epoch ? std::to_string(get_login_epoch(Epoch{value})) : text;
}

void add_signing_options(CLI::App& command, directory::HistoryOptions& options) {
  command
      .add_option("--signing-key", options.signing_key_file,
                  "By default, signing-key.toml beside the replica's directory")
      ->type_name("PATH");
  command
      .add_option("--epoch-floor", options.epoch_floor,
                  "The history number, above every epoch granted so far; by default, the next one")
      ->transform(convert_client_epoch)
      ->check(CLI::Range(1U, directory::history_number_max));
}

void add_history_options(CLI::App& command, directory::HistoryOptions& options) {
  add_signing_options(command, options);
  command
      .add_option("--history", options.signed_history,
                  "The output of `sign-history`, on a host without the signing key")
      ->excludes("--signing-key", "--epoch-floor");
}

void add_witness_leases_option(CLI::App& command, directory::WitnessLeases& leases) {
  command
      .add_option_function<std::string>(
          "--witness-leases",
          [&leases](const std::string& value) {
            leases = value == "none" ? directory::WitnessLeases::none
                                     : directory::WitnessLeases::possible;
          },
          "Whether witnesses may hold leases; by default, the data and the replicas decide")
      ->check(CLI::IsMember({"none", "possible"}));
}

void add_sign_history_command(CLI::App& app) {
  CLI::App& command = add_command(app, "sign-history");
  const auto config = add_config_option(command);
  const auto options = std::make_shared<directory::HistoryOptions>();
  add_signing_options(command, *options);
  const auto replica_count = std::make_shared<std::uint32_t>();
  command
      .add_option("--replica-count", *replica_count,
                  "Of the restored directory; by default, the last signed one")
      ->check(CLI::IsMember({1, 3, 4, 5, 6}));
  const auto nonces = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--nonce", *nonces,
                  "The output of `request-history` on each host that will use the history")
      ->expected(1, directory::replica_count_max);
  command.callback([=] {
    fmt::print("{}\n", directory::sign_next_history(*config, *options, *replica_count, *nonces));
  });
}

void add_request_history_command(CLI::App& app) {
  CLI::App& command = add_command(app, "request-history");
  const auto config = add_config_option(command);
  command.callback([=] {
    fmt::print("{}\n", directory::create_history_nonce(
                           directory::load_replica_config(*config).runtime_directory));
  });
}

void add_restore_command(CLI::App& app) {
  CLI::App& command = add_command(app, "restore");
  const auto config = add_config_option(command);
  const auto input = add_path_option(command, "--from", "The backup's directory");
  const auto options = std::make_shared<directory::RestoreOptions>();
  command.add_flag("--replace", options->replaces_data,
                   "Move the replica's present data into data_dir/replaced-N");
  command.add_flag("--allow-other-network", options->allows_other_network,
                   "Accept the backup of a network whose keys are lost");
  command.add_flag("--single-replica", options->is_single_replica_confirmed,
                   "With one peer address: abandon the data of the directory's other replicas");
  add_history_options(command, options->history);
  add_witness_leases_option(command, options->witness_leases);
  command.callback([=] { directory::restore_backup(*config, *input, *options, std::cout); });
}

void add_recover_command(CLI::App& app) {
  CLI::App& command = add_command(app, "recover");
  const auto config = add_config_option(command);
  const auto options = std::make_shared<directory::RecoveryOptions>();
  command.add_option("--without", options->excluded_replicas,
                     "The index of each replica that will not return");
  command.add_flag("--accept-data-loss", options->is_confirmed,
                   "Without it, only say what may be lost");
  add_history_options(command, options->history);
  add_witness_leases_option(command, options->witness_leases);
  command.callback([=] { directory::force_recovery(*config, *options, std::cout); });
}

std::shared_ptr<directory::SigningOptions> configure_signing_command(CLI::App& command) {
  auto options = std::make_shared<directory::SigningOptions>();
  const auto config = add_config_option(command);
  const auto key_file = std::make_shared<std::string>();
  command
      .add_option("--signing-key", *key_file,
                  "By default, signing-key.toml beside the replica's directory")
      ->type_name("PATH");
  command.callback([=] {
    options->config_file = *config;
    options->signing_key_file = *key_file;
    const directory::SigningResult result = directory::sign_network(*options);
    fmt::print(
        "Signed configuration {}, with the replicas {}.\nCopy to every replica, and send each "
        "SIGHUP:\n",
        result.serial, result.replicas);
    for (const fs::path& path : result.changed_files) {
      fmt::print("  {}\n", path.string());
    }
    fmt::print("It is in force only once `cedarline confirm-network` succeeds.\n");
    if (!result.new_signing_key_file.empty()) {
      print_signing_key_notice(result.new_signing_key_file);
    }
  });
  return options;
}

void add_rotate_keys_command(CLI::App& app) {
  using enum directory::RotationStep;
  const std::map<std::string, directory::RotationStep> steps{
      {"begin", begin}, {"activate", activate}, {"finish", finish}};
  CLI::App& command = add_command(app, "rotate-keys");
  const auto options = configure_signing_command(command);
  command.add_option("step", "begin, then activate, then finish")
      ->check(CLI::IsMember(steps))
      ->each([=](const std::string& step) { options->rotation_step = steps.at(step); })
      ->required();
}

void add_sign_network_command(CLI::App& app) {
  CLI::App& command = add_command(app, "sign-network");
  const auto options = configure_signing_command(command);
  command.add_option("--replica", options->replicas, "The client address of every replica")
      ->type_name("HOST:PORT");
  command.add_flag("--replace-signing-key", options->replaces_signing_key,
                   "Sign with a new key, which the present one endorses");
}

void add_confirm_network_command(CLI::App& app) {
  CLI::App& command = add_command(app, "confirm-network");
  command.callback([config = add_config_option(command)] {
    constexpr Duration timeout = 5s;
    fmt::print("A majority of the replicas has loaded configuration {}.\n",
               directory::confirm_network(*config, timeout));
  });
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
  add_sign_network_command(app);
  add_confirm_network_command(app);
  add_request_history_command(app);
  add_sign_history_command(app);
}

}  // namespace cedarline::cli
