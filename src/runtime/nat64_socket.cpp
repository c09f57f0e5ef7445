#include "runtime/nat64_socket.hpp"

#include "base/constants.hpp"

namespace cedarline::runtime {
namespace {

/// Bounds how long the socket keeps the loop.
constexpr int batch_size_max = 64;

}  // namespace

Nat64Socket::Nat64Socket(SocketTransport& transport, Descriptor socket)
    : transport_(transport), socket_(std::move(socket)), watcher_(transport.loop_, socket_.get()) {
  watcher_.wait_until_readable([this] { receive_datagrams(); });
}

bool Nat64Socket::try_send(const Address& destination, ByteView datagram) {
  const sockaddr_in6 address = transport_.nat64_prefix_->embed_address(destination);
  return sendto(socket_.get(), datagram.data(), datagram.size(), 0,
                reinterpret_cast<const sockaddr*>(&address), sizeof(address)) >= 0;
}

void Nat64Socket::receive_datagrams() {
  for (int count = 0; count < batch_size_max; ++count) {
    ByteArray<datagram_size_max> buffer;
    sockaddr_in6 sender{};
    socklen_t sender_size = sizeof(sender);
    const ssize_t size = recvfrom(socket_.get(), buffer.data(), buffer.size(), MSG_TRUNC,
                                  reinterpret_cast<sockaddr*>(&sender), &sender_size);
    if (size < 0) {
      break;
    }
    if (std::cmp_greater(size, buffer.size())) {
      ++transport_.counters_.oversized_datagram_count;
    } else if (const auto source = transport_.nat64_prefix_->extract_address(sender)) {
      const TimePoint now = read_boot_clock();
      transport_.deliver_datagram(now, {{*source}, ByteView(buffer).first(size), now});
    }
  }
  watcher_.wait_until_readable([this] { receive_datagrams(); });
}

}  // namespace cedarline::runtime
