// What a component sees of the link layer.
//
// A link is an encrypted, replay-protected association from any peer (the initiator) to a publicly
// reachable one (the responder). The first message leaves after one round trip. The responder
// learns the initiator's verified session and validated address; the initiator trusts the responder
// with nothing and knows it by address alone. Either end may then send. A link falls back to TCP,
// follows the initiator to a new address, and repeats its handshake if the responder restarts. It
// sends no keepalives and reports no closure: each component has its own liveness timers.
#pragma once

#include <functional>
#include <optional>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/node.hpp"
#include "base/rtt_estimator.hpp"
#include "base/time.hpp"

namespace cedarline::link {

/// Local to one process, never 0 and never reused.
enum class LinkId : std::uint32_t {};

/// The component that receives a message. The values are sent on the wire: append only.
enum class Channel : std::uint8_t {
  tunnel_client,
  tunnel_server,
  attachment_client,
  attachment_server,
  presence_client,
  presence_server,
  call_client,
  call_router,
  relay_server,
  reachability,
  pool_gossip,
  presence_index,
  takeover,
  network_update,
  /// The lookups, pings and short responses of the index, which must not wait for its bulk traffic.
  presence_priority,
  witness_client,
  witness_server,
  roster_gossip,
};
inline constexpr std::size_t channel_count = to_underlying(Channel::roster_gossip) + 1;

constexpr bool is_open_without_ticket(Channel channel) {
  return channel == Channel::tunnel_server || channel == Channel::network_update;
}

constexpr TrafficClass get_traffic_class(Channel channel) {
  using enum Channel;
  if (channel == presence_client || channel == presence_server || channel == presence_index) {
    return TrafficClass::presence;
  }
  if (channel == relay_server) {
    return TrafficClass::relay_setup;
  }
  const bool is_attachment = channel == attachment_client || channel == attachment_server ||
                             channel == reachability || channel == pool_gossip ||
                             channel == roster_gossip;
  return is_attachment ? TrafficClass::attachment : TrafficClass::call_setup;
}

/// Other peers' input decides some sizes, so a larger payload is dropped, and its request times
/// out.
inline constexpr std::size_t payload_size_max = 1150;
/// Neither makes a datagram larger than a hello, whose source is not validated.
inline constexpr std::size_t preview_size_max = 38;
inline constexpr std::size_t early_response_size_max = 40;

struct SessionId {
  UserId user{};
  Epoch epoch{};
  auto operator<=>(const SessionId&) const = default;
};

/// What a response needs of its request. Copy it to respond after the handler has returned.
struct RequestHandle {
  LinkId link{};
  std::uint32_t request_id = 0;  ///< Equal in all transmissions of a request; rises per sender.
  std::uint8_t attempt = 0;
};

struct Message {
  LinkId link{};
  /// The validated endpoint of the sender. For a supernode that sends over UDP, `source.address`
  /// is the address that it listens on.
  Endpoint source;
  /// The sender's verified session, if the sender initiated the link with a ticket.
  std::optional<SessionId> session;
  /// Set if the sender awaits a response. Retransmissions reach the handler: keep it idempotent.
  std::optional<RequestHandle> request;
  ByteView payload;
};

class Handler {
 public:
  virtual ~Handler() = default;
  virtual void handle_message(TimePoint now, const Message& message) = 0;
  /// Takes the preview of a request that waits for a new link. It is not authenticated. A result of
  /// 1 to early_response_size_max bytes is the request's response, and spares both ends the
  /// handshake.
  virtual Bytes handle_preview(TimePoint /*now*/, ByteView /*preview*/) { return {}; }
  /// A request of this port has been sent again. It must not call the port.
  virtual void handle_retransmission(TimePoint /*now*/, std::size_t /*payload_size*/) {}
  /// A responder has answered the handshake for which a transmission of this port waited.
  virtual void handle_handshake(TimePoint /*now*/) {}

  /// Only on Channel::attachment_client. The responder at `address` claims not to know an
  /// established link, as after a restart. It must not call the port.
  virtual void handle_unknown_link(TimePoint /*now*/, const Address& /*address*/) {}
  /// Only on Channel::attachment_client. The responder at `address` has answered a request, of any
  /// port, that is no longer open.
  virtual void handle_late_response(TimePoint /*now*/, const Address& /*address*/) {}

  // Only on Channel::network_update. A ticket under a retired key opens no link, so the rejection
  // itself carries the configuration. It is not authenticated, and not sent if it is empty.
  virtual ByteView get_ticket_rejection() const { return {}; }
  virtual void handle_ticket_rejection(TimePoint /*now*/, ByteView /*payload*/) {}
};

/// Receives the response, or nothing at the timeout. Never called from within send_request.
using ResponseCallback = std::function<void(TimePoint now, std::optional<ByteView> response)>;

class LinkTable;

/// Binds a handler to a channel. Destroying the port discards the callbacks of its open requests.
class Port {
 public:
  Port(LinkTable& table, Channel channel, Handler& handler);
  ~Port();
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;

  /// Returns the link that this peer initiates to `address`, which all components share. It is a
  /// hash lookup, and an idle link expires, so call it before each send. The first send starts the
  /// handshake.
  LinkId connect(TimePoint now, const Address& address);

  /// Sends once. During a handshake, a few messages are queued for a few seconds, and at most
  /// until `deadline`.
  void send_message(TimePoint now, LinkId link, Channel destination, ByteView payload,
                    TimePoint deadline = no_deadline);

  /// Retransmits on the measured round-trip time until the response arrives or `timeout` passes.
  /// `callback` may be empty. `preview` is sent unencrypted if the request needs a handshake; see
  /// Handler::handle_preview.
  void send_request(TimePoint now, LinkId link, Channel destination, ByteView payload,
                    Duration timeout, ResponseCallback callback, ByteView preview = {});

  void send_response(TimePoint now, const RequestHandle& request, ByteView payload);

  /// Returns the estimator of `link`, or LinkTable::get_typical_rtt before its first sample.
  const RttEstimator& get_rtt_estimator(LinkId link) const;
  Duration get_rtt(LinkId link) const { return get_rtt_estimator(link).get_rtt(); }

  /// Sends the smallest datagram that the responder of an established link answers, or at the
  /// responder that answer. It costs no cryptography, and only advances get_receive_time.
  void send_ping(LinkId link);

  /// Returns when `link` last received anything, or TimePoint::min() if it has expired.
  TimePoint get_receive_time(LinkId link) const;

  /// Returns when any component last sent on `link`, or TimePoint::min() if it has expired or was
  /// not initiated by this peer.
  TimePoint get_send_time(LinkId link) const;

 private:
  LinkTable& table_;
  Channel channel_;
};

}  // namespace cedarline::link
