// The commands that change the number of replicas.
#include <memory>

#include <fmt/format.h>

#include "cli/directory/commands.hpp"
#include "directory/replica/resizing.hpp"

namespace cedarline::cli {
namespace {

struct ResizeArguments {
  std::filesystem::path config_file;
  std::filesystem::path output_directory;
  std::vector<std::string> addresses;
  std::uint32_t remaining_count = 0;
  bool is_for_restore = false;
};

void run_addition(const ResizeArguments& arguments) {
  const auto addresses = config::parse_named_addresses("--replica", arguments.addresses);
  const auto config_files = directory::add_replicas(
      arguments.config_file, addresses, arguments.output_directory, arguments.is_for_restore);
  if (arguments.is_for_restore) {
    fmt::print(
        "The replica serves no client now. Move each new replica's directory from {} to its host,\n"
        "run `backup`, stop the replica, and `restore` on all. `remove-replicas --keep 1` "
        "cancels.\n",
        arguments.output_directory.string());
    return;
  }
  fmt::print("Move each new replica's directory to its host, and run:\n");
  for (const std::filesystem::path& config_file : config_files) {
    fmt::print("  cedarline directory --config {}\n", config_file.string());
  }
  fmt::print(
      "The addition is pending, and a write needs only a majority of the previous replicas, until\n"
      "the new ones serve and the gauge cedarline_directory_replicas has risen. Then announce "
      "them\n"
      "to clients with `cedarline sign-network`.\n");
}

void run_removal(const ResizeArguments& arguments) {
  directory::remove_replicas(arguments.config_file, arguments.remaining_count,
                             arguments.is_for_restore);
  if (arguments.is_for_restore) {
    fmt::print(
        "The replicas serve no client now, even after a restart. Run `backup`, stop them all,\n"
        "keep only the first of peer_addresses on replica 0, and run `restore --single-replica`\n"
        "there. `remove-replicas --keep` with the present replica count cancels.\n");
    return;
  }
  fmt::print(
      "The replicas from index {} on are removed, and only redirect clients. Stop them once\n"
      "clients have the new list of replicas from `cedarline sign-network`.\n",
      arguments.remaining_count);
}

}  // namespace

void add_resize_commands(CLI::App& app) {
  const auto arguments = std::make_shared<ResizeArguments>();
  CLI::App& addition = add_command(app, "add-replicas");
  CLI::App& removal = add_command(app, "remove-replicas");
  for (CLI::App* command : {&addition, &removal}) {
    command->add_option("--config", arguments->config_file, "A running replica's replica.toml")
        ->type_name("PATH")
        ->required();
    command->add_flag("--for-restore", arguments->is_for_restore,
                      "From or to one replica: stop serving, for `backup` and then `restore`");
  }
  addition.add_option("--dir", arguments->output_directory, "Where to create their files")
      ->type_name("PATH")
      ->required();
  addition
      .add_option("--replica", arguments->addresses,
                  "The client address of each new replica; it uses the next 4 ports too")
      ->type_name("HOST:PORT")
      ->required();
  addition.callback([arguments] { run_addition(*arguments); });
  removal.add_option("--keep", arguments->remaining_count, "The number of replicas that remain")
      ->check(CLI::IsMember({1, 3, 4, 5}))
      ->required();
  removal.callback([arguments] { run_removal(*arguments); });
}

}  // namespace cedarline::cli
