#include "runtime/bounded_listener.hpp"

#include <list>

#include <gtest/gtest.h>

#include "runtime/sockets.hpp"

namespace cedarline::runtime {
namespace {

TEST(BoundedListenerTest, IdleConnectionsDisplaceOnlyEachOther) {
  constexpr std::size_t connections_max = 8;
  constexpr int idle_count = 40;
  EventLoop loop;
  std::list<Descriptor> accepted;
  int accepted_count = 0;
  const BoundedListener listener(loop, {0x7f000001, 0}, connections_max, [&](Descriptor socket) {
    if (accepted_count++ == 0) {
      ASSERT_EQ(send(socket.get(), "reply", 5, 0), 5);
    }
    accepted.push_back(std::move(socket));
    EXPECT_LE(accepted.size(), connections_max);
  });
  std::vector<Descriptor> clients;
  for (int count = 0; count <= idle_count; ++count) {
    ASSERT_TRUE(start_connecting(clients.emplace_back(open_socket(SOCK_STREAM)),
                                 to_socket_address(listener.get_local_address())));
    while (accepted_count <= count) {
      loop.run_for(1ms);
      accepted.remove_if([](const Descriptor& socket) {
        char byte = 0;
        return recv(socket.get(), &byte, 1, 0) == 0;
      });
    }
  }
  std::array<char, 8> buffer{};
  EXPECT_EQ(recv(clients[0].get(), buffer.data(), buffer.size(), 0), 5);
  EXPECT_EQ(recv(clients[0].get(), buffer.data(), buffer.size(), 0), -1) << "it was shut down";
  EXPECT_EQ(recv(clients[1].get(), buffer.data(), buffer.size(), 0), 0) << "it is still open";
}

}  // namespace
}  // namespace cedarline::runtime
