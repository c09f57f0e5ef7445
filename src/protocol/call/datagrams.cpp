#include "protocol/call/datagrams.hpp"

namespace cedarline::call {

Token derive_token(const crypto::ShortKey& secret, Side side) {
  return replace_side(Token{crypto::compute_short_tag(secret, as_byte_view("token"))}, side);
}

std::uint64_t compute_bind_tag(const crypto::ShortKey& secret, Token token, Cookie cookie) {
  wire::Writer input;
  return crypto::compute_short_tag(secret, input.write(token, cookie).get_view());
}

wire::Writer encode_datagram(const RelayDatagram& datagram) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::relay, datagram.type);
  writer.write(datagram.token);
  if (datagram.type == RelayType::bind) {
    writer.write(datagram.cookie, datagram.bind_tag);
  } else if (datagram.type == RelayType::signal) {
    writer.write(datagram.cookie, datagram.user);
  }
  writer.write_bytes(datagram.payload);
  return writer;
}

wire::Writer encode_datagram(const MediaDatagram& datagram) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::media, datagram.type);
  writer.write(datagram.token);
  if (datagram.type != MediaType::packet) {
    writer.write(datagram.cookie, datagram.observed_address);
  }
  writer.write_bytes(datagram.payload);
  return writer;
}

std::optional<RelayDatagram> parse_relay_datagram(ByteView bytes) {
  wire::Reader reader(bytes);
  reader.read_bytes(wire::header_size - sizeof(RelayType));
  RelayDatagram datagram{.type = reader.read<RelayType>(), .token = reader.read<Token>()};
  if (datagram.type == RelayType::bind) {
    datagram.cookie = reader.read<Cookie>();
    datagram.bind_tag = reader.read<std::uint64_t>();
  } else if (datagram.type == RelayType::signal) {
    datagram.cookie = reader.read<Cookie>();
    datagram.user = reader.read<UserId>();
  }
  datagram.payload = reader.read_remaining();
  const std::size_t size_max =
      datagram.type == RelayType::signal ? signal_payload_size_max : packet_size_max;
  if (datagram.type > RelayType::rendezvous || datagram.payload.size() < packet_size_min ||
      datagram.payload.size() > size_max) {
    return std::nullopt;
  }
  return datagram;
}

std::optional<MediaDatagram> parse_media_datagram(ByteView bytes) {
  wire::Reader reader(bytes);
  reader.read_bytes(wire::header_size - sizeof(MediaType));
  MediaDatagram datagram{.type = reader.read<MediaType>(), .token = reader.read<Token>()};
  if (datagram.type != MediaType::packet) {
    datagram.cookie = reader.read<Cookie>();
    datagram.observed_address = reader.read_address();
  }
  datagram.payload = reader.read_remaining();
  if (!reader.is_valid() || datagram.type > MediaType::rendezvous) {
    return std::nullopt;
  }
  return datagram;
}

}  // namespace cedarline::call
