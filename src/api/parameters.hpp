// The arguments of commands. Each has one name and one text form in every interface.
#pragma once

#include <string>

#include "base/result.hpp"

namespace cedarline::api {

struct Parameter {
  enum class Type : std::uint8_t {
    word,
    text,        ///< In the console, the rest of the line.
    number,      ///< A JSON number.
    boolean,     ///< A JSON boolean; in the console also `on` or `off`.
    secret,      ///< The console prompts for it, and no message quotes it.
    new_secret,  ///< A terminal prompts for it twice.
  };

  std::string_view name;
  Type type{};
  /// Sets a field of `command` from the argument's text form.
  Result<> (*set_argument)(Command& command, const std::string& text) = nullptr;

  std::string_view get_json_type() const {
    if (type == Type::boolean) {
      return "boolean";
    }
    return type == Type::number ? "number" : "string";
  }
  bool is_secret() const { return type == Type::secret || type == Type::new_secret; }
};

namespace parameter {

/// The peer normalizes it before the command's handler runs.
extern const Parameter user;
extern const Parameter password;
extern const Parameter initial_password;
extern const Parameter old_password;
extern const Parameter new_password;
extern const Parameter token;
extern const Parameter display_name;
extern const Parameter presence;
extern const Parameter initial_presence;
extern const Parameter policy;
/// As a command's first parameter, the console lets it default to the latest call.
extern const Parameter call_id;
/// It sets Command::presence.
extern const Parameter rejection_cause;
extern const Parameter muted;
extern const Parameter held;

}  // namespace parameter
}  // namespace cedarline::api
