#include "console/command_syntax.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "api/command_table.hpp"
#include "base/ids.hpp"

namespace cedarline::console {
namespace {

using api::CommandDescription;
using api::Parameter;

constexpr std::string_view token_flag = "--token";

Result<std::string> prompt_for_secret(LineReader& input, const Parameter& parameter) {
  const std::string name = absl::StrReplaceAll(std::string(parameter.name), {{"_", " "}});
  const std::optional<std::string> secret =
      input.read_secret(fmt::format("Enter {}: ", name), &parameter == &api::parameter::token);
  if (!secret) {
    return make_error(ErrorCode::cancelled, fmt::format("no {} was entered", name));
  }
  if (parameter.type == Parameter::Type::new_secret && input.is_terminal() &&
      input.read_secret(fmt::format("Repeat {}: ", name)) != secret) {
    return make_error(ErrorCode::invalid_argument, "the two passwords differ");
  }
  return *secret;
}

std::vector<const Parameter*> list_line_parameters(const CommandDescription& description) {
  std::vector<const Parameter*> parameters = description.parameters;
  std::erase_if(parameters, std::mem_fn(&Parameter::is_secret));
  return parameters;
}

std::vector<std::string> split_arguments(const CommandDescription& description,
                                         const std::string& arguments) {
  if (!arguments.empty() && description.parameters.size() == 1 &&
      description.parameters.front()->type == Parameter::Type::text) {
    return {arguments};
  }
  return absl::StrSplit(arguments, absl::ByAnyChar(std::string(word_separators)),
                        absl::SkipEmpty());
}

Result<> set_line_arguments(const CommandDescription& description, std::vector<std::string> words,
                            CallId latest_call, Command& command) {
  const std::vector<const Parameter*> parameters = list_line_parameters(description);
  if (words.size() < parameters.size() && parameters.front() == &api::parameter::call_id) {
    words.insert(words.begin(), std::to_string(to_underlying(latest_call)));
  }
  if (words.size() < parameters.size()) {
    const Parameter& missing = *parameters[words.size()];
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("{} needs {}", description.name,
                    missing.type == Parameter::Type::boolean ? "on or off"
                                                             : fmt::format("a {}", missing.name)));
  }
  // A further word that is no valid argument may be a password.
  if (words.size() == parameters.size() + 1 && description.optional_parameter != nullptr &&
      description.optional_parameter->set_argument(command, words.back())) {
    words.pop_back();
  }
  if (words.size() > parameters.size()) {
    const bool has_secret = parameters.size() < description.parameters.size();
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("too many arguments for {}{}", description.name,
                                  has_secret ? "; it prompts for the password" : ""));
  }
  Result<> result;
  for (std::size_t index = 0; result && index < words.size(); ++index) {
    result = parameters[index]->set_argument(command, words[index]);
  }
  return result;
}

std::string format_usage(const CommandDescription& description) {
  const auto format_name = [](const Parameter* parameter) {
    return parameter->type == Parameter::Type::boolean
               ? "on|off"
               : absl::AsciiStrToUpper(std::string(parameter->name));
  };
  std::string usage(description.name);
  for (const Parameter* parameter : list_line_parameters(description)) {
    usage += parameter == &api::parameter::call_id ? " [CALL_ID]" : " " + format_name(parameter);
  }
  if (description.optional_parameter != nullptr) {
    usage += fmt::format(" [{}]", format_name(description.optional_parameter));
  }
  if (!description.parameters_with_token.empty()) {
    usage += fmt::format(" [{}]", token_flag);
  }
  return usage;
}

}  // namespace

Result<Command> read_command(LineReader& input, std::string_view name, const std::string& arguments,
                             CallId latest_call) {
  const auto match = api::find_command(name);
  if (!match) {
    // The line is not quoted, because it may be the password of a refused command.
    return make_error(ErrorCode::invalid_argument, "unknown command; type help for the list");
  }
  const CommandDescription& description = **match;
  std::vector<std::string> words = split_arguments(description, arguments);
  const bool has_token =
      !description.parameters_with_token.empty() && !words.empty() && words.back() == token_flag;
  if (has_token) {
    words.pop_back();
  }
  Command command{.kind = description.kind};
  Result<> result = set_line_arguments(description, std::move(words), latest_call, command);
  for (const Parameter* parameter :
       has_token ? description.parameters_with_token : description.parameters) {
    if (result && parameter->is_secret()) {
      result = prompt_for_secret(input, *parameter).and_then([&](const std::string& secret) {
        return parameter->set_argument(command, secret);
      });
    }
  }
  return result.map([&] { return command; });
}

std::string format_help() {
  std::string text;
  for (const CommandDescription& description : api::get_commands()) {
    text += fmt::format("  {:<34} {}\n", format_usage(description), description.summary);
  }
  return text + fmt::format("  {:<34} Exit", "quit");
}

}  // namespace cedarline::console
