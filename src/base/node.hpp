// The boundary between protocol state machines and whatever runs them.
#pragma once

#include <cstdint>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace cedarline {

/// All but the last are queued while a supernode's uplink is full, the most urgent first.
enum class TrafficClass : std::uint8_t {
  /// What two ends need to meet at a relay. The lookups and signals of calls without a path
  /// overflow call_setup, and end only when these calls have one.
  relay_setup,
  call_setup,
  attachment,
  presence,
  relayed_audio,
};

/// Sends datagrams of at most datagram_size_max bytes, unreliably. It never blocks, reports no
/// errors, and never calls back into the sender. Idle TCP connections close after tcp_idle_timeout.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual void send(const Endpoint& destination, ByteView datagram) = 0;
  virtual void send_in_class(const Endpoint& destination, ByteView datagram,
                             TrafficClass /*traffic_class*/) {
    send(destination, datagram);
  }
};

/// A state machine without I/O, clocks or threads. Its output is a function of its inputs and its
/// Random, so it never acts in the iteration order of an Abseil hash container.
class Node {
 public:
  virtual ~Node() = default;
  virtual void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) = 0;

  /// May be called early or arbitrarily late.
  virtual void handle_timeout(TimePoint now) = 0;

  /// Returns when handle_timeout is next due, or no_deadline. Called after every input: O(1).
  virtual TimePoint poll_timeout() const = 0;
};

struct DropCounters {
  std::uint64_t malformed = 0;
  std::uint64_t unauthenticated = 0;
};

}  // namespace cedarline
