#include "cli/directory/commands.hpp"

int main(int argument_count, char** arguments) {
  using namespace cedarline::cli;
  run_program(argument_count, arguments, [](CLI::App& app) {
    add_up_command(app);
    add_directory_commands(app);
    add_resize_commands(app);
    add_admin_commands(app);
  });
}
