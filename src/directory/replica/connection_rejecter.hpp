#pragma once

#include <optional>

#include <absl/container/flat_hash_map.h>

#include "runtime/socket_transport.hpp"

namespace cedarline::directory {

/// Closes the TCP connections of dropped requests, except those on which a reply is pending.
/// Unanswered clients fall back to TCP, and the loop gives each connection as many turns as the UDP
/// socket. Replies are sent through this class, which counts them.
class ConnectionRejecter final : public Transport {
 public:
  ConnectionRejecter(runtime::EventLoop& loop, runtime::SocketTransport& transport)
      : loop_(loop), transport_(transport) {}

  void send(const Endpoint& destination, ByteView datagram) override;

  /// Both ignore UDP. A request that is not removed awaits one reply, for reply_deadline.
  void add_request(TimePoint now, const Endpoint& source);
  void remove_request(const Endpoint& source);
  /// Called periodically, because a malformed request is never answered.
  void erase_expired_requests(TimePoint now);

  /// Takes effect once everything that was read from `source` has been delivered. Closing it
  /// postpones the next accept by `accept_delay`.
  void reject_connection(const Endpoint& source, Duration accept_delay);
  /// True from reject_connection until it takes effect.
  bool is_being_rejected(const Endpoint& source) const { return source == rejected_source_; }

 private:
  struct PendingReplies {
    std::uint32_t count = 0;
    TimePoint expiry;
  };

  runtime::EventLoop& loop_;
  runtime::SocketTransport& transport_;
  absl::flat_hash_map<Endpoint, PendingReplies> pending_replies_;
  std::optional<Endpoint> rejected_source_;
};

}  // namespace cedarline::directory
