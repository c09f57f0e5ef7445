#pragma once

#include <memory>

#include <absl/container/btree_map.h>

#include "harness/swarm/process_recorder.hpp"
#include "harness/swarm/tick.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::harness {

/// Holds the packets of a process for their emulated delay. The emulated uplinks bound its size.
class DelayQueue {
 public:
  using Socket = std::shared_ptr<runtime::SocketTransport>;

  DelayQueue(runtime::EventLoop& loop, ProcessRecorder& recorder, Duration tick);

  /// The packet keeps `socket` open, because a packet in flight outlives its sender.
  void send_packet(TimePoint time, Socket socket, const Endpoint& destination, ByteView datagram);
  /// Drops the reference later: a socket must not be destroyed from its own receiver.
  void release_socket(Socket socket);

  /// Sends the packets that are due in this turn of the loop, ahead of any backlog of timers. Late
  /// packets would cause retransmissions, and so lengthen the backlog.
  void expedite_packets(TimePoint now);

  /// Blocks until the packets that are due within `timeout` have been sent.
  void flush_packets(Duration timeout);

 private:
  struct Packet {
    Socket socket;
    Endpoint destination;
    std::size_t size = 0;
  };

  /// The packets of one tick, with their datagrams back to back.
  struct Batch {
    std::vector<Packet> packets;
    Bytes datagrams;
  };

  void handle_timeout(TimePoint now);
  void send_due_packets(TimePoint now);

  runtime::EventLoop& loop_;
  ProcessRecorder& recorder_;
  Duration tick_;
  absl::btree_map<TimePoint, Batch> batches_;
  /// The buffers of the batch last sent, for reuse.
  Batch spare_batch_;
  std::vector<Socket> released_sockets_;
  bool is_send_posted_ = false;
  runtime::Timer timer_;
};

}  // namespace cedarline::harness
