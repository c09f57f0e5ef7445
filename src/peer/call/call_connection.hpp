// The encrypted association between the ends of a call. It carries audio, and replicates each end's
// state to the other over whichever paths work.
#pragma once

#include "peer/call/call_frames.hpp"
#include "peer/call/hole_puncher.hpp"
#include "peer/call/path_selector.hpp"
#include "peer/call/relay_reserver.hpp"
#include "peer/call/signal_sender.hpp"

namespace cedarline::peer {

/// A call ends after this long without a packet on any media path.
inline constexpr Duration connection_timeout = 20s;

/// The relay that the invite reply names.
struct FirstRelay {
  Address address;
  /// At the callee: the reply itself reserves it.
  bool is_provisional = false;
};

class CallConnection {
 public:
  using AudioCallback = std::function<void(TimePoint now, const AudioFrame& frame)>;

  /// The callee reserves `first_relay`, and sends nothing to the caller until it hears from it.
  CallConnection(CallContext& context, TimePoint now, const call::CallKeys& keys,
                 UserId remote_user, const FirstRelay& first_relay, AudioCallback audio_callback);

  void send_invite_reply(TimePoint now, const ReturnRoute& route, ByteView reply);
  /// Takes what a notice with the callee's reply shows of a supernode and of this end's address.
  void handle_invite_notice(TimePoint now, const Endpoint& source,
                            const call::MediaDatagram& notice);
  /// Sends the caller's first packet through the call routers of `supernodes` too, without delay.
  void hedge_first_packet(TimePoint now, const overlay::AddressList& supernodes);

  /// Each returns false if the token is not this connection's.
  bool handle_datagram(TimePoint now, const Endpoint& source, const call::MediaDatagram& datagram);
  bool handle_routed_packet(TimePoint now, ByteView payload, const ReturnRoute* route);

  void send_audio(TimePoint now, ByteView payload);
  void update_connection(Schedule& schedule);

  void start_ringing(TimePoint now);
  void set_answered() { local_.phase = call::EndState::ANSWERED; }
  /// Tells the other end for a short time, then releases the relays and becomes is_closed.
  void start_closing(TimePoint now, EndCause cause);

  /// Returns whether the other end has shown that it holds the keys.
  bool is_confirmed() const { return start_time_ != no_deadline; }
  bool is_lost(Schedule& schedule);
  /// Returns whether the other end knows that the call has ended.
  bool is_end_known() const {
    return remote_.end_cause != call::EndState::NONE ||
           (published_.end_cause != call::EndState::NONE && is_acknowledged());
  }
  bool is_closed() const { return is_closed_; }
  /// Returns nothing while either end is searching for a path, and no relays if none delivers.
  std::optional<overlay::MediaPathChanged> describe_path();
  CallPhase get_remote_phase() const { return remote_.phase; }
  EndCause get_remote_end_cause() const { return remote_.end_cause; }

 private:
  /// Where a packet came from, and where its reply goes.
  struct Origin {
    Path& path;
    Endpoint source;
    const ReturnRoute* route = nullptr;
  };

  /// The answer to a probe. It joins a state that the same update sends there, if there is one.
  struct PendingEcho {
    PathId path{};
    Endpoint destination;
    Probe probe;
    bool needs_probe = false;
  };

  // call_connection_receive.cpp
  void handle_relay_notice(TimePoint now, Path& path, const Endpoint& source,
                           const call::MediaDatagram& notice);
  void handle_packet(TimePoint now, const Origin& origin, ByteView packet);
  void handle_audio(TimePoint now, Path& path, const AudioFrame& frame);
  void handle_state(TimePoint now, const StateFrame& frame);
  void handle_probes(TimePoint now, const Origin& origin, const StateFrame& frame);
  void handle_echo(TimePoint now, const Origin& origin, const Probe& echo);
  void apply_remote_state(TimePoint now, const VersionedState& state);
  void set_observed_address(TimePoint now, const Address& address);

  // call_connection.cpp
  void update_paths(Schedule& schedule);
  void send_due_states(Schedule& schedule);
  bool is_punch_pending(Schedule& schedule);
  bool needs_caller_relay(Schedule& schedule);
  void publish_state(TimePoint now);
  void retransmit_state(Schedule& schedule);
  void route_state(Schedule& schedule);
  void probe_relay(Schedule& schedule, Path& path);
  void send_heartbeat(Schedule& schedule);
  bool is_acknowledged() const { return acknowledged_version_ == version_; }
  bool is_closing() const { return local_.end_cause != call::EndState::NONE; }
  bool is_streaming(TimePoint now) const;
  bool uses_tcp() const { return context_.peer.links.get_preferred_protocol() != Protocol::udp; }
  /// One lost segment stalls a TCP connection for about 300 ms; two rarely stall together.
  bool is_redundant() const { return uses_tcp() || remote_uses_tcp_; }
  bool allows_direct_path() const;
  call::Reservation::Purpose get_reservation_purpose();
  /// Returns the path that the other end asks for, or null if packets go on all.
  Path* get_send_path();

  // call_connection_send.cpp
  Probe create_probe(TimePoint now, const Path& path, const Address& destination) const;
  wire::Writer encode_state(TimePoint now, const Path& path, std::optional<Probe> probe,
                            std::optional<Probe> echo) const;
  Bytes encode_routed_state(TimePoint now, std::optional<Probe> probe);
  void send_probe(TimePoint now, Path& path, const Endpoint& destination);
  void send_state(TimePoint now, Path& path, const Endpoint& destination,
                  std::optional<Probe> probe = {});
  void send_pending_echo(TimePoint now);
  void send_frame(TimePoint now, Path& path, const Endpoint& destination, ByteView frame);

  CallContext& context_;
  AudioCallback audio_callback_;
  PathSet paths_;
  PathSelector selector_;
  RelayReserver reserver_;
  HolePuncher puncher_;
  SignalSender signals_;
  crypto::ShortKey probe_key_;
  TimePoint creation_time_;
  TimePoint start_time_ = no_deadline;
  /// When a packet last arrived on a media path.
  TimePoint receive_time_ = never;
  TimePoint close_time_ = no_deadline;
  bool is_closed_ = false;
  /// Until then, the hole punch that began at the ring may still succeed.
  TimePoint punch_deadline_ = never;
  /// Whether this end keeps a relay reserved. The caller starts at needs_caller_relay.
  bool maintains_relay_;
  /// At the caller: the first relay delivered the invite reply, and has not denied the reservation.
  bool is_first_relay_trusted_ = false;
  bool is_first_packet_hedged_ = false;
  std::optional<PendingEcho> pending_echo_;

  VersionedState local_;
  /// local_ as of version_.
  VersionedState published_;
  std::uint32_t version_ = 0;
  std::uint32_t acknowledged_version_ = 0;
  TimePoint publish_time_;
  TimePoint first_unacknowledged_time_;
  TimePoint retransmit_time_;
  bool is_first_transmission_ = false;
  std::optional<TimePoint> routing_start_time_;

  VersionedState remote_;
  std::uint32_t remote_version_ = 0;
  bool remote_uses_tcp_ = false;
  PathId highest_remote_relay_ = PathId::direct;
  /// The supernodes that delivered the reply to the invite.
  overlay::AddressList remote_supernodes_;
  Address observed_address_;

  std::uint32_t sent_frame_count_ = 0;
  crypto::ReplayWindow audio_window_;
  TimePoint audio_send_time_ = never;
  TimePoint redundancy_expiry_ = never;
  /// When audio or a state last went out on the paths that the other end asks for.
  TimePoint send_time_;
};

}  // namespace cedarline::peer
