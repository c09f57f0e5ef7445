#include "console/command_syntax.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "config/values.hpp"

namespace cedarline::console {

const std::vector<CommandSyntax>& get_command_syntaxes() {
  using enum CommandKind;
  using enum Parameter;
  static const std::vector<CommandSyntax> syntaxes{
      {create_account, {user, password}, "Create an account", {}, {user, password, token}},
      {sign_in,
       {user, password},
       "Sign in, replacing the user's other session",
       presence,
       {user, token}},
      {sign_out, {}, "Sign out; otherwise the next start resumes the session"},
      {get_status, {}, "Show the session, the role and the supernodes"},
      {change_password, {old_password, new_password}, "Change the password"},
      {reset_password, {user, token, new_password}, "Set a password with a token"},
      {delete_account, {password}, "Erase the signed-in account"},
      {update_profile, {display_name}, "Set the display name"},
      {get_profile, {}, "Show the display name"},
      {add_contact, {user}, "Add a contact; presence shows once both have added each other"},
      {remove_contact, {user}, "Remove a contact"},
      {block_user, {user}, "Refuse a user's calls"},
      {unblock_user, {user}, "Accept a user's calls again"},
      {list_contacts, {}, "List the contacts and the blocked users"},
      {set_presence, {presence}, "Appear online, away, busy or invisible"},
      {call, {user}, "Place a call", call_id},
      {answer, {call_id}, "Answer the ringing call"},
      {reject, {call_id}, "Reject the ringing call"},
      {hang_up, {call_id}, "End the call"},
  };
  return syntaxes;
}

Result<const CommandSyntax*> find_command_syntax(std::string_view name) {
  for (const CommandSyntax& syntax : get_command_syntaxes()) {
    if (to_string(syntax.kind) == name) {
      return &syntax;
    }
  }
  return make_error(ErrorCode::invalid_argument, "unknown command " + quote_excerpt(name));
}

bool is_secret(Parameter parameter) {
  return parameter == Parameter::token || get_enum_name(parameter).ends_with("password");
}

Result<> set_argument(Command& command, Parameter parameter, std::string text) {
  switch (parameter) {
    case Parameter::user:
      command.user = std::move(text);
      break;
    case Parameter::password:
    case Parameter::old_password:
      command.password = std::move(text);
      break;
    case Parameter::new_password:
      command.new_password = std::move(text);
      break;
    case Parameter::token:
      if (text.empty()) {
        return make_error(ErrorCode::invalid_argument, "token is empty");
      }
      command.token = std::move(text);
      break;
    case Parameter::display_name:
      command.display_name = std::move(text);
      break;
    case Parameter::presence:
      command.presence = parse_enum<Presence>(absl::AsciiStrToLower(config::trim_text(text)))
                             .value_or(Presence::offline);
      if (command.presence == Presence::offline || command.presence == Presence::unknown) {
        return make_error(
            ErrorCode::invalid_argument,
            "presence must be online, away, busy or invisible, not " + quote_excerpt(text));
      }
      if (command.kind == CommandKind::sign_in) {
        command.initial_presence = command.presence;
      }
      break;
    case Parameter::call_id:
      if (std::uint64_t number = 0; absl::SimpleAtoi(text, &number)) {
        command.call_id = CallId{number};
        break;
      }
      return make_error(ErrorCode::invalid_argument,
                        "call_id must be a non-negative integer, not " + quote_excerpt(text));
  }
  return {};
}

std::string quote_excerpt(std::string_view text) {
  constexpr std::size_t excerpt_size_max = 128;
  return quote_text(text.substr(0, excerpt_size_max));
}

std::string quote_text(std::string_view text) {
  const std::string json =
      nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  // JSON escapes neither U+007F nor U+0080 to U+009F, which terminals interpret too.
  std::string quoted;
  for (const unsigned char byte : json) {
    const bool is_c1_control = byte < 0xa0 && quoted.ends_with('\xc2');
    if (is_c1_control) {
      quoted.pop_back();
    }
    if (is_c1_control || byte == 0x7f) {
      quoted += fmt::format("\\u{:04x}", unsigned{byte});
    } else {
      quoted += static_cast<char>(byte);
    }
  }
  return quoted;
}

}  // namespace cedarline::console
