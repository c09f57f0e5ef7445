#include "console/json_protocol.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/ids.hpp"
#include "base/retry_after.hpp"
#include "config/json_object.hpp"
#include "console/command_syntax.hpp"
#include "console/terminal.hpp"

namespace cedarline::console {
namespace {

using InputJson = nlohmann::json;
using OutputJson = nlohmann::ordered_json;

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
      id = text;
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
                                bool is_number = false) {
  const auto member = request.find(name);
  if (member == request.end()) {
    return make_argument_error(fmt::format("the request has no \"{}\"", name));
  }
  if (is_number ? !member->is_number() : !member->is_string()) {
    return make_argument_error(fmt::format("\"{}\" must be a {}, not of type {}", name,
                                           is_number ? "number" : "string", member->type_name()));
  }
  std::string text = is_number ? member->dump() : member->get<std::string>();
  request.erase(member);
  return text;
}

Result<Command> parse_arguments(const CommandSyntax& syntax, InputJson& request) {
  Command command{.kind = syntax.kind};
  std::vector<Parameter> parameters =
      request.contains("token") && !syntax.parameters_with_token.empty()
          ? syntax.parameters_with_token
          : syntax.parameters;
  if (syntax.optional_parameter && request.contains(get_enum_name(*syntax.optional_parameter))) {
    parameters.push_back(*syntax.optional_parameter);
  }
  for (const Parameter parameter : parameters) {
    const Result<> result =
        take_member(request, std::string(get_enum_name(parameter)), parameter == Parameter::call_id)
            .and_then([&](std::string text) {
              return set_argument(command, parameter, std::move(text));
            });
    if (!result) {
      return tl::unexpected(result.error());
    }
  }
  if (!request.empty()) {
    return make_argument_error(fmt::format("unknown key {} for command {}",
                                           quote_excerpt(request.begin().key()),
                                           to_string(command.kind)));
  }
  return command;
}

Result<Command> parse_command(InputJson& request) {
  const auto syntax = take_member(request, "command").and_then(find_command_syntax);
  if (!syntax) {
    return tl::unexpected(syntax.error());
  }
  return parse_arguments(**syntax, request).map_error([&](const Error& error) {
    return add_missing_retry_after((*syntax)->kind, error);
  });
}

std::optional<CallId> find_dialled_call_id(const InputJson& request) {
  if (request.value("command", InputJson()) != "call") {
    return std::nullopt;
  }
  const InputJson call_id = request.value("call_id", InputJson());
  return CallId{call_id.is_number_unsigned() ? call_id.get<std::uint64_t>() : 0};
}

Result<Command> parse_line(std::string_view line, bool has_id, std::optional<CallId>& call_id) {
  if (line.size() > line_size_max) {
    return make_error(ErrorCode::limit_exceeded,
                      fmt::format("the line exceeds the limit of {} bytes", line_size_max));
  }
  return config::parse_json_object(line).and_then([&](InputJson request) -> Result<Command> {
    call_id = find_dialled_call_id(request);
    if (!has_id) {
      return make_argument_error("the request needs an \"id\" that is a number or a string");
    }
    request.erase("id");
    return parse_command(request);
  });
}

OutputJson describe_error(const Error& error) {
  OutputJson fields{{"error", to_string(error.code)},
                    {"message", error.message},
                    {"retry_after_ms", error.retry_after.count()}};
  if (error.cause) {
    fields["cause"] = to_string(*error.cause);
  }
  return fields;
}

OutputJson describe_status(const Status& status) {
  const std::optional<CallQuality>& quality = status.call_quality;
  return {{"user", status.user},
          {"signed_in", status.is_signed_in},
          {"callable", status.is_callable},
          {"epoch", to_underlying(status.epoch)},
          {"presence", to_string(status.presence)},
          {"role", to_string(status.role)},
          {"address", status.local_address},
          {"supernodes", status.supernodes},
          {"primary_clients", status.primary_client_count},
          {"uplink_kbps", status.uplink_kbps},
          {"call_is_direct", status.is_call_direct},
          {"call_loss_rate", quality ? OutputJson(quality->loss_rate) : OutputJson()},
          {"call_round_trip_ms",
           quality && quality->round_trip
               ? OutputJson(static_cast<double>(quality->round_trip->count()) / 1e3)
               : OutputJson()},
          {"relays", status.relays},
          {"audio_frames_sent", status.sent_audio_frame_count},
          {"audio_frames_received", status.received_audio_frame_count},
          {"malformed_datagrams", status.malformed_datagram_count},
          {"unauthenticated_datagrams", status.unauthenticated_datagram_count}};
}

OutputJson describe_result(CommandKind kind, const Reply& reply) {
  switch (kind) {
    case CommandKind::sign_in:
      return {{"epoch", to_underlying(reply.epoch)}};
    case CommandKind::call:
      return {{"call_id", to_underlying(reply.call_id)}};
    case CommandKind::get_profile:
      return {{"display_name", reply.display_name}};
    case CommandKind::get_status:
      return describe_status(reply.status);
    case CommandKind::list_contacts: {
      OutputJson contacts = OutputJson::array();
      for (const Contact& contact : reply.contacts) {
        contacts.push_back({{"user", contact.user}, {"presence", to_string(contact.presence)}});
      }
      if (reply.is_cached) {
        return {{"contacts", std::move(contacts)}, {"cached", true}};
      }
      return {{"contacts", std::move(contacts)}, {"blocked_users", reply.blocked_users}};
    }
    default:
      return OutputJson::object();
  }
}

OutputJson describe_event(const Event& event) {
  switch (event.kind) {
    case EventKind::signed_in:
      return {{"user", event.user}, {"epoch", to_underlying(event.epoch)}};
    case EventKind::sign_in_refused: {
      OutputJson fields = describe_error(event.error);
      fields["user"] = event.user;
      return fields;
    }
    case EventKind::superseded:
      return {{"epoch", to_underlying(event.epoch)}};
    case EventKind::ringing:
      return {{"call_id", to_underlying(event.call_id)},
              {"user", event.user},
              {"epoch", to_underlying(event.epoch)}};
    case EventKind::call_connected:
      return {{"call_id", to_underlying(event.call_id)}, {"user", event.user}};
    case EventKind::call_ended:
      return {{"call_id", to_underlying(event.call_id)}, {"reason", to_string(event.reason)}};
    case EventKind::presence_changed:
      return {{"user", event.user}, {"presence", to_string(event.presence)}};
    case EventKind::role_changed:
      return {{"role", to_string(event.role)}};
  }
  return OutputJson::object();
}

std::string format_line(OutputJson line, const OutputJson& fields) {
  line.update(fields);
  return line.dump(-1, ' ', /*ensure_ascii=*/true, OutputJson::error_handler_t::replace);
}

std::string format_reply_line(const std::string& id, bool is_ok, const OutputJson& fields) {
  return fmt::format("{{\"id\":{},{}", id, format_line({{"ok", is_ok}}, fields).substr(1));
}

}  // namespace

JsonRequest parse_json_request(std::string_view line) {
  IdScanner scanner;
  InputJson::sax_parse(line, &scanner);
  JsonRequest request{.id = scanner.id.value_or("null")};
  request.command = parse_line(line, scanner.id.has_value(), request.call_id);
  return request;
}

std::string format_json_error(const std::string& id, const Error& error,
                              std::optional<CallId> call_id) {
  OutputJson fields = describe_error(error);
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
  return format_reply_line(id, true, describe_result(kind, reply));
}

std::string format_json_event(const Event& event) {
  return format_line({{"event", to_string(event.kind)}, {"time_ns", event.time.count()}},
                     describe_event(event));
}

std::string format_json_warning(std::chrono::nanoseconds time, const std::string& message) {
  return format_line({{"event", "warning"}, {"time_ns", time.count()}}, {{"message", message}});
}

}  // namespace cedarline::console
