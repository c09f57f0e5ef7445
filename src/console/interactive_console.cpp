#include <atomic>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "base/ids.hpp"
#include "config/values.hpp"
#include "console/command_pipeline.hpp"
#include "console/command_syntax.hpp"
#include "console/consoles.hpp"
#include "console/output.hpp"
#include "console/text_output.hpp"

namespace cedarline::console {
namespace {

constexpr std::string_view word_separators = " \t";
constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";

Result<std::string> prompt_for_password(LineReader& input, CommandKind kind, Parameter parameter) {
  const std::string name = absl::StrReplaceAll(std::string(get_enum_name(parameter)), {{"_", " "}});
  const std::optional<std::string> password = input.read_secret(fmt::format("Enter {}: ", name));
  if (!password) {
    return make_error(ErrorCode::cancelled, fmt::format("no {} was entered", name));
  }
  const bool is_new = (kind == CommandKind::create_account && parameter == Parameter::password) ||
                      parameter == Parameter::new_password;
  if (is_new && input.is_terminal() &&
      input.read_secret(fmt::format("Repeat {}: ", name)) != password) {
    return make_error(ErrorCode::invalid_argument, "the two passwords differ");
  }
  return *password;
}

/// A command takes at most one argument from its line. The messages never quote the surplus,
/// because it may be a password.
Result<> check_argument(const CommandSyntax& syntax, const std::string& argument) {
  const std::string_view name = to_string(syntax.kind);
  const bool takes_argument = !syntax.parameters.empty() && !is_secret(syntax.parameters.front());
  const bool has_several_words = argument.find_first_of(word_separators) != std::string::npos;
  if (takes_argument ? has_several_words && syntax.kind != CommandKind::update_profile
                     : !argument.empty()) {
    const bool has_secret = std::ranges::any_of(syntax.parameters, is_secret);
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("too many arguments for {}{}", name,
                                  has_secret ? "; it prompts for the password" : ""));
  }
  if (takes_argument && argument.empty() && syntax.parameters.front() != Parameter::call_id) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{} needs a {}", name, get_enum_name(syntax.parameters.front())));
  }
  return {};
}

Result<Command> read_command(LineReader& input, const std::string& name, std::string argument,
                             CallId latest_call) {
  const auto match = find_command_syntax(name);
  if (!match) {
    // The line is not quoted, because it may be the password of a refused command.
    return make_error(ErrorCode::invalid_argument, "unknown command; type help for the list");
  }
  const CommandSyntax& syntax = **match;
  Command command{.kind = syntax.kind};
  constexpr std::string_view token_flag = "--token";
  const bool has_token = !syntax.parameters_with_token.empty() && argument.ends_with(token_flag);
  if (has_token) {
    argument = config::trim_text(argument.substr(0, argument.size() - token_flag.size()));
  }
  // A second word that is no presence may be a password, which check_argument does not quote.
  if (const std::size_t end = argument.find_first_of(word_separators);
      syntax.optional_parameter == Parameter::presence && end != std::string::npos &&
      set_argument(command, Parameter::presence, argument.substr(end))) {
    argument.resize(end);
  }
  Result<> result = check_argument(syntax, argument);
  for (const Parameter parameter : has_token ? syntax.parameters_with_token : syntax.parameters) {
    if (!result) {
      break;
    }
    if (is_secret(parameter)) {
      result = prompt_for_password(input, syntax.kind, parameter).and_then([&](std::string text) {
        return set_argument(command, parameter, std::move(text));
      });
    } else if (argument.empty()) {
      command.call_id = latest_call;
    } else {
      result = set_argument(command, parameter, argument);
    }
  }
  return result.map([&] { return command; });
}

class InteractiveConsole {
 public:
  InteractiveConsole(ClientOptions options, LineReader& input)
      : input_(input), client_(add_event_handler(std::move(options))), pipeline_(client_) {}

  void run_commands() {
    print_line("Type help for the list of commands.");
    while (const std::optional<std::string> raw_line = input_.read_line()) {
      // Commands run one at a time, so the buffered lines could take minutes.
      if (input_.is_interrupted()) {
        break;
      }
      const std::string line = config::trim_text(
          raw_line->substr(raw_line->starts_with(byte_order_mark) ? byte_order_mark.size() : 0));
      const std::string name =
          absl::AsciiStrToLower(line.substr(0, line.find_first_of(word_separators)));
      if (name == "quit" || name == "exit") {
        break;
      }
      if (name == "help") {
        pipeline_.print_all_replies();
        print_line(format_help());
      } else if (!name.empty()) {
        run_command(absl::StrReplaceAll(name, {{"-", "_"}}),
                    config::trim_text(line.substr(name.size())));
      }
      if (!input_.has_buffered_line()) {
        pipeline_.print_all_replies();
      }
    }
    pipeline_.print_all_replies();
  }

 private:
  ClientOptions add_event_handler(ClientOptions options) {
    options.on_event = [this](const Event& event) {
      if (event.kind == EventKind::ringing || event.kind == EventKind::call_connected) {
        latest_call_ = event.call_id;
      }
      print_line(format_text_event(event));
    };
    return options;
  }

  void run_command(const std::string& name, const std::string& argument) {
    const bool is_pipelined = input_.get_line_offset() < pipelined_size_;
    Result<Command> command = read_command(input_, name, argument, latest_call_);
    if (command) {
      command->is_pipelined = is_pipelined;
    }
    if (command && CommandPipeline::can_overlap(command->kind)) {
      pipeline_.submit_command(*command);
      return;
    }
    pipeline_.print_all_replies();
    const CommandKind kind = command ? command->kind : CommandKind{};
    const Reply reply =
        command ? client_.execute_command(*command) : Reply{.error = command.error()};
    if (kind == CommandKind::call && !reply.error) {
      latest_call_ = reply.call_id;
    }
    if (name == to_string(CommandKind::sign_in)) {
      if (!command) {
        client_.execute_command(make_invalid_sign_in());
      }
      pipelined_size_ = input_.get_written_size();
    }
    print_line(format_text_reply(kind, reply));
  }

  LineReader& input_;
  /// The input that was written before the reply to the latest sign_in.
  std::size_t pipelined_size_ = 0;
  /// It precedes `client_`, whose events set it.
  std::atomic<CallId> latest_call_{};
  Client client_;
  CommandPipeline pipeline_;
};

}  // namespace

void run_interactive_console(ClientOptions options, LineReader& input) {
  InteractiveConsole(std::move(options), input).run_commands();
}

}  // namespace cedarline::console
