#include "api/event_table.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "api/inbox_replies.hpp"
#include "api/replies.hpp"

namespace cedarline {

// The compiler reports an EventKind that has no row.
api::EventDescription api::get_description(EventKind kind) {
  switch (kind) {
    case EventKind::signed_in:
      return {
          "signed_in",
          [](const Event& event) -> Json { return {{"user", event.user}, {"epoch", event.epoch}}; },
          [](const Event& event) { return fmt::format("Signed in as {}.", event.user); }};
    case EventKind::sign_in_refused:
      return {"sign_in_refused",
              [](const Event& event) {
                Json fields = describe_error(event.error);
                fields["user"] = event.user;
                return fields;
              },
              [](const Event& event) { return "Sign-in refused: " + format_error(event.error); }};
    case EventKind::superseded:
      return {"superseded", [](const Event& event) -> Json { return {{"epoch", event.epoch}}; },
              [](const Event&) -> std::string {
                return "Signed out: the user has signed in on another device.";
              }};
    case EventKind::ringing:
      return {"ringing",
              [](const Event& event) -> Json {
                return {{"call_id", event.call_id},
                        {"user", event.user},
                        {"display_name", event.display_name},
                        {"epoch", event.epoch}};
              },
              [](const Event& event) {
                return fmt::format("{} is calling. Type answer or reject.",
                                   format_user(event.user, event.display_name));
              }};
    case EventKind::call_connected:
      return {"call_connected",
              [](const Event& event) -> Json {
                return {{"call_id", event.call_id}, {"user", event.user}};
              },
              [](const Event& event) {
                return fmt::format("Connected to {}. Type hang_up to end the call.", event.user);
              }};
    case EventKind::call_ended:
      return {"call_ended",
              [](const Event& event) -> Json {
                Json fields{{"call_id", event.call_id}, {"reason", to_string(event.reason)}};
                if (event.error.code == ErrorCode::busy) {
                  fields["cause"] = "busy";
                }
                return fields;
              },
              [](const Event& event) {
                return fmt::format("Call ended: {}{}.", to_string(event.reason),
                                   event.error.code == ErrorCode::busy ? " (busy)" : "");
              }};
    case EventKind::call_held:
      return {"call_held",
              [](const Event& event) -> Json {
                return {{"call_id", event.call_id}, {"held", event.is_held}};
              },
              [](const Event& event) -> std::string {
                return event.is_held ? "The other end holds the call."
                                     : "The other end has resumed the call.";
              }};
    case EventKind::presence_changed:
      return {"presence_changed",
              [](const Event& event) -> Json {
                return {{"user", event.user}, {"presence", to_string(event.presence)}};
              },
              [](const Event& event) {
                return fmt::format("{} is {}.", event.user, to_string(event.presence));
              }};
    case EventKind::missed_call:
      return {"missed_call",
              [](const Event& event) { return describe_missed_call(event.missed_call); },
              [](const Event& event) {
                return "Missed call: " + format_missed_call(event.missed_call);
              }};
    case EventKind::contact_request:
      return {"contact_request",
              [](const Event& event) -> Json {
                return {{"user", event.user}, {"display_name", event.display_name}};
              },
              [](const Event& event) {
                return fmt::format(
                    "Contact request from {}. Type add_contact or reject_contact_request.",
                    format_user(event.user, event.display_name));
              }};
    case EventKind::role_changed:
      return {"role_changed",
              [](const Event& event) -> Json { return {{"role", to_string(event.role)}}; },
              [](const Event& event) {
                return fmt::format("This peer's role is now {}.", to_string(event.role));
              }};
  }
  return {};
}

std::string_view to_string(EventKind value) { return api::get_description(value).name; }

}  // namespace cedarline
