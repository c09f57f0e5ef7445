#include "cli/program.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <span>

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "base/check.hpp"
#include "base/result.hpp"
#include "cli/command_table.hpp"

namespace cedarline::cli {
namespace {

constexpr int bad_input_status = 2;

/// The next file that is opened would otherwise become a standard stream that is closed.
void reserve_standard_descriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      open("/dev/null", O_RDWR);
    }
  }
}

// The initializers of shared libraries open descriptors before main.
[[gnu::section(".preinit_array"), gnu::used]] constexpr auto descriptor_initializer =
    &reserve_standard_descriptors;

/// CLI11 converts integers with base 0, and so would read 010 as 8.
void make_integers_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (const std::string type = option->get_type_name();
        type.starts_with("INT") || type.starts_with("UINT")) {
      option->transform([](std::string text) {
        const std::size_t start = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
        while (text.size() > start + 1 && text[start] == '0' &&
               std::isdigit(static_cast<unsigned char>(text[start + 1])) != 0) {
          text.erase(start, 1);
        }
        return text;
      });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    make_integers_decimal(*subcommand);
  }
}

/// An argument in the wrong position is quoted by whatever refuses it, and may be a URL with
/// credentials. This replaces them in `message`, whether they are escaped or not.
std::string mask_credentials(std::string message, std::span<char* const> arguments) {
  for (std::string_view argument : arguments) {
    if (const std::size_t scheme_end = argument.find("://"); scheme_end != argument.npos) {
      argument.remove_prefix(scheme_end + 3);
    } else if (argument.find(':') > argument.rfind('@')) {
      continue;
    }
    if (const std::size_t end = argument.rfind('@'); end != argument.npos) {
      const std::string credentials(argument.substr(0, end + 1));
      const std::string quoted = fmt::format("{:?}", credentials);
      absl::StrReplaceAll({{credentials, "***@"}, {quoted.substr(1, quoted.size() - 2), "***@"}},
                          &message);
    }
  }
  return message;
}

/// CLI11 would quote every unexpected argument, among them the secret after a mistyped option.
std::string describe_unexpected_argument(const CLI::App& app, std::span<char* const> arguments) {
  const std::vector<std::string> unexpected = app.remaining(true);
  const auto argument = std::ranges::find_first_of(arguments.subspan(1), unexpected);
  if (argument == arguments.end()) {
    return "an argument was not expected";
  }
  const std::string_view text = *argument;
  if (!text.starts_with('-')) {
    return fmt::format("argument {} was not expected", argument - arguments.begin());
  }
  return fmt::format("the option {:?} was not expected",
                     text.substr(0, text.starts_with("--") ? text.find_first_of("=: ") : 2));
}

int run_command_line(int argument_count, char** arguments, const CommandAdder& add_commands) {
  CLI::App app("Cedarline's sign-in and call-setup network", "cedarline");
  app.set_version_flag("--version", CEDARLINE_VERSION);
  app.require_subcommand(1);
  add_commands(app);
  make_integers_decimal(app);
  const std::span<char* const> argument_list(arguments, argument_count);
  app.failure_message([&](const CLI::App*, const CLI::Error& error) {
    const bool is_unexpected = dynamic_cast<const CLI::ExtrasError*>(&error) != nullptr;
    return (is_unexpected ? describe_unexpected_argument(app, argument_list)
                          : mask_credentials(error.what(), argument_list)) +
           "\nRun with --help for more information.\n";
  });
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (app.get_subcommands().empty() && argument_count > 1 && arguments[1][0] != '-') {
      throw InputError(
          fmt::format("unknown command {:?}: `cedarline --help` lists the commands", arguments[1]));
    }
    return app.exit(error) == 0 ? 0 : bad_input_status;
  }
  return 0;
}

}  // namespace

void run_program(int argument_count, char** arguments, const CommandAdder& add_commands) {
  // If a parent has left it ignored, the kernel discards the exit status of each child.
  std::signal(SIGCHLD, SIG_DFL);
  // A write past RLIMIT_FSIZE then fails with EFBIG, and is handled like one to a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  int exit_status = bad_input_status;
  try {
    exit_status = run_command_line(argument_count, arguments, add_commands);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "cedarline: %s\n",
                 mask_credentials(error.what(), {arguments, arguments + argument_count}).c_str());
  }
  // gRPC's threads may still be running, and would crash on what OpenSSL's exit handler frees.
  std::fflush(nullptr);
  std::quick_exit(exit_status);
}

CLI::App& add_command(CLI::App& app, std::string_view name) {
  const auto* const entry = std::ranges::find(command_table, name, &CommandEntry::name);
  CEDARLINE_CHECK(entry != command_table.end());
  return *app.add_subcommand(std::string(name), std::string(entry->description));
}

}  // namespace cedarline::cli
