// The parameters of each command, for the JSON and the interactive interface alike.
#pragma once

#include <string>
#include <vector>

#include "base/enum_names.hpp"
#include "base/result.hpp"

namespace cedarline {
namespace console {

enum class Parameter : std::uint8_t {
  user,
  password,
  old_password,
  new_password,
  display_name,
  presence,
  call_id,
  token
};

struct CommandSyntax {
  CommandKind kind{};
  std::vector<Parameter> parameters;
  std::string_view summary;
  std::optional<Parameter> optional_parameter;
  /// If not empty, it replaces `parameters` when the user gives a token.
  std::vector<Parameter> parameters_with_token;
};

const std::vector<CommandSyntax>& get_command_syntaxes();
Result<const CommandSyntax*> find_command_syntax(std::string_view name);

bool is_secret(Parameter parameter);

/// Stands for a sign_in line that is malformed, so that the client refuses the commands for its
/// user.
inline Command make_invalid_sign_in() { return {.kind = CommandKind::sign_in}; }

/// Sets one field of `command` from its text form.
Result<> set_argument(Command& command, Parameter parameter, std::string text);

/// Returns `text` quoted, with its control characters escaped.
std::string quote_text(std::string_view text);
/// The same for the start of `text`, for an error message.
std::string quote_excerpt(std::string_view text);

}  // namespace console

template <>
inline constexpr auto enum_names<console::Parameter> =
    std::to_array<std::string_view>({"user", "password", "old_password", "new_password",
                                     "display_name", "presence", "call_id", "token"});

}  // namespace cedarline
