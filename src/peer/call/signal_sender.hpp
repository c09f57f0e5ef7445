#pragma once

#include <vector>

#include "base/rate_limiter.hpp"
#include "peer/call/user_locator.hpp"
#include "protocol/call/datagrams.hpp"

namespace cedarline::peer {

/// Sends signals to the call router of every supernode that may hold one user: directly, and
/// through this peer's own attachments while that may be blocked.
class SignalSender {
 public:
  SignalSender(CallContext& context, UserId user);

  /// See UserLocator::locate_user.
  void locate_user(Schedule& schedule, TimePoint start_time);
  /// Sets the attachments that the user itself has reported.
  void set_reported_supernodes(const overlay::AddressList& supernodes) { reported_ = supernodes; }

  /// While set, only this peer's attachments get a datagram from it; they forward to the others.
  void set_address_hidden(bool is_hidden) { is_address_hidden_ = is_hidden; }

  /// Sends the result of `encode_payload` to each supernode for which a copy is due, and which has
  /// been sent none for `interval_min`.
  void send_signal(Schedule& schedule, Duration interval_min,
                   const std::function<Bytes()>& encode_payload);
  /// Makes the next send_signal due for every supernode, because the payload has changed.
  void restart_signal();
  /// The same for only the first supernode, and for those that hold the signal.
  void restart_first_signal();

  void handle_notice(const Endpoint& source, const call::MediaDatagram& notice);
  /// Returns the first supernodes through which the user has replied.
  overlay::AddressList list_replying_supernodes() const;

  /// Returns whether any supernode has answered a signal or a lookup.
  bool has_reached_supernode() const {
    return locator_.is_user_listed().has_value() ||
           std::ranges::any_of(routes_,
                               [](const Route& route) { return route.last_notice.has_value(); });
  }

  call::Token get_token() const { return token_; }
  UserLocator& get_locator() { return locator_; }
  const UserLocator& get_locator() const { return locator_; }

 private:
  struct Route {
    Endpoint endpoint;
    /// Set once the supernode has answered a signal that was sent to it directly.
    std::optional<call::Cookie> cookie;
    TimePoint start_time;
    RetryTimer timer;
    std::optional<call::MediaType> last_notice;
    bool is_due = true;
  };

  void update_routes(TimePoint now);
  TimePoint get_send_deadline(const Route& route, Duration interval_min) const;
  bool is_protocol_confirmed(const Route& route) const;
  bool should_forward(TimePoint now, const Route& route) const;
  void forward_signal(TimePoint now, const Route& route, ByteView datagram);

  CallContext& context_;
  UserId user_;
  call::Token token_;
  UserLocator locator_;
  /// Where the user is expected to be, until the index has answered.
  overlay::AddressList cached_;
  overlay::AddressList reported_;
  std::vector<Route> routes_;
  RateLimiter unanswered_limiter_;
  bool is_address_hidden_ = false;
};

}  // namespace cedarline::peer
