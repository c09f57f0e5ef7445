// What outgoing and incoming calls have in common: their stages, events and ending.
#pragma once

#include "peer/call/call_connection.hpp"
#include "peer/call/call_id.hpp"

namespace cedarline::peer {

/// A call that rings for this long ends with CallEndReason::no_answer.
inline constexpr Duration ring_timeout = 60s;
/// Call ids are below it, so that a JSON number holds them exactly.
class Call {
 public:
  enum class Stage : std::uint8_t {
    setup,  ///< The application at the callee knows nothing of the call.
    ringing,
    connected,
    ended,  ///< The connection may still be telling the other end.
  };

  virtual ~Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  /// Each returns false if the token is not this call's.
  virtual bool handle_datagram(TimePoint now, const Endpoint& source,
                               const call::MediaDatagram& datagram);
  bool handle_routed_packet(TimePoint now, ByteView payload, const ReturnRoute& route);

  void handle_session_seen(TimePoint now, const overlay::SeenSession& session);
  void handle_route_change(TimePoint now) {
    if (connection) {
      connection->handle_route_change(now);
    }
  }
  /// Returns false if the frame is dropped.
  bool send_audio(TimePoint now, ByteView frame);
  /// Takes set_mute and set_hold.
  Result<> apply_control(const Command& command);
  /// For a call that replaces `dial`.
  void copy_mute(const Call& dial) { is_muted_ = dial.is_muted_; }
  bool is_muted() const { return is_muted_; }
  /// By this end.
  bool is_held() const;
  /// The directory's requests about the other end use it for the rest of this call.
  void set_party_proof(overlay::PartyProof proof);
  void update_call(Schedule& schedule);

  /// Does nothing unless the call is ringing.
  void connect_call(TimePoint now);
  void end_call(TimePoint now, EndCause cause);
  void end_at_shutdown(TimePoint now);

  CallId get_id() const { return id_; }
  virtual bool has_id(CallId id) const { return id == id_; }
  UserId get_remote_user() const { return remote_session.user; }
  const link::SessionId& get_remote_session() const { return remote_session; }
  bool has_session() const { return local_epoch.has_value(); }
  Stage get_stage() const { return stage_; }
  virtual bool is_incoming() const = 0;
  /// Returns whether the commands `answer` and `reject` apply.
  virtual bool is_answerable() const { return false; }
  /// Returns when the permit of a ringing callee expires, and otherwise no_deadline.
  virtual TimePoint get_ring_expiry() const { return no_deadline; }
  std::optional<CallQuality> get_quality() const {
    return stage_ == Stage::connected ? std::optional(connection->get_quality()) : std::nullopt;
  }
  /// Returns whether the call has ended and the other end is known to need no more messages.
  bool is_settled() const;
  bool is_closed() const;

 protected:
  Call(CallContext& context, TimePoint now, CallId id, std::string remote_name,
       const link::SessionId& remote_session);

  /// Acts on the timers and results of the current stage, which is not `ended`.
  virtual void update_stage(Schedule& schedule) = 0;
  /// Returns whether an `answer` waits for its confirmation.
  virtual bool has_open_answer() const { return false; }
  /// Follows the phase that the other end reports.
  virtual void apply_remote_phase(TimePoint /*now*/) {}
  /// The other end, or its session, has ended the connection.
  virtual void handle_remote_end(TimePoint now, EndCause cause);
  /// The call has ended before it rang.
  virtual void handle_setup_failure(TimePoint /*now*/, EndCause /*cause*/) {}

  /// The call has ended while it rang, or at a callee that `is_connected` without the caller's
  /// confirmation.
  virtual void handle_ring_end(TimePoint now, EndCause cause, CallEndReason reason,
                               bool is_connected) = 0;
  /// `dial_key` is the ephemeral key of the invite. No `reason` means that the call was not missed.
  void report_dial(TimePoint now, const crypto::PublicKey& dial_key,
                   std::optional<MissedCallReason> reason,
                   overlay::MissedDial::State state = overlay::MissedDial::State::final) const;

  /// If the call has ended, the connection only tells the other end so.
  void open_connection(TimePoint now, const Handshake& handshake);
  void start_ringing(TimePoint now);

  CallContext& context;
  const std::string remote_name;
  link::SessionId remote_session;
  /// Unset while a dialled call waits for the sign-in.
  std::optional<Epoch> local_epoch;
  const TimePoint creation_time;
  /// Null at the caller until the callee has replied.
  std::unique_ptr<CallConnection> connection;
  /// A call that has ended without a connection is kept until then, to open one.
  TimePoint linger_deadline = never;

 private:
  void finish_call(TimePoint now, EndCause cause, CallEndReason reason);
  bool may_send_audio() const;
  void report_remote_hold(TimePoint now);
  void trace_step(std::string_view step) const;
  void trace_dial_steps();
  void trace_path();
  void trace_audio_rate();

  CallId id_;
  /// Precedes `creation_time` if the dial has waited, as for a sign-in.
  TimePoint command_time_;
  Stage stage_ = Stage::setup;
  bool is_muted_ = false;
  /// As the application was last told.
  bool is_held_by_remote_ = false;
  std::uint8_t traced_dial_step_count_ = 0;
  std::shared_ptr<overlay::PartyProof> party_proof_;
  EndCause end_cause_ = call::EndState::NONE;
  TimePoint ring_deadline_ = no_deadline;
  std::optional<overlay::MediaPathChanged> traced_path_;
  std::size_t traced_frame_size_max_ = audio_frame_size_max;
};

}  // namespace cedarline::peer
