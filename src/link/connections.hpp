// The lower half of the link layer: handshakes, encryption and address migration.
#pragma once

#include <optional>
#include <span>

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "base/node.hpp"
#include "base/prefetch.hpp"
#include "base/rate_limiter.hpp"
#include "base/rtt_estimator.hpp"
#include "crypto/replay_window.hpp"
#include "crypto/ticket.hpp"
#include "link/messages.hpp"

namespace cedarline::link {

/// Accepted links cost about 300 bytes each. Past a limit, handshakes are dropped.
inline constexpr std::size_t accepted_links_max = 32'768;
inline constexpr std::size_t anonymous_links_max = 4096;

/// Every reference outlives the link table.
struct Dependencies {
  Transport& transport;
  Random& random;
  const crypto::Suite& suite;
  const crypto::ExchangeKeyPair& exchange_keys;
  std::span<const crypto::PublicKey> ticket_keys;
  const Protocol& preferred_protocol;
  DropCounters& drops;
  bool accepts_links = true;
};

struct Link {
  enum class State : std::uint8_t {
    idle,  ///< The next transmission starts a handshake.
    awaiting_cookie,
    opening,  ///< Has keys. Each packet repeats the credentials until one is answered.
    established,
  };

  LinkId id{};
  State state = State::idle;
  bool is_initiator = false;
  std::uint8_t hello_count = 0;
  Endpoint remote;
  ConnectionId connection_id{};
  std::uint64_t cookie = 0;
  crypto::Key send_key{};
  crypto::Key receive_key{};
  std::uint64_t sent_packet_count = 0;
  crypto::ReplayWindow replay_window;
  std::optional<SessionId> remote_session;
  RttEstimator rtt;
  TimePoint hello_time;
  TimePoint receive_time;
  TimePoint send_time;
  /// The initiator's new endpoint, until it echoes path_token.
  std::optional<Endpoint> unvalidated_remote;
  PathToken path_token{};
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
  };

  Connections(const Dependencies& dependencies, Owner& owner);

  /// `ticket` may be null. Initiated links repeat their handshake to present it.
  void set_ticket(const crypto::Ticket* ticket);

  /// Limits the hellos that are answered over UDP; TCP gets a quarter as many again.
  void set_hello_rate(float hellos_per_second) { hello_rate_ = hellos_per_second; }

  /// References to links stay valid until the next handle_datagram or erase_idle_links.
  Link& connect(TimePoint now, const Address& address);
  Link* find_link(LinkId id);
  bool has_link_to(const Address& address) const { return initiated_by_address_.contains(address); }

  bool is_udp_confirmed(TimePoint now) const { return now < udp_confirmation_expiry_; }

  /// Returns whether send_frame may be called. If not, advances the handshake.
  bool prepare_to_send(TimePoint now, Link& link);
  void send_frame(TimePoint now, Link& link, ByteView frame,
                  TrafficClass traffic_class = TrafficClass::attachment);

  /// Makes a long-silent link choose its protocol and keys again.
  void handle_unanswered_request(TimePoint now, Link& link);

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);
  void erase_idle_links(TimePoint now);

  void prefetch_tables() const {
    initiated_by_address_.prefetch(Address{});
    initiated_.prefetch(ConnectionId{});
    prefetch_object(recent_link_);
  }

 private:
  void reset_link(Link& link);
  void send_hello(TimePoint now, Link& link);
  void send_notice(const Endpoint& destination, DatagramType type, ConnectionId connection_id);
  void send_packet(Link& link, const Endpoint& destination, wire::Writer& datagram, ByteView frame,
                   TrafficClass traffic_class);
  std::uint64_t compute_cookie(TimePoint time, const Endpoint& source,
                               ConnectionId connection_id) const;
  bool try_accept_hello(TimePoint now, Protocol protocol);
  bool derive_keys(Link& link, const crypto::PublicKey& remote_key) const;

  void handle_responder_datagram(TimePoint now, const Endpoint& source, DatagramType type,
                                 ConnectionId connection_id, wire::Reader& reader);
  void handle_initiator_datagram(TimePoint now, const Endpoint& source, DatagramType type,
                                 ConnectionId connection_id, wire::Reader& reader);
  void handle_cookie(TimePoint now, const Endpoint& source, Link& link, wire::Reader& reader);
  void handle_open(TimePoint now, const Endpoint& source, ConnectionId connection_id,
                   wire::Reader& reader);
  bool decrypt_packet(Link& link, wire::Reader& packet, wire::Writer& frame);
  void handle_frame(TimePoint now, const Endpoint& source, Link& link, ByteView frame);
  void challenge_path(const Endpoint& source, Link& link);

  Dependencies dependencies_;
  Owner& owner_;
  const crypto::Ticket* ticket_ = nullptr;
  crypto::ShortKey cookie_key_;
  absl::node_hash_map<LinkId, Link> links_;
  absl::flat_hash_map<Address, Link*> initiated_by_address_;
  absl::flat_hash_map<ConnectionId, Link*> initiated_;
  absl::flat_hash_map<ConnectionId, Link*> accepted_;
  /// The link last connected or received on, which is nearly always the next one looked up.
  Link* recent_link_ = nullptr;
  std::uint32_t created_link_count_ = 0;
  std::uint32_t anonymous_link_count_ = 0;
  RateLimiter open_limiter_;
  /// Separate, so that forged UDP sources cannot keep a peer from connecting over TCP.
  RateLimiter udp_hello_limiter_;
  RateLimiter tcp_hello_limiter_;
  float hello_rate_ = 10'000;
  TimePoint next_sweep_time_;
  TimePoint udp_confirmation_expiry_;
};

}  // namespace cedarline::link
