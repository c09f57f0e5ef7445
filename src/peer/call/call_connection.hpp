// The encrypted association between the ends of a call. It carries audio, and replicates each end's
// state to the other over whichever paths work.
#pragma once

#include "peer/call/hole_puncher.hpp"
#include "peer/call/path_selector.hpp"
#include "peer/call/relay_reserver.hpp"
#include "peer/call/rendezvous.hpp"
#include "peer/call/state_router.hpp"

namespace cedarline::peer {

/// A call ends after this long without a packet on any media path.
inline constexpr Duration connection_timeout = 20s;

/// The relay that the invite reply names.
struct FirstRelay {
  Address address;
  /// At the callee: the reply itself reserves it.
  bool is_provisional = false;
  /// At the callee: the invite has come the way that the caller's packets will.
  bool is_reachable = false;
};

/// What the invite and its reply have established.
struct Handshake {
  call::CallKeys keys;
  FirstRelay first_relay;
  /// The other end's typical round trip to a supernode.
  Duration remote_rtt{};
  /// See DialClock.
  TimePoint dial_time;
};

class CallConnection {
 public:
  /// The callee reserves the first relay, and sends the caller nothing until it rings, punches or
  /// hears from the caller.
  CallConnection(CallContext& context, TimePoint now, UserId remote_user,
                 const Handshake& handshake, AudioStream::Callback audio_callback);

  void send_invite_reply(TimePoint now, const ReturnRoute& route, ByteView reply);
  /// Takes what a notice with the callee's reply shows of a supernode and of this end's address.
  void handle_invite_notice(TimePoint now, const Endpoint& source,
                            const call::MediaDatagram& notice);
  /// Sets the other end's call routers, unless it has reported them in a state.
  void set_remote_supernodes(const overlay::AddressList& supernodes);

  /// Lets the callee send to the addresses that the caller names, unless it is relay-only. Any
  /// account can run a supernode, so the caller learns the address of whoever sends to one.
  void reveal_address(TimePoint now);

  /// Each returns false if the token is not this connection's.
  bool handle_datagram(TimePoint now, const Endpoint& source, const call::MediaDatagram& datagram);
  bool handle_routed_packet(TimePoint now, ByteView payload, const ReturnRoute* route);

  void send_audio(TimePoint now, ByteView payload);
  void update_connection(Schedule& schedule);
  /// Probes every path, so that each relay and the other end learn this end's new address.
  void handle_route_change(TimePoint now);

  void start_ringing(TimePoint now);
  /// Sends this end's state as the second reply to a forwarded invite.
  void send_state_reply(TimePoint now, const ReturnRoute& route);
  /// The caller accepts the answer until `deadline` on the DialClock.
  void announce_answer(Duration deadline);
  /// Returns whether the caller has accepted the announced answer, or will get it in time to.
  bool expects_acceptance(TimePoint now) const;
  /// This end has connected the call.
  void confirm_answer();
  /// Tells the other end for a short time, then releases the relays and becomes is_closed.
  void start_closing(TimePoint now, EndCause cause);

  /// Returns whether the other end has shown that it holds the keys.
  bool is_confirmed() const { return start_time_ != no_deadline; }
  /// Returns whether audio would follow an answer promptly, or as promptly as it ever will.
  bool is_ready_for_audio(Schedule& schedule) const;
  /// Returns whether an answer would take the uplink that relays keep for calls in progress, or
  /// would find no relay because the caller reaches none of a relay-only callee's.
  bool is_refused_by_relays() const {
    return !has_media_path() &&
           (reserver_.is_pool_full() ||
            (state_.local.owns_all_relays && is_confirmed() && !is_first_relay_reachable_));
  }
  bool is_near() const { return paths_.is_near(); }
  bool is_distant() const { return paths_.is_distant(); }
  /// At the callee: returns whether the first relay has room, and has carried the invite.
  bool is_first_relay_reachable() const { return is_first_relay_reachable_; }
  const RttEstimator& get_typical_rtt() const { return paths_.get_typical_rtt(); }
  /// Returns the round trip of the path in use, or else the typical one.
  Duration get_media_rtt() {
    const Path* path = state_.find_send_path(paths_);
    return (path != nullptr ? paths_.get_rtt(*path) : paths_.get_typical_rtt()).get_rtt();
  }
  /// Returns by how much the latest round trip of the fastest path exceeds the typical one.
  Duration get_queue_delay() const;
  CallQuality get_quality() const { return audio_.get_quality(); }
  std::size_t get_frame_size_max() const { return audio_.get_frame_size_max(); }
  bool has_media_path() const { return receive_time_ != never; }
  bool is_lost(Schedule& schedule);
  bool is_end_known() const { return state_.is_end_known(); }
  bool is_closed() const { return is_closed_; }
  /// Returns nothing while either end is searching for a path, and no relays if none delivers.
  std::optional<overlay::MediaPathChanged> describe_path();
  void add_dial_age(TimePoint now, Duration age) { state_.add_dial_age(now, age); }
  Duration get_dial_age(TimePoint now) const { return state_.get_dial_age(now); }
  /// Returns whether the callee has answered with a permit that is still valid.
  bool has_valid_answer(TimePoint now) const {
    return get_dial_age(now) < state_.get_remote().answer_deadline;
  }
  /// A caller's is ANSWERED once it has accepted the answer.
  CallPhase get_remote_phase() const { return state_.get_remote().phase; }
  void set_held(bool is_held) { state_.local.is_held = is_held; }
  bool is_held() const { return state_.local.is_held; }
  bool is_held_by_remote() const { return state_.get_remote().is_held; }
  EndCause get_remote_end_cause() const { return state_.get_remote().end_cause; }

