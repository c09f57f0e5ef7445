#include "cli/harness/commands.hpp"

int main(int argument_count, char** arguments) {
  using namespace cedarline::cli;
  run_program(argument_count, arguments, [](CLI::App& app) {
    add_simulate_command(app);
    add_storm_command(app);
    add_prepare_swarm_command(app);
    add_swarm_command(app);
    add_swarm_worker_command(app);
    add_check_command(app);
    add_load_commands(app);
  });
}
