#include "harness/scenario/formatter.hpp"

#include <ranges>
#include <sstream>

#include <fmt/format.h>
#include <toml++/toml.h>

namespace cedarline::harness {
namespace {

void insert_missing_keys(toml::table& target, const toml::table& defaults) {
  for (const auto& [key, value] : defaults) {
    const auto [entry, is_new] = target.insert(key, value);
    if (!is_new && value.is_table()) {
      insert_missing_keys(*entry->second.as_table(), *value.as_table());
    }
  }
}

Duration get_maximum(Duration duration) { return duration; }
Duration get_maximum(DurationRange range) { return range.max; }

}  // namespace

std::string format_resolved_toml(std::string_view scenario_text, std::string_view defaults_text,
                                 const std::vector<std::size_t>& omitted_events) {
  toml::table defaults = toml::parse(defaults_text);
  defaults.erase("event");
  defaults.erase("expect");
  toml::table scenario = toml::parse(scenario_text);
  insert_missing_keys(scenario, defaults);
  for (const std::size_t index : std::views::reverse(omitted_events)) {
    toml::array& events = *scenario["event"].as_array();
    events.erase(events.cbegin() + static_cast<std::ptrdiff_t>(index));
  }
  std::ostringstream text;
  text << scenario << '\n';
  return text.str();
}

EventDescription describe_event(const ScenarioEvent& event) {
  EventDescription description{std::string(event_kind_names.at(event.action.index()))};
  std::visit(
      [&]<typename Action>(const Action& action) {
        if constexpr (requires { action.victims; }) {
          description.label += fmt::format(" {:g}%", 100 * action.victims.fraction);
        }
        if constexpr (requires { action.duration; }) {
          description.duration = get_maximum(action.duration);
        }
        if constexpr (std::is_same_v<Action, RestartEvent>) {
          description.duration = action.window;
        } else if constexpr (std::is_same_v<Action, CallSurgeEvent>) {
          description.label += fmt::format(" x{:g}", action.multiplier);
        } else if constexpr (std::is_same_v<Action, DirectoryFaultEvent>) {
          description.label +=
              fmt::format(" {} {}", get_enum_name(action.fault), get_enum_name(action.target));
        } else if constexpr (std::is_same_v<Action, RegionSplitEvent>) {
          description.label += fmt::format(" {}", action.region);
        }
      },
      event.action);
  return description;
}

}  // namespace cedarline::harness
