#include "harness/history/record_codec.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <simdjson.h>

#include "base/result.hpp"
#include "base/variant.hpp"
#include "harness/history/header.hpp"
#include "harness/history/record_schema.hpp"

namespace cedarline::harness {
namespace {

using std::chrono::microseconds;

template <typename Value>
concept NamedEnum = requires { enum_names<Value>.size(); };

void append_key(std::string_view key, std::string& output) {
  output.append(",\"").append(key).append("\":");
}

template <typename Integer>
void append_integer(Integer value, std::string& output) {
  const fmt::format_int digits(value);
  output.append(digits.data(), digits.size());
}

/// A false flag and an absent value are left out.
template <typename Value>
void append_field(std::string_view key, const Value& value, std::string& output) {
  if constexpr (requires { value.has_value(); }) {
    if (value) {
      append_field(key, *value, output);
    }
  } else if constexpr (std::is_same_v<Value, bool>) {
    if (value) {
      append_key(key, output);
      output.append("true");
    }
  } else if constexpr (NamedEnum<Value>) {
    append_key(key, output);
    output.append("\"").append(get_enum_name(value)).append("\"");
  } else {
    append_key(key, output);
    append_integer(static_cast<std::uint64_t>(value), output);
  }
}

[[noreturn]] void throw_field_error(std::string_view key) {
  throw InputError(fmt::format("field \"{}\" is missing or has an invalid value", key));
}

template <typename Json>
Json get_field(simdjson::dom::object object, std::string_view key) {
  Json value{};
  if (object[key].get(value) != simdjson::SUCCESS) {
    throw_field_error(key);
  }
  return value;
}

bool has_field(simdjson::dom::object object, std::string_view key) {
  return object[key].error() == simdjson::SUCCESS;
}

template <typename Value>
void read_field(simdjson::dom::object object, std::string_view key, Value& value) {
  if constexpr (requires { value.has_value(); }) {
    if (has_field(object, key)) {
      read_field(object, key, value.emplace());
    }
  } else if constexpr (std::is_same_v<Value, bool>) {
    value = has_field(object, key) && get_field<bool>(object, key);
  } else if constexpr (NamedEnum<Value>) {
    const auto enumerator = parse_enum<Value>(get_field<std::string_view>(object, key));
    if (!enumerator) {
      throw_field_error(key);
    }
    value = *enumerator;
  } else {
    const auto integer = get_field<std::uint64_t>(object, key);
    value = static_cast<Value>(integer);
    if (static_cast<std::uint64_t>(value) != integer) {
      throw_field_error(key);
    }
  }
}

Duration read_time(simdjson::dom::object object, Duration previous_time) {
  const bool is_delta = !has_field(object, "time_us") && has_field(object, "delta_us");
  const std::string_view key = is_delta ? "delta_us" : "time_us";
  const auto origin = std::chrono::floor<microseconds>(is_delta ? previous_time : Duration{});
  const microseconds value(get_field<std::int64_t>(object, key));
  constexpr auto time_max = std::chrono::floor<microseconds>(history_time_max);
  if (value < -time_max - origin || value > time_max - origin) {
    throw_field_error(key);
  }
  return origin + value;
}

std::string_view get_type_name(const Record::Body& body) {
  return std::visit([]<typename Body>(const Body&) { return record::schema<Body>.type; }, body);
}

/// Calls visitor(name, value) for each field of the alternative that `variant` holds.
template <typename Variant, typename Visitor>
void visit_fields(Variant& variant, const Visitor& visitor) {
  std::visit(
      [&]<typename Body>(Body& body) {
        std::apply([&](const auto&... fields) { (visitor(fields.name, body.*fields.member), ...); },
                   record::schema<std::remove_const_t<Body>>.fields);
      },
      variant);
}

}  // namespace

void append_record_line(const Record& record, std::string& output,
                        std::optional<Duration> previous_time) {
  output.append(previous_time ? "{\"delta_us\":" : "{\"time_us\":");
  const auto origin = std::chrono::floor<microseconds>(previous_time.value_or(Duration{}));
  append_integer((std::chrono::floor<microseconds>(record.time) - origin).count(), output);
  if (record.device != no_device) {
    append_field("device", record.device, output);
  }
  output.append(",\"type\":\"").append(get_type_name(record.body)).append("\"");
  visit_fields(record.body,
               [&](std::string_view key, const auto& value) { append_field(key, value, output); });
  output.append("}\n");
}

struct RecordParser::State {
  simdjson::dom::parser parser;
  absl::flat_hash_map<std::string_view, Record::Body> bodies_by_type;
};

RecordParser::RecordParser() : state_(std::make_unique<State>()) {
  for (std::size_t index = 0; index < std::variant_size_v<Record::Body>; ++index) {
    const auto body = make_variant<Record::Body>(index);
    state_->bodies_by_type.emplace(get_type_name(body), body);
  }
}

RecordParser::~RecordParser() = default;

Record RecordParser::parse_line(std::string_view line, Duration previous_time) {
  simdjson::dom::object object;
  if (const auto error = state_->parser.parse(line.data(), line.size()).get(object)) {
    throw InputError(fmt::format("not a JSON object: {}", simdjson::error_message(error)));
  }
  const auto body = state_->bodies_by_type.find(get_field<std::string_view>(object, "type"));
  if (body == state_->bodies_by_type.end()) {
    throw_field_error("type");
  }
  Record record{read_time(object, previous_time), no_device, body->second};
  if (has_field(object, "device")) {
    read_field(object, "device", record.device);
  }
  visit_fields(record.body,
               [&](std::string_view key, auto& value) { read_field(object, key, value); });
  return record;
}

}  // namespace cedarline::harness
