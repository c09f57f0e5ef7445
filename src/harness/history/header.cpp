#include "harness/history/header.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/result.hpp"

namespace cedarline::harness {
namespace {

constexpr std::string_view format_name = "cedarline-history";

std::int64_t read_integer(const nlohmann::json& object, const char* key, std::int64_t min,
                          std::int64_t max) {
  const nlohmann::json& value = object.at(key);
  if (!value.is_number_integer() || value.get<std::int64_t>() < min ||
      value.get<std::int64_t>() > max) {
    throw InputError(fmt::format("\"{}\" must be an integer from {} to {}", key, min, max));
  }
  return value.get<std::int64_t>();
}

nlohmann::ordered_json format_clock(const HostClock& clock) {
  return {{"host_index", clock.host_index},
          {"clock_offset_ns", clock.offset.count()},
          {"clock_error_bound_ns", clock.error_bound.count()}};
}

HostClock read_clock(const nlohmann::json& object, std::uint32_t host_count) {
  const std::int64_t limit = history_time_max.count();
  return {static_cast<std::uint32_t>(read_integer(object, "host_index", 0, host_count - 1)),
          Duration(read_integer(object, "clock_offset_ns", -limit, limit)),
          Duration(read_integer(object, "clock_error_bound_ns", 0, Duration(1h).count()))};
}

HistoryHeader read_header(const nlohmann::json& object) {
  if (object.at("format").get<std::string>() != format_name) {
    throw InputError(fmt::format("\"format\" is not \"{}\"", format_name));
  }
  if (const auto version = read_integer(object, "version", 0, INT32_MAX);
      version != history_version) {
    throw InputError(fmt::format("the history has version {}, and this program reads version {}",
                                 version, history_version));
  }
  const auto host_count =
      static_cast<std::uint32_t>(read_integer(object, "host_count", 1, hosts_max));
  const HostClock clock = read_clock(object, host_count);
  HistoryHeader header{.runner = object.at("runner").get<std::string>(),
                       .scenario = object.at("scenario").get<std::string>(),
                       .host_index = clock.host_index,
                       .host_count = host_count,
                       .clock_offset = clock.offset,
                       .clock_error_bound = clock.error_bound};
  for (const nlohmann::json& host : object.at("merged_hosts")) {
    header.merged_hosts.push_back(read_clock(host, host_count));
  }
  return header;
}

}  // namespace

std::string format_header(const HistoryHeader& header) {
  nlohmann::ordered_json object{{"format", format_name},
                                {"version", history_version},
                                {"runner", header.runner},
                                {"host_count", header.host_count}};
  object.update(format_clock({header.host_index, header.clock_offset, header.clock_error_bound}));
  object["merged_hosts"] = nlohmann::ordered_json::array();
  for (const HostClock& clock : header.merged_hosts) {
    object["merged_hosts"].push_back(format_clock(clock));
  }
  object["scenario"] = header.scenario;
  return object.dump();
}

HistoryHeader parse_header(std::string_view line) {
  try {
    return read_header(nlohmann::json::parse(line));
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("not a history header: {}", error.what()));
  }
}

}  // namespace cedarline::harness
