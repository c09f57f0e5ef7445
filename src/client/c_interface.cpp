// The functions of cedarline/cedarline.h. No exception leaves them.
#include <cstring>

#include <nlohmann/json.hpp>

#include "api/command_table.hpp"
#include "cedarline/cedarline.h"
#include "client/json_options.hpp"
#include "client/json_protocol.hpp"
#include "client/message_queue.hpp"
#include "runtime/clock.hpp"

namespace {

using namespace cedarline;

char* copy_string(const std::string& text) { return strdup(text.c_str()); }

ClientOptions add_handlers(ClientOptions options, client::MessageQueue& messages) {
  options.on_event = [&](const Event& event) {
    messages.push_event(client::format_json_event(event));
  };
  options.on_warning = [&](const std::string& message) {
    messages.push_event(
        client::format_json_warning(runtime::read_boot_clock().time_since_epoch(), message));
  };
  return options;
}

api::Json describe_parameters(const api::CommandDescription& command) {
  std::vector<const api::Parameter*> parameters = command.parameters;
  if (command.optional_parameter != nullptr) {
    parameters.push_back(command.optional_parameter);
  }
  if (!command.parameters_with_token.empty()) {
    parameters.push_back(&api::parameter::token);
  }
  api::Json descriptions = api::Json::array();
  for (const api::Parameter* parameter : parameters) {
    const bool is_required = command.has_parameter(*parameter) &&
                             (command.parameters_with_token.empty() ||
                              std::ranges::count(command.parameters_with_token, parameter) > 0);
    descriptions.push_back({{"name", parameter->name},
                            {"type", parameter->get_json_type()},
                            {"required", is_required}});
  }
  return descriptions;
}

template <typename Function>
int exchange_pcm_frame(const void* client, const void* samples, const Function& function) try {
  if (client == nullptr || samples == nullptr) {
    return CEDARLINE_INVALID_ARGUMENT;
  }
  return function() ? CEDARLINE_OK : CEDARLINE_NOT_CONNECTED;
} catch (const std::logic_error&) {
  return CEDARLINE_INVALID_ARGUMENT;
} catch (const std::exception&) {
  return CEDARLINE_INTERNAL_ERROR;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming): C's convention applies.
struct cedarline_client {
  explicit cedarline_client(const char* options)
      : client(add_handlers(client::parse_json_options(options), messages)) {}

  client::MessageQueue messages;
  Client client;
};

const char* cedarline_get_version() { return CEDARLINE_VERSION; }

char* cedarline_describe_commands() try {
  api::Json commands = api::Json::array();
  for (const api::CommandDescription& command : api::get_commands()) {
    commands.push_back({{"name", command.name},
                        {"summary", command.summary},
                        {"parameters", describe_parameters(command)}});
  }
  return copy_string(commands.dump());
} catch (const std::exception&) {
  return nullptr;
}

cedarline_client* cedarline_create_client(const char* options, char** error_message) try {
  if (error_message != nullptr) {
    *error_message = nullptr;
  }
  return new cedarline_client(options != nullptr ? options : "");
} catch (const std::exception& error) {
  if (error_message != nullptr) {
    *error_message = strdup(error.what());
  }
  return nullptr;
}

void cedarline_destroy_client(cedarline_client* client) { delete client; }

char* cedarline_execute_command(cedarline_client* client, const char* request) try {
  if (client == nullptr || request == nullptr) {
    return nullptr;
  }
  client::JsonRequest parsed = client::parse_json_request(request, client::IdRule::optional);
  const std::optional<Command> command = parsed.take_command();
  return copy_string(
      parsed.format_reply(command ? client->client.execute_command(*command) : Reply{}));
} catch (const std::exception&) {
  return nullptr;
}

int cedarline_submit_command(cedarline_client* client, const char* request) try {
  if (client == nullptr || request == nullptr) {
    return CEDARLINE_INVALID_ARGUMENT;
  }
  client::JsonRequest parsed = client::parse_json_request(request);
  if (!client->messages.try_reserve_reply()) {
    return CEDARLINE_LIMIT_EXCEEDED;
  }
  std::optional<Command> command = parsed.take_command();
  const auto push_reply = [client, parsed](const Reply& reply) {
    client->messages.push_reply(parsed.format_reply(reply));
  };
  if (command) {
    client->client.submit_command(std::move(*command), push_reply);
  } else {
    push_reply({});
  }
  return CEDARLINE_OK;
} catch (const std::exception&) {
  return CEDARLINE_INTERNAL_ERROR;
}

char* cedarline_receive_message(cedarline_client* client, int timeout_ms) {
  const std::optional<std::string> message =
      client != nullptr ? client->messages.pop_message(std::chrono::milliseconds(timeout_ms))
                        : std::nullopt;
  return message ? copy_string(*message) : nullptr;
}

int cedarline_get_message_descriptor(cedarline_client* client) {
  return client != nullptr ? client->messages.get_descriptor() : CEDARLINE_INVALID_ARGUMENT;
}

int cedarline_send_pcm_frame(cedarline_client* client, uint64_t call_id, const int16_t* samples,
                             size_t sample_count) {
  return exchange_pcm_frame(client, samples, [&] {
    return client->client.send_pcm_frame(CallId{call_id}, {samples, sample_count});
  });
}

int cedarline_receive_pcm_frame(cedarline_client* client, uint64_t call_id, int16_t* samples,
                                size_t sample_count) {
  return exchange_pcm_frame(client, samples, [&] {
    return client->client.receive_pcm_frame(CallId{call_id}, {samples, sample_count});
  });
}

void cedarline_free_string(char* text) { std::free(text); }
