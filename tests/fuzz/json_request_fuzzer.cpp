#include <nlohmann/json.hpp>

#include "base/bytes.hpp"
#include "base/check.hpp"
#include "client/json_protocol.hpp"

/// Whatever the request, the reply is one line of JSON.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline;
  const std::string reply =
      client::parse_json_request(as_string_view({data, size})).format_reply({});
  CEDARLINE_CHECK(nlohmann::json::accept(reply) && reply.find('\n') == std::string::npos);
  return 0;
}
