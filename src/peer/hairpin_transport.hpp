#pragma once

#include <vector>

#include "base/node.hpp"

namespace cedarline::peer {

/// A peer reaches its own supernode at its public address, which a NAT without hairpinning does not
/// return. This transport notices that, and then delivers those datagrams itself.
class HairpinTransport final : public Transport {
 public:
  struct Datagram {
    Endpoint source;
    Bytes bytes;
  };

  explicit HairpinTransport(Transport& transport) : transport_(transport) {}

  /// Call before every input. `own_address` is empty while the peer has no clients, which
  /// show that callers could reach it there.
  void advance_time(TimePoint now, const Address& own_address);
  /// Takes the source of each datagram from the network.
  void record_arrival(const Address& source);

  void send(const Endpoint& destination, ByteView datagram) override;

  TimePoint poll_timeout() const { return queue_.empty() ? no_deadline : now_; }
  /// Returns the datagrams that the peer has sent to itself.
  std::vector<Datagram> take_datagrams() { return std::exchange(queue_, {}); }

 private:
  Transport& transport_;
  TimePoint now_;
  Address own_address_;
  /// When the first datagram that has not returned went to own_address_.
  TimePoint silence_start_time_ = no_deadline;
  /// Since then a datagram has arrived from elsewhere, so the network itself works.
  bool has_other_arrival_ = false;
  bool is_looping_ = false;
  std::vector<Datagram> queue_;
};

}  // namespace cedarline::peer
