#pragma once

#include <string>
#include <string_view>

#include "harness/scenario/scenario.hpp"

namespace cedarline::harness {

/// Returns `scenario_text` with every setting that it omits copied from `defaults_text`, so that it
/// keeps its meaning when the defaults change. Both are valid scenarios. The events at the
/// ascending indexes `omitted_events` are removed.
std::string format_resolved_toml(std::string_view scenario_text, std::string_view defaults_text,
                                 const std::vector<std::size_t>& omitted_events);

struct EventDescription {
  /// Such as "restart 30%".
  std::string label;
  /// How long the event keeps hitting victims, or its fault lasts.
  Duration duration{};
};

EventDescription describe_event(const ScenarioEvent& event);

}  // namespace cedarline::harness
