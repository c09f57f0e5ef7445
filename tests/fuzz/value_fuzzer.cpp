// The parsers of single values. Whatever one accepts survives a round trip.
#include <stdexcept>

#include "base/address.hpp"
#include "base/check.hpp"
#include "crypto/ticket.hpp"
#include "crypto/user_name.hpp"
#include "directory/disk/checksum.hpp"
#include "directory/etcd/peer_url.hpp"
#include "protocol/directory/status.hpp"

namespace cedarline {
namespace {

void check_peer_url(const std::string& text) {
  using namespace directory::etcd;
  std::string url;
  try {
    url = format_peer_url(parse_peer_url(text));
  } catch (const std::runtime_error&) {
    return;
  }
  CEDARLINE_CHECK(format_peer_url(parse_peer_url(url)) == url);
}

void check_text_parsers(const std::string& text) {
  if (const auto address = parse_address(text)) {
    CEDARLINE_CHECK(parse_address(to_string(*address)) == address);
  }
  if (const auto name = crypto::normalize_user_name(text)) {
    CEDARLINE_CHECK(crypto::normalize_user_name(*name) == *name);
  }
  if (std::string record = text; directory::strip_checksum(record)) {
    directory::append_checksum(record);
    CEDARLINE_CHECK(record == text);
  }
  check_peer_url(text);
}

void check_binary_parsers(ByteView bytes) {
  if (const auto status = directory::parse_status_reply(bytes, 0)) {
    CEDARLINE_CHECK(directory::parse_status_reply(directory::encode_status_reply(0, *status), 0) ==
                    status);
  }
  wire::Reader reader(bytes);
  if (const auto ticket = crypto::read_ticket(reader)) {
    wire::Writer writer;
    crypto::write_ticket(writer, *ticket);
    CEDARLINE_CHECK(as_string_view(bytes).starts_with(as_string_view(writer.get_view())));
  }
}

}  // namespace
}  // namespace cedarline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  cedarline::check_text_parsers({data, data + size});
  cedarline::check_binary_parsers({data, size});
  return 0;
}
