#include "config/json_object.hpp"

#include <fmt/format.h>

namespace cedarline::config {
namespace {

using nlohmann::json;

tl::unexpected<Error> make_syntax_error(std::string_view found) {
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("expected a JSON object on each line, found {}", found));
}

}  // namespace

Result<json> parse_json_object(std::string_view line) try {
  // The parser takes it for the end of the input.
  if (const std::size_t offset = line.find('\0'); offset != std::string_view::npos) {
    return make_syntax_error(fmt::format("a NUL at byte {}", offset + 1));
  }
  std::size_t key_count = 0;
  json last_key;
  json object = json::parse(line, [&](int depth, json::parse_event_t event, json& value) {
    // With a callback, the parser needs quadratic time for an array of objects.
    if (event == json::parse_event_t::object_start && depth > 0) {
      throw InputError(
          "an object inside a value" +
          (key_count == 0 ? "" : fmt::format(" of {:.64}", last_key.dump(-1, ' ', true))));
    }
    // Copying, comparing and printing a value are recursive.
    if (event == json::parse_event_t::array_start && depth >= json_depth_max) {
      throw InputError(fmt::format("arrays nested over {} levels deep", json_depth_max));
    }
    if (event == json::parse_event_t::key && depth == 1) {
      ++key_count;
      last_key = value;
    }
    return true;
  });
  if (!object.is_object()) {
    return make_syntax_error(object.type_name());
  }
  if (object.size() != key_count) {
    return make_syntax_error("a repeated key");
  }
  return object;
} catch (const InputError& error) {
  return make_syntax_error(error.what());
} catch (const json::parse_error& error) {
  return make_syntax_error(fmt::format("invalid JSON or UTF-8 at byte {}", error.byte));
} catch (const json::out_of_range&) {
  return make_error(ErrorCode::invalid_argument, "a JSON number is out of range");
}

}  // namespace cedarline::config
