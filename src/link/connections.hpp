// The lower half of the link layer: handshakes, encryption and address migration.
#pragma once

#include <optional>
#include <span>

#include <absl/container/btree_map.h>

#include "base/lazy.hpp"
#include "base/node.hpp"
#include "base/shared_rate_limiter.hpp"
#include "crypto/ticket.hpp"
#include "link/link_set.hpp"
#include "link/protocol_selector.hpp"
#include "link/send_budget.hpp"

namespace cedarline::link {

/// Accepted links cost about 150 bytes each. At a limit, a new link evicts others.
inline constexpr std::size_t accepted_links_max = 32'768;
inline constexpr std::size_t anonymous_links_max = 4096;

/// Every reference outlives the link table.
struct Dependencies {
  Transport& transport;
  Random& random;
  const crypto::Suite& suite;
  const crypto::ExchangeKeyPair& exchange_keys;
  std::span<const crypto::PublicKey> ticket_keys;
  DropCounters& drops;
  bool accepts_links = true;
};

/// See Handler::handle_preview.
struct Preview {
  Channel channel{};
  ByteView payload;
};

/// The transmission for which a hello is sent. By default, the hello is outside the SendBudget.
struct HelloCause {
  Preview preview;
  bool is_budgeted = false;
};

class Connections {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    /// A handshake has produced the keys of `link`.
    virtual void handle_link_writable(TimePoint now, Link& link) = 0;
    /// Returns false if the frame is malformed.
    virtual bool handle_frame(TimePoint now, Link& link, FrameType type, wire::Reader& frame) = 0;
    /// A hello of `link` has drawn a response to its preview, and no cookie.
    virtual void handle_early_response(TimePoint now, Link& link, ByteView payload) = 0;
    /// As in Handler.
    virtual Bytes handle_preview(TimePoint now, const Preview& preview) = 0;
    virtual ByteView get_ticket_rejection() const = 0;
    virtual void handle_ticket_rejection(TimePoint now, ByteView payload) = 0;
    virtual void handle_unknown_link(TimePoint now, const Address& address) = 0;
  };

  Connections(const Dependencies& dependencies, Owner& owner);

  /// `ticket` may be null. Initiated links repeat their handshake to present it.
  void set_ticket(const crypto::Ticket* ticket);
  /// As in LinkTable.
  void set_ticket_retired(bool is_retired);

  void set_ticket_keys(std::span<const crypto::PublicKey> keys) {
    dependencies_.ticket_keys = keys;
  }

  /// Limits the hellos that are answered over UDP; TCP gets a quarter as many again.
  void set_hello_rate(float hellos_per_second) {
    responder_.get_mutable().hello_rate = hellos_per_second;
  }

  /// References to links stay valid until the next handle_datagram or erase_idle_links.
  Link& connect(TimePoint now, const Address& address);
  Link* find_link(LinkId id) { return links_.find_link(id); }
  bool has_link_to(const Address& address) const {
    return links_.find_initiated_link(address) != nullptr;
  }

  ProtocolSelector& get_protocol_selector() { return protocol_selector_; }

  SendBudget& get_send_budget() { return send_budget_; }
  /// Returns the tokens of the budget that the next hello of `link` must leave.
  int get_hello_reserve(const Link& link) const {
    return link.state == Link::State::awaiting_cookie && link.hello_count > 0
               ? send_budget_.get_repetition_reserve()
               : 0;
  }

  RttEstimator& get_typical_rtt() { return typical_rtt_; }
  /// `link` may be null.
  const RttEstimator& get_rtt_estimator(const Link* link) const {
    return link != nullptr && link->rtt.has_sample() ? link->rtt : typical_rtt_;
  }
  void add_rtt_sample(Link& link, Duration rtt) {
    link.rtt.add_sample(rtt);
    add_typical_rtt_sample(rtt);
  }
  /// A few near servers say nothing of the next one, so only long round trips move the estimate.
  void add_typical_rtt_sample(Duration rtt) {
    if (rtt > RttEstimator::initial_rtt || typical_rtt_.has_sample()) {
      typical_rtt_.add_sample(std::max(rtt, RttEstimator::initial_rtt));
    }
  }

