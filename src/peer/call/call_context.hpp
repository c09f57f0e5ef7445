// What the parts of a call share. Each part records its inputs and acts in an update, which
// CallManager calls after every input and at the time that the parts last asked for.
#pragma once

#include <algorithm>
#include <memory>

#include "link/link_table.hpp"
#include "overlay/witness_service.hpp"
#include "peer/call/call_timers.hpp"
#include "protocol/call/handshake.hpp"

namespace cedarline::peer {

/// The longest time from a dial to its ring that either end plans for. Users allow 3 s.
inline constexpr Duration ring_delay_max = 2500ms;

/// Collects the earliest future deadline during one update.
class Schedule {
 public:
  explicit Schedule(TimePoint now) : now(now) {}

  /// Returns whether `deadline` has passed. If not, the next update is no later than it.
  bool is_due(TimePoint deadline) {
    if (deadline > now) {
      add_deadline(deadline);
    }
    return deadline <= now;
  }

  void add_deadline(TimePoint deadline) { next_deadline_ = std::min(next_deadline_, deadline); }
  TimePoint get_next_deadline() const { return next_deadline_; }

  const TimePoint now;

 private:
  TimePoint next_deadline_ = no_deadline;
};

/// Allows one reply, no larger than the signal that it came with, or two if `is_forwarded`.
struct ReturnRoute {
  link::LinkId link{};
  Endpoint supernode;
  std::uint64_t return_id = 0;
  /// This peer's address as the supernode sees it.
  Address observed_address;
  /// Whether the reply may reserve the supernode's relay.
  bool can_relay = false;
  /// The sender reaches the supernode only through another.
  bool is_forwarded = false;
};

class Call;

struct CallContext {
  overlay::Context& peer;
  overlay::DirectoryService& directory;
  overlay::AttachmentService& attachments;
  overlay::LocationService& locations;
  overlay::ContactService& contacts;
  overlay::WitnessService& witnesses;
  link::Port& port;
  /// As the attachments report it.
  bool is_directory_silent = false;
  /// Returns whether this device's own password change may have raised the witnesses' floor.
  std::function<bool()> may_be_revoked = [] { return false; };
  /// The one call that is being dialled, is ringing or is connected; or null.
  Call* active_call = nullptr;
  TimePoint update_time = no_deadline;
  /// Of the median attachment, when the last call began.
  RttEstimator attachment_rtt;
  std::uint32_t invite_reply_count = 0;
  /// The user who last replied to an invite, and the supernode that delivered the reply.
  UserId last_callee{};
  Address last_callee_router;

  /// Returns the estimate of this peer's round trip to any supernode.
  const RttEstimator& get_typical_rtt() const {
    return attachment_rtt.has_sample() ? attachment_rtt : peer.links.get_typical_rtt();
  }
  /// Returns whether to send to an address that the other end, or a supernode, has named. One of
  /// this machine or its LAN qualifies only if the peer's replicas or supernodes are there too.
  bool may_probe(const Address& address) const;
  void update_attachment_rtt(TimePoint now);
  bool uses_tcp() const { return peer.links.get_preferred_protocol() != Protocol::udp; }

  crypto::ExchangeKeyPair generate_ephemeral_keys() const {
    return peer.suite.derive_exchange_keys(peer.random.draw_bytes<sizeof(crypto::Key)>());
  }
  /// Adds this session's ticket, serial and round trip to `reply`, and signs it.
  Bytes sign_invite_reply(const crypto::PublicKey& invite_key, call::InviteReply reply);
  /// A `relay_secret` makes a provisional reservation at the route's supernode.
  void send_reply(TimePoint now, const ReturnRoute& route, ByteView payload,
                  ByteView relay_secret = {}) const;

  /// `unanswered_duration` is how long the supernode has been tried without ever answering.
  void send_to_supernode(TimePoint now, link::ServerKind kind, const Endpoint& supernode,
                         ByteView datagram, Duration unanswered_duration) const;
};

/// Ties callbacks to the lifetime of its owner.
class CallbackScope {
 public:
  explicit CallbackScope(CallContext& context)
      : context_(std::make_shared<CallContext*>(&context)) {}
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;

  /// The result does nothing once the scope is destroyed. Otherwise an update follows it.
  template <typename Function>
  auto wrap_callback(Function function) const {
    return [weak_context = std::weak_ptr(context_), function](TimePoint now, const auto& result) {
      if (const auto context = weak_context.lock()) {
        (*context)->update_time = now;
        function(now, result);
      }
    };
  }

 private:
  std::shared_ptr<CallContext*> context_;
};

}  // namespace cedarline::peer
