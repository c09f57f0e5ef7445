#include "client/json_protocol.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "api/event_table.hpp"
#include "api/quoting.hpp"
#include "api/replies.hpp"
#include "base/ids.hpp"
#include "base/retry_after.hpp"
#include "config/json_object.hpp"

namespace cedarline::client {
namespace {

using InputJson = nlohmann::json;
using OutputJson = api::Json;

/// Finds the text of a valid id, also in a line that is cut off or malformed further on.
class IdScanner final : public InputJson::json_sax_t {
 public:
  std::optional<std::string> id;

  bool null() override { return !is_at_id_; }
  bool boolean(bool) override { return !is_at_id_; }
  bool number_integer(number_integer_t value) override { return handle_value(value); }
  bool number_unsigned(number_unsigned_t value) override { return handle_value(value); }
  bool string(string_t& value) override { return handle_value(value); }
  bool binary(binary_t&) override { return false; }
  bool start_object(std::size_t) override { return enter_container(); }
  bool end_object() override { return --depth_ > 0; }
  bool start_array(std::size_t) override { return enter_container(); }
  bool end_array() override { return --depth_ > 0; }
  bool parse_error(std::size_t, const std::string&, const InputJson::exception&) override {
    return false;
  }
  bool key(string_t& name) override {
    is_at_id_ = depth_ == 1 && name == "id";
    return true;
  }
  // A double does not hold every number.
  bool number_float(number_float_t, const string_t& text) override {
    if (is_at_id_) {
      // The lexer has replaced the decimal point by that of the application's locale.
      std::string number = text;
      if (const auto index = number.find_first_not_of("0123456789+-eE");
          index != std::string::npos) {
        number[index] = '.';
      }
      id = std::move(number);
    }
    return !is_at_id_;
  }

 private:
  bool enter_container() {
    ++depth_;
    return !is_at_id_;
  }

  bool handle_value(const InputJson& value) {
    if (is_at_id_) {
      id = value.dump(-1, ' ', /*ensure_ascii=*/true);
    }
    return !is_at_id_;
  }

