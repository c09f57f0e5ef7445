#include <array>

#include "packet_window.hpp"
#include "runtime/sockets.hpp"

namespace cedarline::bench {

void run_echo_server(const Address& address) {
  constexpr std::size_t batch_size = 64;
  const runtime::Descriptor server(socket(AF_INET, SOCK_DGRAM, 0));
  if (!server.is_open() || !runtime::bind_socket(server, address)) {
    runtime::throw_system_error("cannot bind UDP address " + to_string(address));
  }
  runtime::set_socket_option(server, SOL_SOCKET, SO_RCVBUF, 1 << 20);
  std::array<ByteArray<relayed_packet_size>, batch_size> payloads{};
  std::array<sockaddr_in, batch_size> sources{};
  std::array<iovec, batch_size> segments{};
  std::array<mmsghdr, batch_size> headers{};
  for (std::size_t index = 0; index < batch_size; ++index) {
    segments[index] = {payloads[index].data(), relayed_packet_size};
    headers[index].msg_hdr = {.msg_name = &sources[index],
                              .msg_namelen = sizeof(sockaddr_in),
                              .msg_iov = &segments[index],
                              .msg_iovlen = 1};
  }
  while (true) {
    const int count = recvmmsg(server.get(), headers.data(), batch_size, MSG_WAITFORONE, nullptr);
    sendmmsg(server.get(), headers.data(), std::max(count, 0), 0);
  }
}

}  // namespace cedarline::bench
