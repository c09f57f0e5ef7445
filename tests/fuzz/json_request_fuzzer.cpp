#include <nlohmann/json.hpp>

#include "base/bytes.hpp"
#include "base/check.hpp"
#include "console/json_protocol.hpp"

/// Whatever the request, the reply is one line of JSON.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline;
  const auto [id, command, call_id] = console::parse_json_request(as_string_view({data, size}));
  const std::string reply = command ? console::format_json_reply(id, command->kind, {})
                                    : console::format_json_error(id, command.error(), call_id);
  CEDARLINE_CHECK(nlohmann::json::accept(reply) && reply.find('\n') == std::string::npos);
  return 0;
}
