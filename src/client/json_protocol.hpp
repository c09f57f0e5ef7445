// The lines of `cedarline peer --json` and of the C interface, without their line ends.
#pragma once

#include <string>

#include "base/result.hpp"

namespace cedarline::client {

inline constexpr std::size_t line_size_max = std::size_t{1} << 20;

struct JsonRequest {
  /// The request's id as JSON text; "null" if it has none.
  std::string id = "null";
  Result<Command> command;
  /// Of a `call`, even a malformed one. It is 0 if the request has no valid one.
  std::optional<CallId> call_id;
  bool is_malformed_sign_in = false;

  /// Returns what the client must run, which for a malformed request may be nothing.
  std::optional<Command> take_command();
  /// A malformed request gets its own error, whatever `reply` is.
  std::string format_reply(const Reply& reply) const;
};

enum class IdRule : std::uint8_t { required, optional };

JsonRequest parse_json_request(std::string_view line, IdRule id_rule = IdRule::required);

std::string format_json_error(const std::string& id, const Error& error,
                              std::optional<CallId> call_id = std::nullopt);
std::string format_json_reply(const std::string& id, CommandKind kind, const Reply& reply);
std::string format_json_event(const Event& event);
std::string format_json_warning(std::chrono::nanoseconds time, const std::string& message);

}  // namespace cedarline::client
