#pragma once

#include <deque>
#include <functional>

#include "overlay/component.hpp"
#include "protocol/presence/messages.hpp"
#include "supernode/index/uplink_budget.hpp"

namespace cedarline::presence {

/// The link of requests that a supernode sends to itself.
inline constexpr link::LinkId loopback_link{};

/// Sends every message of the index, and charges it to one uplink budget.
class Messenger {
 public:
  /// `response` is null after a timeout.
  using Callback = std::function<void(TimePoint now, const pb::Response* response)>;

  class Owner {
   public:
    virtual ~Owner() = default;
    /// Each returns the response, or nothing to leave the request unanswered.
    virtual std::optional<pb::Response> handle_supernode_request(TimePoint now,
                                                                 const Address& sender,
                                                                 link::LinkId link,
                                                                 const pb::Request& request) = 0;
    virtual std::optional<pb::Response> handle_client_request(TimePoint now,
                                                              const link::Message& message,
                                                              const pb::Request& request) = 0;
    /// Called after each input.
    virtual void send_pending(TimePoint now) = 0;
  };

  Messenger(overlay::Context& context, const Address& own_address, Owner& owner,
            UplinkBudget& budget);

  void send_to_supernode(TimePoint now, const Address& address, pb::Request request,
                         Callback callback, Duration timeout = request_timeout);
  void send_request(TimePoint now, link::LinkId link, link::Channel channel,
                    const pb::Request& request, Callback callback,
                    Duration timeout = request_timeout);
  void send_response(TimePoint now, const link::RequestHandle& handle,
                     const pb::Response& response);

  /// Charges both ends of a link's handshake, since a supernode accepts as many as it starts.
  void charge_handshake(TimePoint now);

  /// Handles one request that this supernode has sent to itself. Returns false if there is none.
  bool deliver_loopback_request(TimePoint now);

 private:
  struct Receiver final : link::Handler {
    Receiver(Messenger& messenger, link::Channel channel)
        : messenger(messenger), channel(channel), port(messenger.context_.links, channel, *this) {}
    void handle_message(TimePoint now, const link::Message& message) override {
      messenger.handle_message(now, channel, message);
    }
    void handle_retransmission(TimePoint now, std::size_t payload_size) override {
      messenger.budget_.charge_datagram(now, payload_size);
    }

    Messenger& messenger;
    link::Channel channel;
    link::Port port;
  };

  void handle_message(TimePoint now, link::Channel channel, const link::Message& message);

  overlay::Context& context_;
  Address own_address_;
  Owner& owner_;
  Receiver supernode_receiver_;
  Receiver client_receiver_;
  UplinkBudget& budget_;
  std::deque<std::pair<pb::Request, Callback>> loopback_requests_;
};

}  // namespace cedarline::presence
