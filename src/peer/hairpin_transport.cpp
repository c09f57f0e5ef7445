#include "peer/hairpin_transport.hpp"

namespace cedarline::peer {
namespace {

/// Covers a retransmission.
constexpr Duration hairpin_timeout = 1s;
/// Further datagrams are dropped, as by a socket's buffer.
constexpr std::size_t queue_size_max = 256;

Protocol get_receiver_protocol(Protocol protocol) {
  if (protocol == Protocol::udp) {
    return protocol;
  }
  return protocol == Protocol::tcp ? Protocol::tcp_accepted : Protocol::tcp;
}

}  // namespace

void HairpinTransport::advance_time(TimePoint now, const Address& own_address) {
  now_ = now;
  if (std::exchange(own_address_, own_address) != own_address) {
    silence_start_time_ = no_deadline;
    is_looping_ = false;
  }
}

void HairpinTransport::record_arrival(const Address& source) {
  has_other_arrival_ = source != own_address_;
  silence_start_time_ = has_other_arrival_ ? silence_start_time_ : no_deadline;
}

void HairpinTransport::send(const Endpoint& destination, ByteView datagram) {
  if (destination.address != own_address_ || own_address_ == Address{}) {
    transport_.send(destination, datagram);
    return;
  }
  if (silence_start_time_ == no_deadline) {
    silence_start_time_ = now_;
    has_other_arrival_ = false;
  }
  is_looping_ |= has_other_arrival_ && silence_start_time_ + hairpin_timeout <= now_;
  if (!is_looping_) {
    transport_.send(destination, datagram);
  } else if (queue_.size() < queue_size_max) {
    queue_.push_back(
        {{own_address_, get_receiver_protocol(destination.protocol)}, to_bytes(datagram)});
  }
}

}  // namespace cedarline::peer