  std::size_t depth_ = 0;
  bool is_at_id_ = false;
};

tl::unexpected<Error> make_argument_error(std::string message) {
  return make_error(ErrorCode::invalid_argument, std::move(message));
}

/// Removes the member `name` from `request` and returns its text.
Result<std::string> take_member(InputJson& request, const std::string& name,
                                std::string_view type = "string") {
  const auto member = request.find(name);
  if (member == request.end()) {
    return make_argument_error(fmt::format("the request has no \"{}\"", name));
  }
  if (member->type_name() != type) {
    return make_argument_error(
        fmt::format("\"{}\" must be a {}, not of type {}", name, type, member->type_name()));
  }
  std::string text = member->is_string() ? member->get<std::string>() : member->dump();
  request.erase(member);
  return text;
}

Result<Command> parse_arguments(const api::CommandDescription& description, InputJson& request) {
  Command command{.kind = description.kind};
  auto parameters = request.contains("token") && !description.parameters_with_token.empty()
                        ? description.parameters_with_token
                        : description.parameters;
  if (description.optional_parameter != nullptr &&
      request.contains(description.optional_parameter->name)) {
    parameters.push_back(description.optional_parameter);
  }
  for (const api::Parameter* parameter : parameters) {
    const Result<> result =
        take_member(request, std::string(parameter->name), parameter->get_json_type())
            .and_then(
                [&](const std::string& text) { return parameter->set_argument(command, text); });
    if (!result) {
      return tl::unexpected(result.error());
    }
  }
  if (!request.empty()) {
    return make_argument_error(fmt::format("unknown key {} for command {}",
                                           api::quote_excerpt(request.begin().key()),
                                           to_string(command.kind)));
  }
  return command;
}

Result<Command> parse_command(InputJson& request) {
  const auto description = take_member(request, "command").and_then(api::find_command);
  if (!description) {
    return tl::unexpected(description.error());
  }
  return parse_arguments(**description, request).map_error([&](const Error& error) {
    return add_missing_retry_after((*description)->kind, error);
  });
}

std::optional<CallId> find_dialled_call_id(const InputJson& request) {
  if (request.value("command", InputJson()) != "call") {
    return std::nullopt;
  }
  const InputJson call_id = request.value("call_id", InputJson());
  return CallId{call_id.is_number_unsigned() ? call_id.get<std::uint64_t>() : 0};
}

Result<Command> parse_line(std::string_view line, IdRule id_rule, bool has_id,
                           std::optional<CallId>& call_id) {
  if (line.size() > line_size_max) {
    return make_error(ErrorCode::limit_exceeded,
                      fmt::format("the line exceeds the limit of {} bytes", line_size_max));
  }
  return config::parse_json_object(line).and_then([&](InputJson request) -> Result<Command> {
    call_id = find_dialled_call_id(request);
    if (!has_id && (id_rule == IdRule::required || request.contains("id"))) {
      return make_argument_error("the request needs an \"id\" that is a number or a string");
    }
    request.erase("id");
    return parse_command(request);
  });
}

/// `head` has the line's first members. Merging them with `fields` would copy a list of contacts.
std::string format_line(std::string_view head, const OutputJson& fields) {
  std::string line = fields.empty() ? "{}"
                                    : fields.dump(-1, ' ', /*ensure_ascii=*/true,
                                                  OutputJson::error_handler_t::replace);
  line.insert(1, fmt::format("{}{}", head, fields.empty() ? "" : ","));
  return line;
}

std::string format_reply_line(const std::string& id, bool is_ok, const OutputJson& fields) {
  return format_line(fmt::format(R"("id":{},"ok":{})", id, is_ok), fields);
}

std::string format_event_line(std::string_view name, std::chrono::nanoseconds time,
                              const OutputJson& fields) {
  return format_line(fmt::format(R"("event":"{}","time_ns":{})", name, time.count()), fields);
}

}  // namespace

JsonRequest parse_json_request(std::string_view line, IdRule id_rule) {
  IdScanner scanner;
  InputJson::sax_parse(line, &scanner);
  JsonRequest request{.id = scanner.id.value_or("null")};
  request.command = parse_line(line, id_rule, scanner.id.has_value(), request.call_id);
  // The line may not be JSON.
  request.is_malformed_sign_in = !request.command && line.find(R"("sign_in")") != line.npos;
  return request;
}

std::optional<Command> JsonRequest::take_command() {
  if (command) {
    return std::exchange(*command, {.kind = command->kind});
  }
  return is_malformed_sign_in ? std::optional(api::make_invalid_sign_in()) : std::nullopt;
}

std::string JsonRequest::format_reply(const Reply& reply) const {
  return command ? format_json_reply(id, command->kind, reply)
                 : format_json_error(id, command.error(), call_id);
}

std::string format_json_error(const std::string& id, const Error& error,
                              std::optional<CallId> call_id) {
  OutputJson fields = api::describe_error(error);
  if (call_id) {
    fields["call_id"] = to_underlying(*call_id);
  }
  return format_reply_line(id, false, fields);
}

std::string format_json_reply(const std::string& id, CommandKind kind, const Reply& reply) {
  if (reply.error) {
    return format_json_error(
        id, *reply.error, kind == CommandKind::call ? std::optional(reply.call_id) : std::nullopt);
  }
  const auto describe_reply = api::get_description(kind).describe_reply;
  return format_reply_line(
      id, true, describe_reply != nullptr ? describe_reply(reply) : OutputJson::object());
}

std::string format_json_event(const Event& event) {
  return format_event_line(to_string(event.kind), event.time,
                           api::get_description(event.kind).describe_event(event));
}

std::string format_json_warning(std::chrono::nanoseconds time, const std::string& message) {
  return format_event_line("warning", time, {{"message", message}});
}

}  // namespace cedarline::client
