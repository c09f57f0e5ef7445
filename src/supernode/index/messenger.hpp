#pragma once

#include <deque>
#include <functional>

#include <absl/container/flat_hash_map.h>

#include "base/shared_rate_limiter.hpp"
#include "overlay/component.hpp"
#include "protocol/presence/messages.hpp"
#include "supernode/index/uplink_budget.hpp"

namespace cedarline::presence {

/// The link of requests that a supernode sends to itself.
inline constexpr link::LinkId loopback_link{};

/// Periodic work that is due at such times shares one wake-up.
constexpr TimePoint round_down_to_maintenance(TimePoint time) {
  return time - (time.time_since_epoch() % maintenance_interval + maintenance_interval) %
                    maintenance_interval;
}

/// The origin of a request between supernodes.
struct Sender {
  Address address;
  link::LinkId link{};
  /// Is charged for the request. 0 for this supernode itself, and for a stream's updates and
  /// Checks.
  UserId account{};

  /// Returns the IP address that is charged together with the account, or 0 if none is.
  std::uint32_t get_charged_ip() const { return account != UserId{} ? address.ip : 0; }
  bool try_charge(TimePoint now, SharedRateLimiter& limiter, const Rate& rate,
                  double units = 1) const {
    return limiter.try_consume(now, rate, to_underlying(account), units, get_charged_ip());
  }
};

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
                                                                 const Sender& sender,
                                                                 const pb::Request& request) = 0;
    virtual std::optional<pb::Response> handle_client_request(TimePoint now,
                                                              const link::Message& message,
                                                              const pb::Request& request) = 0;
    /// Called after each input.
    virtual void send_pending(TimePoint now) = 0;
  };

  Messenger(overlay::Context& context, const Address& own_address, Owner& owner);

  /// With a `callback`, each retransmits until the response arrives or the request times out.
  /// Without one, it sends once.
  void send_to_supernode(TimePoint now, const Address& address, pb::Request request,
                         Callback callback = {});
  /// The same, but `request` does not wait behind bulk traffic whatever its kind.
  void send_with_priority(TimePoint now, const Address& address, pb::Request request,
                          Callback callback);
  void send_on_link(TimePoint now, link::LinkId link, link::Channel channel,
                    const pb::Request& request, Callback callback = {});
  void send_response(TimePoint now, const link::RequestHandle& handle,
                     const pb::Response& response);
  /// Sends `request` only to measure the round trip, with the longest timeout. Other requests give
  /// no sample once the round trip exceeds their timeout, so that would never grow.
  void measure_round_trip(TimePoint now, const Address& address, pb::Request request);
  static void ignore_response(TimePoint /*now*/, const pb::Response* /*response*/) {}

  Duration get_retransmit_timeout(TimePoint now, const Address& address);
  /// That of a path with this supernode's typical round-trip time.
  Duration get_request_timeout() const;
  /// Every later request to a supernode carries `incarnation`.
  void announce_incarnation(std::uint16_t incarnation) { incarnation_ = incarnation; }
  UplinkBudget& get_budget() { return budget_; }

  /// Handles one request that this supernode has sent to itself. Returns false if there is none.
  bool deliver_loopback_request(TimePoint now);
  void erase_full_limiters(TimePoint now);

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

  void send_on_channel(TimePoint now, const Address& address, link::Channel channel,
                       pb::Request request, Callback callback);
  void handle_message(TimePoint now, link::Channel channel, const link::Message& message);
  /// Returns false if the responses to the account of `sender` exceed its share of the uplink, or
  /// those to all supernodes at its IP address do. Each client has its own limits.
  bool try_charge_response(TimePoint now, const Sender& sender, bool is_client,
                           const pb::Response& response);

  overlay::Context& context_;
  Address own_address_;
  std::optional<std::uint16_t> incarnation_;
  Owner& owner_;
  Receiver supernode_receiver_;
  Receiver client_receiver_;
  Receiver priority_receiver_;
  UplinkBudget budget_;
  RateLimiter measurement_limiter_;
  /// Those that are not full.
  absl::flat_hash_map<UserId, RateLimiter> response_limiters_;
  absl::flat_hash_map<std::uint32_t, RateLimiter> ip_response_limiters_;
  std::deque<std::pair<pb::Request, Callback>> loopback_requests_;
};

}  // namespace cedarline::presence
