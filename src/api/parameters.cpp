#include "api/parameters.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "api/quoting.hpp"
#include "base/enum_names.hpp"

namespace cedarline::api::parameter {
namespace {

using enum Parameter::Type;

template <auto field>
Result<> set_string(Command& command, const std::string& value) {
  command.*field = value;
  return {};
}

Result<> set_token(Command& command, const std::string& value) {
  if (value.empty()) {
    return make_error(ErrorCode::invalid_argument, "token is empty");
  }
  command.token = value;
  return {};
}

template <auto field>
Result<> set_presence(Command& command, const std::string& value) {
  const Presence choice =
      parse_enum<Presence>(absl::AsciiStrToLower(absl::StripAsciiWhitespace(value)))
          .value_or(Presence::offline);
  if (choice == Presence::offline || choice == Presence::unknown) {
    return make_error(
        ErrorCode::invalid_argument,
        "presence must be online, away, busy or invisible, not " + quote_excerpt(value));
  }
  command.*field = choice;
  return {};
}

Result<> set_rejection_cause(Command& command, const std::string& value) {
  if (absl::AsciiStrToLower(absl::StripAsciiWhitespace(value)) != "busy") {
    return make_error(ErrorCode::invalid_argument,
                      "cause must be busy, not " + quote_excerpt(value));
  }
  command.presence = Presence::busy;
  return {};
}

Result<> set_policy(Command& command, const std::string& value) {
  const auto choice =
      parse_enum<CallPolicy>(absl::AsciiStrToLower(absl::StripAsciiWhitespace(value)));
  if (!choice) {
    return make_error(ErrorCode::invalid_argument,
                      "policy must be anyone or contacts, not " + quote_excerpt(value));
  }
  command.call_policy = *choice;
  return {};
}

Result<> set_call_id(Command& command, const std::string& value) {
  std::uint64_t id = 0;
  if (!absl::SimpleAtoi(value, &id)) {
    return make_error(ErrorCode::invalid_argument,
                      "call_id must be a non-negative integer, not " + quote_excerpt(value));
  }
  command.call_id = CallId{id};
  return {};
}

template <auto field>
Result<> set_boolean(Command& command, const std::string& value) {
  const std::string choice = absl::AsciiStrToLower(value);
  command.*field = choice == "true" || choice == "on";
  if (!(command.*field) && choice != "false" && choice != "off") {
    return make_error(ErrorCode::invalid_argument,
                      "the value must be on, off, true or false, not " + quote_excerpt(value));
  }
  return {};
}

}  // namespace

const Parameter user{"user", word, set_string<&Command::user>};
const Parameter password{"password", secret, set_string<&Command::password>};
const Parameter initial_password{"password", new_secret, set_string<&Command::password>};
const Parameter old_password{"old_password", secret, set_string<&Command::password>};
const Parameter new_password{"new_password", new_secret, set_string<&Command::new_password>};
const Parameter token{"token", secret, set_token};
const Parameter display_name{"display_name", text, set_string<&Command::display_name>};
const Parameter presence{"presence", word, set_presence<&Command::presence>};
const Parameter initial_presence{"presence", word, set_presence<&Command::initial_presence>};
const Parameter policy{"policy", word, set_policy};
const Parameter call_id{"call_id", number, set_call_id};
const Parameter rejection_cause{"cause", word, set_rejection_cause};
const Parameter muted{"muted", boolean, set_boolean<&Command::is_muted>};
const Parameter held{"held", boolean, set_boolean<&Command::is_held>};

}  // namespace cedarline::api::parameter
