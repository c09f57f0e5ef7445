#include "console/text_output.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/ids.hpp"
#include "console/command_syntax.hpp"

namespace cedarline::console {
namespace {

std::string format_list(const std::vector<std::string>& elements) {
  return elements.empty() ? "none" : fmt::to_string(fmt::join(elements, ", "));
}

std::string format_session(const Status& status) {
  if (status.is_signed_in) {
    return fmt::format("signed in as {}, epoch {}, {}", status.user, to_underlying(status.epoch),
                       to_string(status.presence));
  }
  return status.user.empty() ? "signed out" : "signing in as " + status.user;
}

std::string format_call_quality(const std::optional<CallQuality>& quality) {
  if (!quality) {
    return {};
  }
  return fmt::format(
      "Call:         {:.1f}% loss, round trip {}\n", 100 * quality->loss_rate,
      quality->round_trip ? fmt::format("{} ms", quality->round_trip->count() / 1000) : "unknown");
}

std::string format_status(const Status& status) {
  return fmt::format(
      "Session:      {}\n"
      "Address:      {}\n"
      "Role:         {}, with {} primary clients\n"
      "Supernodes:   {}{}\n"
      "Relays:       {}{}\n"
      "{}Audio frames: {} sent, {} received\n"
      "Dropped:      {} malformed and {} unauthenticated datagrams",
      format_session(status), status.local_address, to_string(status.role),
      status.primary_client_count, format_list(status.supernodes),
      status.is_callable ? "" : " (not callable)", format_list(status.relays),
      status.is_call_direct ? " (the call is direct)" : "",
      format_call_quality(status.call_quality), status.sent_audio_frame_count,
      status.received_audio_frame_count, status.malformed_datagram_count,
      status.unauthenticated_datagram_count);
}

std::string format_contacts(const Reply& reply) {
  std::string text = fmt::format("Contacts: {}{}", reply.contacts.size(),
                                 reply.is_cached ? " (cached: the directory is unreachable)" : "");
  for (const Contact& contact : reply.contacts) {
    text += fmt::format("\n  {:<8} {}", to_string(contact.presence), contact.user);
  }
  return reply.blocked_users.empty() ? text
                                     : text + "\nBlocked: " + format_list(reply.blocked_users);
}

}  // namespace

std::string format_help() {
  std::string text;
  for (const CommandSyntax& syntax : get_command_syntaxes()) {
    std::string usage(to_string(syntax.kind));
    for (const Parameter parameter : syntax.parameters) {
      if (!is_secret(parameter) && parameter != Parameter::call_id) {
        usage += ' ' + absl::AsciiStrToUpper(std::string(get_enum_name(parameter)));
      }
    }
    if (syntax.optional_parameter == Parameter::presence) {
      usage += " [PRESENCE]";
    }
    if (!syntax.parameters_with_token.empty()) {
      usage += " [--token]";
    }
    text += fmt::format("  {:<34} {}\n", usage, syntax.summary);
  }
  return text + fmt::format("  {:<34} Exit", "quit");
}

std::string format_text_error(const Error& error) {
  std::string text = fmt::format("{} ({})", error.message, to_string(error.code));
  if (error.cause) {
    text += fmt::format("; cause {}", to_string(*error.cause));
  }
  if (error.retry_after > 0ms) {
    text += fmt::format("; retry after {} ms", error.retry_after.count());
  }
  return text;
}

std::string format_text_reply(CommandKind kind, const Reply& reply) {
  if (reply.error) {
    const std::string call_id =
        kind == CommandKind::call ? fmt::format("; call_id {}", to_underlying(reply.call_id)) : "";
    return "Error: " + format_text_error(*reply.error) + call_id;
  }
  switch (kind) {
    case CommandKind::create_account:
      return "Account created. Use sign_in to sign in.";
    case CommandKind::get_status:
      return format_status(reply.status);
    case CommandKind::get_profile:
      return "Display name: " + quote_excerpt(reply.display_name);
    case CommandKind::list_contacts:
      return format_contacts(reply);
    case CommandKind::call:
      return "Ringing.";
    default:
      return "OK";
  }
}

std::string format_text_event(const Event& event) {
  switch (event.kind) {
    case EventKind::signed_in:
      return fmt::format("Signed in as {}.", event.user);
    case EventKind::sign_in_refused:
      return "Sign-in refused: " + format_text_error(event.error);
    case EventKind::superseded:
      return "Signed out: the user has signed in on another device.";
    case EventKind::ringing:
      return fmt::format("{} is calling. Type answer or reject.", event.user);
    case EventKind::call_connected:
      return fmt::format("Connected to {}. Type hang_up to end the call.", event.user);
    case EventKind::call_ended:
      return fmt::format("Call ended: {}.", to_string(event.reason));
    case EventKind::presence_changed:
      return fmt::format("{} is {}.", event.user, to_string(event.presence));
    case EventKind::role_changed:
      return fmt::format("This peer's role is now {}.", to_string(event.role));
  }
  return {};
}

}  // namespace cedarline::console