 private:
  void handle_relay_notice(TimePoint now, Path& path, const Endpoint& source,
                           const call::MediaDatagram& notice);
  /// Returns whether the packet is a probe.
  bool handle_packet(TimePoint now, Path& path, const Endpoint& source, ByteView packet);
  void handle_state(TimePoint now, PathId path_id, const Endpoint& source, const StateFrame& frame);
  void set_observed_address(TimePoint now, const Address& address);
  void request_observed_address(TimePoint now);

  void update_paths(Schedule& schedule);
  void detect_udp_block(Schedule& schedule);
  bool is_punch_pending(Schedule& schedule) const;
  bool needs_second_relay(Schedule& schedule);
  call::Reservation::Purpose get_reservation_purpose(Schedule& schedule);
  Heartbeat get_heartbeat(bool is_of_caller, bool is_relayed) const;
  bool may_send(Schedule& schedule) const;
  bool needs_answer_confirmation(TimePoint now) const;
  void publish_state(TimePoint now);
  void send_due_states(Schedule& schedule);

  /// Returns whether no media path is expected to work.
  bool is_isolated(Schedule& schedule) const;
  /// Returns whether the relay in use demands the low rate.
  bool is_rate_limited(TimePoint now);
  AudioStream::Conditions get_audio_conditions(TimePoint now);
  /// Returns whether the audio reaches nobody, and may be what fills the uplink.
  bool should_yield_uplink(TimePoint now) const;
  /// One lost segment stalls a TCP connection for about 300 ms; two rarely stall together.
  bool is_redundant() const { return context_.uses_tcp() || remote_uses_tcp_; }
  bool allows_direct_path() const;

  CallContext& context_;
  PathSet paths_;
  CallState state_;
  AudioStream audio_;
  StateSender sender_;
  StateRouter router_;
  RendezvousSearch rendezvous_;
  PathSelector selector_;
  RelayReserver reserver_;
  HolePuncher puncher_;

  /// When the other end was first known to hold the keys.
  TimePoint start_time_ = no_deadline;
  /// When a packet last arrived on a media path.
  TimePoint receive_time_ = never;
  /// Since when the other end has asked for all paths.
  TimePoint remote_search_time_ = no_deadline;
  /// Since when this end has been isolated.
  TimePoint isolation_time_ = no_deadline;
  TimePoint close_time_ = no_deadline;
  TimePoint ring_time_ = no_deadline;
  TimePoint answer_time_ = no_deadline;
  Address observed_address_;
  bool has_requested_address_ = false;
  bool is_closed_ = false;
  bool is_answer_confirmed_ = false;
  /// During the current isolation.
  bool has_suspected_udp_ = false;
  /// Stays set once needs_second_relay has held.
  bool has_second_relay_demand_ = false;
  /// The first relay carried the invite reply, and has not denied the reservation.
  bool is_first_relay_trusted_;
  bool is_first_relay_reachable_;
  /// A distant call has prompt audio only on the direct path, so its punch starts at the permit.
  /// So does that of a call that relays refuse.
  bool punches_before_ring_ = false;
  bool remote_uses_tcp_ = false;
};

}  // namespace cedarline::peer
