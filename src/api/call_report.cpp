#include "api/call_report.hpp"

#include <fmt/chrono.h>
#include <nlohmann/json.hpp>

#include "api/replies.hpp"
#include "base/ids.hpp"

namespace cedarline::api {
namespace {

template <typename Enum>
Json describe_enumerator(const std::optional<Enum>& value) {
  return value ? Json(to_string(*value)) : Json();
}

std::string_view get_path_type(const CallPath& path) {
  if (path.is_direct) {
    return "direct";
  }
  return path.relay.empty() ? "none" : "relay";
}

std::string format_start_time(const CallReport& report) {
  return fmt::format("{:%FT%TZ}",
                     fmt::gmtime(std::chrono::system_clock::to_time_t(report.start_time)));
}

std::string format_outcome(const CallReport& report) {
  if (report.error) {
    return fmt::format("failed ({}){}", to_string(*report.error),
                       report.cause ? fmt::format("; cause {}", to_string(*report.cause)) : "");
  }
  return report.end_reason ? fmt::format("ended ({})", to_string(*report.end_reason))
                           : "in progress";
}

}  // namespace

Json describe_call_report(const Reply& reply) {
  const CallReport& report = reply.call_report;
  Json steps = Json::array();
  for (const CallStep& step : report.steps) {
    steps.push_back({{"name", step.name}, {"time_ms", step.time.count()}});
  }
  Json paths = Json::array();
  for (const CallPath& path : report.paths) {
    paths.push_back({{"type", get_path_type(path)},
                     {"relay", path.relay.empty() ? Json() : Json(path.relay)},
                     {"time_ms", path.time.count()}});
  }
  return {{"call_id", report.call_id},
          {"user", report.user},
          {"direction", report.is_incoming ? "incoming" : "outgoing"},
          {"time", format_start_time(report)},
          {"failure", describe_enumerator(report.error)},
          {"cause", describe_enumerator(report.cause)},
          {"end_reason", describe_enumerator(report.end_reason)},
          {"steps", std::move(steps)},
          {"paths", std::move(paths)},
          {"loss_rate", describe_loss_rate(report.quality)},
          {"round_trip_ms", describe_round_trip(report.quality)}};
}

std::string format_call_report(const Reply& reply) {
  const CallReport& report = reply.call_report;
  std::string text = fmt::format("Call {} {} {} at {}: {}", to_underlying(report.call_id),
                                 report.is_incoming ? "from" : "to", report.user,
                                 format_start_time(report), format_outcome(report));
  for (const CallStep& step : report.steps) {
    text += fmt::format("\n{:>8} ms  {}", step.time.count(), step.name);
  }
  for (const CallPath& path : report.paths) {
    text += fmt::format("\nPath from {} ms: {}{}{}", path.time.count(), get_path_type(path),
                        path.relay.empty() ? "" : " ", path.relay);
  }
  return report.quality ? text + "\nAudio: " + format_call_quality(*report.quality) : text;
}

}  // namespace cedarline::api
