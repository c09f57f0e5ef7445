// A minimal in-memory network in virtual time, for unit tests of state machines.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <map>

#include "base/node.hpp"

namespace cedarline::test {

struct Packet {
  Address source;
  Endpoint destination;
  Bytes datagram;
  Duration extra_delay{};
};

class TestNetwork {
 public:
  /// Set `node` once it is constructed, and to null while it is down. `address` may change.
  struct Host final : Transport {
    Host(TestNetwork& network, const Address& address) : network(network), address(address) {}
    void send(const Endpoint& destination, ByteView datagram) override {
      network.send_packet({address, destination, to_bytes(datagram)});
    }

    TestNetwork& network;
    Address address;
    Node* node = nullptr;
  };

  Host& add_host(const Address& address) { return hosts_.emplace_back(*this, address); }

  void send_packet(Packet packet) {
    if (!filter || filter(packet)) {
      const TimePoint arrival_time = now + one_way_delay + packet.extra_delay;
      in_flight_.emplace(arrival_time, std::move(packet));
    }
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  /// Returns false if `predicate` is still false after `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout) {
    const TimePoint deadline = now + timeout;
    while (!predicate()) {
      if (!run_next_event(deadline)) {
        now = deadline;
        return false;
      }
    }
    return true;
  }

  TimePoint now{1000s};
  Duration one_way_delay = 25ms;
  /// Sees each packet as it is sent, may change it, and returns false to drop it.
  std::function<bool(Packet&)> filter;

 private:
  bool run_next_event(TimePoint deadline) {
    TimePoint event_time = in_flight_.empty() ? no_deadline : in_flight_.begin()->first;
    Node* due_node = nullptr;
    for (const Host& host : hosts_) {
      if (host.node != nullptr && host.node->poll_timeout() < event_time) {
        event_time = host.node->poll_timeout();
        due_node = host.node;
      }
    }
    if (event_time > deadline) {
      return false;
    }
    now = std::max(now, event_time);
    if (due_node != nullptr) {
      due_node->handle_timeout(now);
    } else {
      deliver_packet(in_flight_.extract(in_flight_.begin()).mapped());
    }
    return true;
  }

  void deliver_packet(const Packet& packet) {
    Endpoint source{packet.source, Protocol::udp};
    if (packet.destination.protocol != Protocol::udp) {
      source.protocol =
          packet.destination.protocol == Protocol::tcp ? Protocol::tcp_accepted : Protocol::tcp;
    }
    for (const Host& host : hosts_) {
      if (host.node != nullptr && host.address == packet.destination.address) {
        host.node->handle_datagram(now, source, packet.datagram);
      }
    }
  }

  std::list<Host> hosts_;
  std::multimap<TimePoint, Packet> in_flight_;
};

}  // namespace cedarline::test
