// Each event of a client, described once for the console, JSON, C++ and C interfaces.
#pragma once

#include "api/command_table.hpp"

namespace cedarline::api {

struct EventDescription {
  std::string_view name;
  /// The JSON fields, besides `event` and `time_ns`.
  Json (*describe_event)(const Event& event) = nullptr;
  /// The console's text. Text that another user has chosen must be quoted.
  std::string (*format_event)(const Event& event) = nullptr;
};

EventDescription get_description(EventKind kind);

inline std::string format_text_event(const Event& event) {
  return get_description(event.kind).format_event(event);
}

}  // namespace cedarline::api
