#include "api/command_table.hpp"

#include <nlohmann/json.hpp>

#include "api/call_report.hpp"
#include "api/inbox_replies.hpp"
#include "api/quoting.hpp"
#include "api/replies.hpp"
#include "base/check.hpp"
#include "base/ids.hpp"

namespace cedarline {
namespace api {
namespace {

using namespace parameter;

CommandDescription describe_list_change(std::string_view name, std::string_view summary) {
  return {.name = name,
          .summary = summary,
          .parameters = {&user},
          .handler = Handler::presence,
          .prerequisite = Prerequisite::directory,
          .is_batched = true};
}

CommandDescription describe_call_control(std::string_view name, std::string_view summary,
                                         std::vector<const Parameter*> parameters = {&call_id}) {
  return {.name = name,
          .summary = summary,
          .parameters = std::move(parameters),
          .handler = Handler::calls,
          .prerequisite = Prerequisite::none};
}

/// The compiler reports a CommandKind that has no row. Past the last one, the name is empty.
CommandDescription describe_command(CommandKind kind) {
  switch (kind) {
    case CommandKind::create_account:
      return {.name = "create_account",
              .summary = "Create an account",
              .parameters = {&user, &initial_password},
              .parameters_with_token = {&user, &initial_password, &token},
              .handler = Handler::session,
              .prerequisite = Prerequisite::earlier_commands,
              .format_reply = [](const Reply&) -> std::string {
                return "Account created. Use sign_in to sign in.";
              }};
    case CommandKind::sign_in:
      return {
          .name = "sign_in",
          .summary = "Sign in, replacing the user's other session",
          .parameters = {&user, &password},
          .optional_parameter = &initial_presence,
          .parameters_with_token = {&user, &token},
          .handler = Handler::session,
          .prerequisite = Prerequisite::earlier_commands,
          .describe_reply = [](const Reply& reply) -> Json { return {{"epoch", reply.epoch}}; }};
    case CommandKind::sign_out:
      return {.name = "sign_out",
              .summary = "Sign out; otherwise the next start resumes the session",
              .handler = Handler::session,
              .prerequisite = Prerequisite::earlier_commands};
    case CommandKind::get_status:
      return {.name = "get_status",
              .summary = "Show the session, the role and the supernodes",
              .handler = Handler::status,
              .prerequisite = Prerequisite::none,
              .describe_reply = describe_status,
              .format_reply = format_status};
    case CommandKind::change_password:
      return {.name = "change_password",
              .summary = "Change the password",
              .parameters = {&old_password, &new_password},
              .handler = Handler::session,
              .prerequisite = Prerequisite::directory};
    case CommandKind::reset_password:
      return {.name = "reset_password",
              .summary = "Set a password with a token",
              .parameters = {&user, &token, &new_password},
              .handler = Handler::session,
              .prerequisite = Prerequisite::earlier_commands};
    case CommandKind::delete_account:
      return {.name = "delete_account",
              .summary = "Erase the signed-in account",
              .parameters = {&password},
              .handler = Handler::session,
              .prerequisite = Prerequisite::directory};
    case CommandKind::update_profile:
      return {.name = "update_profile",
              .summary = "Set the display name",
              .parameters = {&display_name},
              .handler = Handler::session,
              .prerequisite = Prerequisite::directory};
    case CommandKind::get_profile:
      return {.name = "get_profile",
              .summary = "Show the display name",
              .handler = Handler::session,
              .prerequisite = Prerequisite::directory,
              .describe_reply = [](const Reply& reply) -> Json {
                return {{"display_name", reply.display_name}};
              },
              .format_reply =
                  [](const Reply& reply) {
                    return "Display name: " + quote_excerpt(reply.display_name);
                  }};
    case CommandKind::add_contact: {
      CommandDescription description = describe_list_change(
          "add_contact", "Send or accept a contact request; presence shows once it is accepted");
      description.describe_reply = describe_added_contact;
      description.format_reply = format_added_contact;
      return description;
    }
    case CommandKind::remove_contact:
      return describe_list_change("remove_contact", "Remove a contact");
    case CommandKind::block_user:
      return describe_list_change("block_user", "Refuse a user's calls");
    case CommandKind::unblock_user:
      return describe_list_change("unblock_user", "Accept a user's calls again");
    case CommandKind::list_contacts:
      return {.name = "list_contacts",
              .summary = "List the contacts and the blocked users",
              .handler = Handler::presence,
              .prerequisite = Prerequisite::directory,
              .describe_reply = describe_contacts,
              .format_reply = format_contacts};
    case CommandKind::set_presence:
      return {.name = "set_presence",
              .summary = "Appear online, away, busy or invisible",
              .parameters = {&presence},
              .handler = Handler::presence,
              .prerequisite = Prerequisite::session};
    case CommandKind::list_contact_requests:
      return {.name = "list_contact_requests",
              .summary = "List the open contact requests",
              .handler = Handler::inbox,
              .prerequisite = Prerequisite::directory,
              .describe_reply = describe_requests,
              .format_reply = format_requests};
    case CommandKind::reject_contact_request:
      return {.name = "reject_contact_request",
              .summary = "Reject a user's contact request",
              .parameters = {&user},
              .handler = Handler::inbox,
              .prerequisite = Prerequisite::directory};
    case CommandKind::list_missed_calls:
      return {.name = "list_missed_calls",
              .summary = "List the missed calls",
              .handler = Handler::inbox,
              .prerequisite = Prerequisite::directory,
              .describe_reply = describe_missed_calls,
              .format_reply = format_missed_calls};
    case CommandKind::clear_missed_calls:
      return {.name = "clear_missed_calls",
              .summary = "Erase the missed calls",
              .handler = Handler::inbox,
              .prerequisite = Prerequisite::directory};
    case CommandKind::set_call_policy:
      return {.name = "set_call_policy",
              .summary = "Accept calls from anyone, or only from contacts",
              .parameters = {&policy},
              .handler = Handler::presence,
              .prerequisite = Prerequisite::directory};
    case CommandKind::call:
      return {
          .name = "call",
          .summary = "Place a call",
          .parameters = {&user},
          .optional_parameter = &call_id,
          .handler = Handler::calls,
          .prerequisite = Prerequisite::session,
          .describe_reply = [](const Reply& reply) -> Json { return {{"call_id", reply.call_id}}; },
          .format_reply = [](const Reply&) -> std::string { return "Ringing."; }};
    case CommandKind::answer:
      return describe_call_control("answer", "Answer the ringing call");
    case CommandKind::reject:
      return {.name = "reject",
              .summary = "Reject the ringing call, optionally as busy",
              .parameters = {&call_id},
              .optional_parameter = &rejection_cause,
              .handler = Handler::calls,
              .prerequisite = Prerequisite::none};
    case CommandKind::hang_up:
      return describe_call_control("hang_up", "End the call, or cancel the dial");
    case CommandKind::set_mute:
      return describe_call_control("set_mute", "Send no audio, or send it again",
                                   {&call_id, &muted});
    case CommandKind::set_hold:
      return describe_call_control("set_hold", "Hold or resume the call", {&call_id, &held});
    case CommandKind::get_call_report:
      return {.name = "get_call_report",
              .summary = "Show the steps, paths and quality of a recent call",
              .parameters = {&call_id},
              .handler = Handler::status,
              .prerequisite = Prerequisite::none,
              .describe_reply = describe_call_report,
              .format_reply = format_call_report};
  }
  return {};
}

std::vector<CommandDescription> build_table() {
  std::vector<CommandDescription> table;
  for (CommandKind kind{}; !describe_command(kind).name.empty();
       kind = static_cast<CommandKind>(table.size())) {
    table.emplace_back(describe_command(kind)).kind = kind;
  }
  CEDARLINE_CHECK(table.size() <= command_kinds_max);
  return table;
}

}  // namespace

bool CommandDescription::has_parameter(const Parameter& parameter) const {
  return std::ranges::count(parameters, &parameter) > 0;
}

std::span<const CommandDescription> get_commands() {
  // It is never destroyed, because a client's threads may outlive the static objects.
  static const auto* const table = new std::vector(build_table());
  return *table;
}

const CommandDescription& get_description(CommandKind kind) {
  CEDARLINE_CHECK(to_underlying(kind) < get_commands().size());
  return get_commands()[to_underlying(kind)];
}

Result<const CommandDescription*> find_command(std::string_view name) {
  const auto match = std::ranges::find(get_commands(), name, &CommandDescription::name);
  if (match == get_commands().end()) {
    return make_error(ErrorCode::invalid_argument, "unknown command " + quote_excerpt(name));
  }
  return &*match;
}

}  // namespace api

std::string_view to_string(CommandKind value) { return api::get_description(value).name; }

}  // namespace cedarline
