// The upper half of the link layer: channels, requests and retransmission.
#pragma once

#include <memory>
#include <utility>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "link/connections.hpp"
#include "link/frame_reassembler.hpp"
#include "link/handler_table.hpp"
#include "link/socket_backlog.hpp"

namespace cedarline::link {

/// All links of one peer. Components use it through a Port.
class LinkTable final : public Node, private Connections::Owner {
 public:
  explicit LinkTable(const Dependencies& dependencies)
      : connections_(dependencies, *this), drops_(dependencies.drops) {}

  /// Sets the ticket that initiated links present, or null. It stays valid until the next call.
  void set_ticket(const crypto::Ticket* ticket) { connections_.set_ticket(ticket); }

  /// While `is_retired`, new links are anonymous, and established ones keep their session. When it
  /// becomes false, the anonymous links repeat their handshake. set_ticket makes it false.
  void set_ticket_retired(bool is_retired) { connections_.set_ticket_retired(is_retired); }

  /// Replaces Dependencies::ticket_keys.
  void set_ticket_keys(std::span<const crypto::PublicKey> keys) {
    connections_.set_ticket_keys(keys);
  }

  /// Exchanges the hello and the cookie, which need no ticket, ahead of the first message.
  void start_handshake(TimePoint now, const Address& address) {
    connections_.prepare_to_send(now, connections_.connect(now, address));
  }

  /// Returns whether the link to `address` has begun a handshake that is not yet answered.
  bool is_awaiting_cookie(const Address& address) const;

  /// Makes the transmissions of `source` that wait for a handshake with `address` time out now.
  void expire_queued_transmissions(TimePoint now, const Address& address, Channel source);

  SendBudget& get_send_budget() { return connections_.get_send_budget(); }

  void reset_suspected_link(const Address& address) { connections_.reset_suspected_link(address); }

  void set_hello_rate(float hellos_per_second) { connections_.set_hello_rate(hellos_per_second); }

  /// Returns whether this peer has initiated a link to `address` that has not yet expired.
  bool has_link_to(const Address& address) const { return connections_.has_link_to(address); }

  /// Returns the estimator over all of this peer's paths, which stands in for that of a path with
  /// no sample. It is never below RttEstimator::initial_rtt.
  RttEstimator& get_typical_rtt() { return connections_.get_typical_rtt(); }
  /// For a round trip that was measured outside a link.
  void add_typical_rtt_sample(Duration rtt) { connections_.add_typical_rtt_sample(rtt); }

  ProtocolSelector& get_protocol_selector() { return connections_.get_protocol_selector(); }
  Protocol get_preferred_protocol() { return get_protocol_selector().get_preferred_protocol(); }

  /// Refills the SendBudget, and repeats the transmissions that have timed out without back-off.
  void handle_route_change(TimePoint now);

  /// Sets how long the next UDP datagram, of any family, has waited in the socket.
  void set_queue_delay(TimePoint now, Duration delay);

  /// Takes the datagrams of wire::Family::link.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override {
    return timers_.empty() ? no_deadline : timers_.begin()->first;
  }

  /// See Peer::prefetch_state. From depth 3, returns the user that `datagram` claims to be from.
  std::optional<UserId> prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const;

 private:
  friend class Port;

  /// An open request, or a message that waits for a handshake.
  struct Transmission {
    LinkId link{};
    Channel source{};
    Channel destination{};
    bool is_request = false;
    /// Its hello waits for the SendBudget, so the timer is no timeout.
    bool is_withheld = false;
    std::uint8_t timeout_count = 0;
    std::uint8_t attempt = 0;
    TimePoint deadline;
    TimePoint timer;
    TimePoint first_send_time;
    TimePoint last_send_time;
    Bytes payload;
    Bytes preview;
    ResponseCallback callback;
  };

  void send_message(TimePoint now, Link& link, Channel destination, ByteView payload);
  /// Sends the frame of a request or of its response.
  void send_attempt(TimePoint now, Link& link, ByteView frame, Channel channel,
                    std::uint8_t attempt);
  void start_transmission(TimePoint now, Transmission transmission);
  void send_transmission(TimePoint now, std::uint32_t request_id);
  void set_timer(std::uint32_t request_id, Transmission& transmission, TimePoint time);
  /// Returns false unless the response may be waiting in this peer's socket.
  bool try_postpone_retransmission(TimePoint now, std::uint32_t request_id);
  /// Returns whether an earlier copy of the request was handled while this one was in the socket.
  bool is_queued_copy(TimePoint now, const Message& message);
  void stop_awaiting_handshake(LinkId link, std::uint32_t request_id);
  /// Removes the transmission and returns its callback.
  ResponseCallback finish_transmission(std::uint32_t request_id);
  bool handle_half(TimePoint now, Link& link, bool is_first, wire::Reader& frame);
  void handle_response(TimePoint now, Link& link, const RequestHandle& request, ByteView payload);

  void handle_link_writable(TimePoint now, Link& link) override;
  bool handle_frame(TimePoint now, Link& link, FrameType type, wire::Reader& frame) override;
  void handle_early_response(TimePoint now, Link& link, ByteView payload) override;
  Bytes handle_preview(TimePoint now, const Preview& preview) override;
  ByteView get_ticket_rejection() const override;
  void handle_ticket_rejection(TimePoint now, ByteView payload) override;
  void handle_unknown_link(TimePoint now, const Address& address) override;

  Connections connections_;
  DropCounters& drops_;
  HandlerTable handlers_;
  /// Unlike a hash table, a B-tree takes no memory while it is empty.
  absl::btree_map<std::uint32_t, std::unique_ptr<Transmission>> transmissions_;
  absl::btree_set<std::pair<TimePoint, std::uint32_t>> timers_;
  Lazy<absl::btree_set<std::pair<LinkId, std::uint32_t>>> awaiting_handshake_;
  Lazy<FrameReassembler> reassembler_;
  Lazy<SocketBacklog> backlog_;
  std::uint32_t request_count_ = 0;
  /// False if no transmission is withheld.
  bool has_withheld_hello_ = false;
  /// The request whose handler is running. Only a response to it measures the round trip.
  const RequestHandle* current_request_ = nullptr;
};

}  // namespace cedarline::link
