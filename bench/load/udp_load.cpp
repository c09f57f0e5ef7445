// Packet loads for a TURN server (RFC 8656) and for an echo server.
#include <fmt/format.h>

#include "crypto/secure_random.hpp"
#include "packet_window.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::bench {
namespace {

using runtime::ReceivedDatagram;
using runtime::SocketTransport;

constexpr std::uint32_t magic_cookie = 0x2112a442;
constexpr std::uint32_t allocate_method = 0x003;
constexpr std::uint32_t channel_bind_method = 0x009;
constexpr std::uint32_t success_class = 0x100;
constexpr std::uint32_t channel_number_attribute = 0x00c;
constexpr std::uint32_t xor_peer_address_attribute = 0x012;
constexpr std::uint32_t requested_transport_attribute = 0x019;
constexpr std::uint32_t udp_protocol_number = 17;
constexpr std::uint32_t ipv4_family = 1;
constexpr std::uint32_t channel_number = 0x4000;
constexpr std::size_t channel_header_size = 4;

using Words = std::vector<std::uint32_t>;

constexpr std::uint32_t make_word(std::uint32_t high_half, std::uint32_t low_half) {
  return high_half << 16 | low_half;
}

Bytes encode_big_endian(const Words& words) {
  Bytes bytes;
  for (const std::uint32_t word : words) {
    for (const int shift : {24, 16, 8, 0}) {
      bytes.push_back(word >> shift);
    }
  }
  return bytes;
}

struct SocketGroup {
  explicit SocketGroup(const Options& options) : server{options.server, Protocol::udp} {
    for (std::uint32_t index = 0; index < options.user_count; ++index) {
      sockets.emplace_back(loop, runtime::TransportOptions{.address = {options.first_ip + index, 0},
                                                           .accepts_tcp = false});
    }
  }

  Endpoint server;
  runtime::EventLoop loop;
  std::deque<SocketTransport> sockets;
};

void run_stun_request(SocketGroup& group, SocketTransport& client, std::uint32_t method,
                      const Words& attributes) {
  const auto transaction_id = static_cast<std::uint32_t>(crypto::SecureRandom()());
  Words words{make_word(method, 4 * attributes.size()), magic_cookie, 0, 0, transaction_id};
  words.insert(words.end(), attributes.begin(), attributes.end());
  std::uint32_t response_type = 0;
  client.set_receiver([&](TimePoint, const ReceivedDatagram& response) {
    response_type = response.bytes.size() < 2 ? 0 : response.bytes[0] << 8 | response.bytes[1];
    group.loop.stop();
  });
  client.send(group.server, encode_big_endian(words));
  group.loop.run_for(5s);
  client.set_receiver(nullptr);
  if (response_type != (success_class | method)) {
    throw std::runtime_error(
        fmt::format("STUN method {} got response type {:#x}", method, response_type));
  }
}

void bind_channel(SocketGroup& group, SocketTransport& client, const Address& peer) {
  run_stun_request(group, client, allocate_method,
                   {make_word(requested_transport_attribute, 4), udp_protocol_number << 24});
  run_stun_request(
      group, client, channel_bind_method,
      {make_word(channel_number_attribute, 4), make_word(channel_number, 0),
       make_word(xor_peer_address_attribute, 8),
       make_word(ipv4_family, peer.port ^ magic_cookie >> 16), peer.ip ^ magic_cookie});
}

}  // namespace

// Each even user is a TURN client, and the next user is its peer.
Totals generate_turn_packets(const Options& options) {
  SocketGroup group(options);
  std::vector<Endpoint> destinations(options.user_count, group.server);
  Bytes channel_data = encode_big_endian({make_word(channel_number, relayed_packet_size)});
  channel_data.resize(channel_header_size + relayed_packet_size);
  PacketWindow window(
      group.loop, options, relayed_packet_size, [&](std::uint32_t index, ByteView payload) {
        std::ranges::copy(payload, channel_data.begin() + channel_header_size);
        group.sockets[index].send(destinations[index], index % 2 == 0 ? channel_data : payload);
      });
  for (std::uint32_t index = 0; index < options.user_count; index += 2) {
    SocketTransport& client = group.sockets[index];
    SocketTransport& peer = group.sockets.at(index + 1);
    bind_channel(group, client, peer.get_local_address());
    // The peer learns the relayed address from a first packet.
    peer.set_receiver([&](TimePoint, const ReceivedDatagram& datagram) {
      destinations[index + 1] = datagram.source;
      group.loop.stop();
    });
    client.send(group.server, channel_data);
    group.loop.run_for(5s);
    peer.set_receiver([&window, index](TimePoint, const ReceivedDatagram& datagram) {
      window.receive_packet(index, datagram.bytes);
    });
    client.set_receiver([&window, index](TimePoint, const ReceivedDatagram& datagram) {
      const ByteView bytes = datagram.bytes;
      window.receive_packet(index + 1, bytes.subspan(std::min(bytes.size(), channel_header_size)));
    });
  }
  return window.generate_load();
}

Totals generate_echo_packets(const Options& options) {
  SocketGroup group(options);
  PacketWindow window(group.loop, options, relayed_packet_size,
                      [&](std::uint32_t index, ByteView payload) {
                        group.sockets[index].send(group.server, payload);
                      });
  for (std::uint32_t index = 0; index < options.user_count; ++index) {
    group.sockets[index].set_receiver(
        [&window, index](TimePoint, const ReceivedDatagram& datagram) {
          window.receive_packet(index, datagram.bytes);
        });
  }
  return window.generate_load();
}

}  // namespace cedarline::bench