  /// Returns whether send_frame may be called. If not, advances the handshake.
  bool prepare_to_send(TimePoint now, Link& link, const HelloCause& cause = {});
  void abort_handshake(Link& link) { links_.reset_link(link); }
  void send_frame(TimePoint now, Link& link, ByteView frame,
                  TrafficClass traffic_class = TrafficClass::attachment);

  void send_ping(const Link& link) {
    if (link.state == Link::State::established) {
      send_notice(link.remote, link.is_initiator ? DatagramType::ping : DatagramType::pong,
                  link.connection_id);
    }
  }

  /// Makes the link to `address` choose its protocol again, if it uses UDP and that may be blocked.
  void reset_suspected_link(const Address& address);
  /// The same, if no supernode has answered over UDP for so long that a new link would try TCP.
  void reset_expired_udp_link(TimePoint now, LinkId id);
  /// Makes a long-silent link choose its protocol and keys again.
  void handle_unanswered_request(TimePoint now, Link& link);

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);
  void erase_idle_links(TimePoint now);

  const LinkSet& get_links() const { return links_; }

 private:
  /// An initiator's new endpoint, until it echoes the token.
  struct PathChallenge {
    Endpoint endpoint;
    PathToken token{};
  };

  /// What only a peer that accepts links needs.
  struct ResponderState {
    absl::btree_map<LinkId, PathChallenge> path_challenges;
    std::uint32_t accepted_link_count = 0;
    std::uint32_t anonymous_link_count = 0;
    SharedRateLimiter open_limiter;
    SharedRateLimiter rejection_limiter;
    /// Separate, so that forged UDP sources cannot keep a peer from connecting over TCP.
    SharedRateLimiter udp_hello_limiter;
    SharedRateLimiter tcp_hello_limiter;
    float hello_rate = 10'000;
  };

  void send_hello(TimePoint now, Link& link, const HelloCause& cause);
  void send_notice(const Endpoint& destination, DatagramType type, ConnectionId connection_id);
  void send_packet(Link& link, const Endpoint& destination, wire::Writer& datagram, ByteView frame,
                   TrafficClass traffic_class);
  std::uint64_t compute_cookie(TimePoint time, const Endpoint& source,
                               ConnectionId connection_id) const;
  bool try_accept_hello(TimePoint now, const Endpoint& source);
  void release_accepted_link(const Link& link);
  /// Makes room for one more accepted link, if its table is full.
  void evict_links(bool is_anonymous);
  void send_ticket_rejection(TimePoint now, const Endpoint& destination,
                             ConnectionId connection_id);
  bool derive_keys(Link& link, std::uint64_t cookie, const crypto::PublicKey& remote_key) const;

  void handle_responder_datagram(TimePoint now, const Endpoint& source, DatagramType type,
                                 ConnectionId connection_id, wire::Reader& reader);
  void handle_initiator_datagram(TimePoint now, const Endpoint& source, DatagramType type,
                                 ConnectionId connection_id, wire::Reader& reader);
  void handle_hello(TimePoint now, const Endpoint& source, ConnectionId connection_id,
                    wire::Reader& reader);
  void handle_cookie(TimePoint now, const Endpoint& source, Link& link, wire::Reader& reader);
  void handle_open(TimePoint now, const Endpoint& source, ConnectionId connection_id,
                   wire::Reader& reader);
  bool decrypt_packet(Link& link, wire::Reader& packet, wire::Writer& frame);
  void handle_frame(TimePoint now, const Endpoint& source, Link& link, ByteView frame);
  void challenge_path(const Endpoint& source, Link& link);

  Dependencies dependencies_;
  Owner& owner_;
  const crypto::Ticket* ticket_ = nullptr;
  bool is_ticket_retired_ = false;
  crypto::ShortKey cookie_key_;
  LinkSet links_;
  Lazy<ResponderState> responder_;
  TimePoint next_sweep_time_;
  RttEstimator typical_rtt_;
  SendBudget send_budget_;
  ProtocolSelector protocol_selector_{typical_rtt_};
};

}  // namespace cedarline::link
