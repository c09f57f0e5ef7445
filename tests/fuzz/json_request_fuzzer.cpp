#include <nlohmann/json.hpp>

#include "base/bytes.hpp"
#include "base/check.hpp"
#include "client/json_protocol.hpp"

/// Whatever the request, the reply is one line of JSON.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline;
  const auto [id, command, call_id] = client::parse_json_request(as_string_view({data, size}));
  const std::string reply = command ? client::format_json_reply(id, command->kind, {})
                                    : client::format_json_error(id, command.error(), call_id);
  CEDARLINE_CHECK(nlohmann::json::accept(reply) && reply.find('\n') == std::string::npos);
  return 0;
}
