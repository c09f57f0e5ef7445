#pragma once

#include <list>

#include "peer/call/signal_sender.hpp"

namespace cedarline::peer {

/// Passes a presence key from its owner to a contact through call routers, so that presence
/// outlasts a change of the key while the directory is out of reach. Neither end sends to anyone
/// but its own attachments.
class PresenceKeyExchange {
 public:
  explicit PresenceKeyExchange(CallContext& context) : context_(context) {}

  /// Does nothing at the limit of open requests; the contact book asks again.
  void request_key(TimePoint now, UserId owner);
  void handle_request(TimePoint now, ByteView payload, const ReturnRoute& route);
  /// Returns false if the token is not that of a request.
  bool handle_datagram(TimePoint now, const Endpoint& source, const call::MediaDatagram& datagram);
  void update_requests(Schedule& schedule);

 private:
  struct Request {
    Request(CallContext& context, TimePoint now, UserId owner);

    UserId requester;
    UserId owner;
    TimePoint start_time;
    SignalSender signals;
    crypto::ExchangeKeyPair ephemeral_keys;
    Bytes payload;
  };

  /// A device can change its user while a request is open.
  bool is_of_current_user(const Request& request) const;

  CallContext& context_;
  std::list<Request> requests_;
};

}  // namespace cedarline::peer
