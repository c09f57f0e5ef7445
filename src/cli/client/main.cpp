#include "cli/client/commands.hpp"

int main(int argument_count, char** arguments) {
  using namespace cedarline::cli;
  run_program(argument_count, arguments, [arguments](CLI::App& app) {
    add_peer_command(app);
    add_status_command(app);
    add_probe_command(app);
    add_forwarded_commands(app, arguments);
  });
}
