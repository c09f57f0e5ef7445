// Passes signals from anyone to attached clients, and one reply to each back. The ends authenticate
// signals, so the sender needs no link and the router does no public-key work. A sender that
// cannot reach the router has one of its own attachments forward the signal over a link.
//
// A signal for an invisible user draws the notice for an absent one, and is passed on all the same:
// to the client, or by a member of its index group to its attachments. Only the client replies.
// Without the directory, a member also passes it to the former attachments of a user that has
// stopped, which hold it for the device's restart.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/rate_limiter.hpp"
#include "overlay/services.hpp"
#include "overlay/supernode_services.hpp"
#include "supernode/relay/address_validator.hpp"
#include "supernode/relay/relay.hpp"

namespace cedarline::supernode {

class CallRouter final : public overlay::SupernodeComponent, private link::Handler {
 public:
  /// See PresenceIndex::find_unlisted_attachments.
  using InvisibleUserLocator = std::function<overlay::AddressList(UserId user)>;

  CallRouter(
      overlay::Context& context, overlay::SupernodeHost& host, Relay& relay,
      InvisibleUserLocator locate_invisible_user = [](UserId) { return overlay::AddressList(); });

  /// Returns whether a datagram of wire::Family::relay is for the router instead of the relay.
  static bool is_signal(ByteView datagram) {
    return datagram.size() >= wire::header_size &&
           datagram[wire::header_size - 1] == to_underlying(call::RelayType::signal);
  }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);
  void handle_client_attached(TimePoint now, const overlay::AttachedClient& client) override;
  void handle_timeout(TimePoint /*now*/) override {}
  TimePoint poll_timeout() const override { return no_deadline; }

 private:
  /// Where a signal came from, and where its notices go.
  struct Origin {
    Endpoint endpoint;
    /// For a forwarded signal: the link of the forwarding supernode, and its client.
    link::LinkId link{};
    UserId sender{};
    bool is_from_member = false;

    bool operator==(const Origin&) const = default;
    bool is_forwarded() const { return link != link::LinkId{}; }
  };

  /// Entitles `user` to one reply. The endpoint may be spoofed, hence the limit on its size. The
  /// origin of a forwarded signal is a link, which gets a second reply: the notice of a ring.
  struct ReturnRoute {
    Origin origin;
    call::Token token{};
    UserId user{};
    std::size_t reply_size_max = 0;
    TimePoint expiry;
    bool has_reply = false;
  };

  /// A signal for a user who is not attached.
  struct HeldSignal {
    UserId user{};
    Origin origin;
    TimePoint expiry;
    Bytes datagram;
  };

  /// Indexed by a seeded hash. Keys that collide share a limit.
  using LimiterTable = std::vector<RateLimiter>;

  void handle_message(TimePoint now, const link::Message& message) override;
  void handle_reply(TimePoint now, const link::Message& message, const call::RoutedSignal& reply);
  void handle_forwarded_signal(TimePoint now, const link::Message& message,
                               call::RoutedSignal routed);
  /// Charges `cost` messages of `size` bytes to the limit of the attached client `user`.
  bool admit_forwarding(TimePoint now, UserId user, std::size_t size, double cost);
  void handle_signal(TimePoint now, const Origin& origin, ByteView datagram);
  void hold_signal(TimePoint now, const Origin& origin, UserId user, ByteView datagram);
  /// `hold_duration` is set for a signal that was held.
  void route_signal(TimePoint now, const Origin& origin, const call::RelayDatagram& signal,
                    const overlay::AttachedClient& client, std::optional<Duration> hold_duration);
  void forward_to_invisible_user(TimePoint now, const Origin& origin,
                                 const call::RelayDatagram& signal, ByteView datagram);
  void handle_invisible_user_reply(TimePoint now, ReturnRoute& route, ByteView notice);
  /// Returns null if the route is unknown or has expired.
  ReturnRoute* find_return_route(TimePoint now, std::uint64_t return_id);
  void send_notice(TimePoint now, const Origin& origin, call::MediaType type, call::Token token,
                   ByteView payload = {});
  bool try_consume_uplink(TimePoint now, RateLimiter& limiter, double share,
                          std::size_t payload_size) const;
  bool is_validated(TimePoint now, const Origin& origin, const call::RelayDatagram& signal);
  bool admit_signal(TimePoint now, const Origin& origin, const call::RelayDatagram& signal);
  RateLimiter& get_limiter(LimiterTable& table, UserId user, std::uint64_t key) const;
  /// `has_notice` says that the signal has drawn a not_attached notice. Returns the route's id.
  std::uint64_t add_return_route(TimePoint now, const Origin& origin,
                                 const call::RelayDatagram& signal, bool has_notice);

  overlay::Context& context_;
  overlay::SupernodeHost& host_;
  Relay& relay_;
  InvisibleUserLocator locate_invisible_user_;
  link::Port port_;
  AddressValidator validator_;
  std::uint64_t hash_seed_;
  LimiterTable unvalidated_user_limiters_;
  LimiterTable endpoint_limiters_;
  LimiterTable ip_limiters_;
  LimiterTable user_limiters_;
  LimiterTable forwarding_limiters_;
  RateLimiter unvalidated_limiter_;
  RateLimiter validated_limiter_;
  RateLimiter not_attached_limiter_;
  /// The oldest first.
  std::deque<HeldSignal> held_signals_;
  /// Return ids are consecutive, from first_return_id_ at the front.
  std::deque<ReturnRoute> return_routes_;
  std::uint64_t first_return_id_ = 1;
};

}  // namespace cedarline::supernode
