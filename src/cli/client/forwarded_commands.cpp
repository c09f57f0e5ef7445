#include <unistd.h>

#include <system_error>

#include "cli/client/commands.hpp"
#include "cli/command_table.hpp"
#include "runtime/process.hpp"

namespace cedarline::cli {
namespace {

[[noreturn]] void execute_program(std::string_view program, char** arguments) {
  const std::filesystem::path path = runtime::find_program(program);
  execv(path.c_str(), arguments);
  throw std::system_error(errno, std::generic_category(), "cannot run " + path.string());
}

}  // namespace

void add_forwarded_commands(CLI::App& app, char** arguments) {
  for (const CommandEntry& entry : command_table) {
    if (entry.program != client_program) {
      add_command(app, entry.name).preparse_callback([&entry, arguments](std::size_t) {
        execute_program(entry.program, arguments);
      });
    }
  }
}

}  // namespace cedarline::cli
