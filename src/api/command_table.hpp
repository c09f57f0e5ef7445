// Each command of a client, described once for the peer and for the console, JSON, C++ and C
// interfaces. CONTRIBUTING.md lists the steps to add one.
#pragma once

#include <span>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "api/parameters.hpp"

namespace cedarline::api {

using Json = nlohmann::ordered_json;

/// The component of the peer that runs a command. The client answers those of `status` itself.
enum class Handler : std::uint8_t { status, session, presence, inbox, calls };

/// What a command waits for in the peer's CommandQueue. Each value includes those before it.
enum class Prerequisite : std::uint8_t {
  none,              ///< It overtakes the commands that wait.
  earlier_commands,  ///< It starts in the order given.
  session,           ///< It belongs to the sign-in that precedes it.
  directory,         ///< It needs the directory, so it expedites a resume.
};

struct CommandDescription {
  std::string_view name;
  std::string_view summary;
  std::vector<const Parameter*> parameters;
  const Parameter* optional_parameter = nullptr;
  /// If not empty, it replaces `parameters` when the user gives a token.
  std::vector<const Parameter*> parameters_with_token;
  Handler handler{};
  Prerequisite prerequisite{};
  /// The client sends consecutive ones to the directory in batches, so the console overlaps them.
  bool is_batched = false;
  /// The JSON fields of a successful reply; none if it is null.
  Json (*describe_reply)(const Reply& reply) = nullptr;
  /// The console's text for a successful reply; "OK" if it is null.
  std::string (*format_reply)(const Reply& reply) = nullptr;
  /// The table sets it.
  CommandKind kind{};

  bool has_parameter(const Parameter& parameter) const;
};

inline constexpr std::size_t command_kinds_max = 48;

/// Indexed by CommandKind.
std::span<const CommandDescription> get_commands();
const CommandDescription& get_description(CommandKind kind);
Result<const CommandDescription*> find_command(std::string_view name);

/// Stands for a sign_in line that is malformed, so that the client refuses the commands for its
/// user.
inline Command make_invalid_sign_in() { return {.kind = CommandKind::sign_in}; }

}  // namespace cedarline::api
