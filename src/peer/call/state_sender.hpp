#pragma once

#include "peer/call/audio_stream.hpp"

namespace cedarline::peer {

/// The interval at which the owner probes a relay on which no audio depends.
inline constexpr Duration slow_probe_interval = 5s;

/// Sends this end's state on the media paths, as probes, their echoes and heartbeats.
class StateSender {
 public:
  StateSender(CallContext& context, PathSet& paths, const CallState& state,
              const AudioStream& audio, TimePoint now);

  /// Probes each path that must be checked, or must carry an unacknowledged state. With
  /// `defers_state`, the state waits for a packet that is due anyway.
  void send_due_probes(Schedule& schedule, bool defers_state);
  void send_probe(TimePoint now, Path& path, const Endpoint& destination);
  /// Unlike a probe, it awaits no echo.
  void send_unprobed_state(TimePoint now, Path& path, const Endpoint& destination) {
    send_state(now, path, destination, std::nullopt);
  }
  void send_heartbeat(Schedule& schedule, Duration interval);
  /// Sets when a packet last went out that stands in for a heartbeat.
  void set_send_time(TimePoint time) { send_time_ = time; }

  /// Takes the probe and the echo of a frame that arrived on `path` from `source`.
  void handle_frame(TimePoint now, Path& path, const Endpoint& source, const StateFrame& frame);
  /// Answers the last probe, unless a state sent since has carried its echo.
  void send_pending_echo(TimePoint now);

  /// Returns the state as the payload of a signal. `requests_reply` makes it a probe.
  Bytes encode_routed_state(TimePoint now, bool requests_reply);

 private:
  struct PendingEcho {
    PathId path{};
    Endpoint destination;
    Probe probe;
    bool needs_probe = false;
  };

  TimePoint get_state_deadline(TimePoint now, const Path& path) const;
  /// Returns whether there is time to wait for an acknowledgement before a packet is repeated.
  bool can_await_acknowledgement() const;
  bool is_answer_urgent(const Path& path) const;
  Duration get_retry_interval(TimePoint now, const Path& path) const;
  TimePoint get_relay_probe_deadline(TimePoint now, const Path& path) const;
  /// `delay` lets a heartbeat serve as the probe.
  TimePoint get_rtt_probe_deadline(const Path& path, Duration delay) const;
  Probe create_probe(TimePoint now, const Path& path, const Address& destination) const;
  wire::Writer encode_state(TimePoint now, const Path& path, std::optional<Probe> probe,
                            std::optional<Probe> echo) const;
  void send_state(TimePoint now, Path& path, const Endpoint& destination,
                  std::optional<Probe> probe = {});

  CallContext& context_;
  PathSet& paths_;
  const CallState& state_;
  const AudioStream& audio_;
  crypto::ShortKey probe_key_;
  std::optional<PendingEcho> pending_echo_;
  /// When audio or a state last went out on the paths that the other end asks for.
  TimePoint send_time_;
  TimePoint reported_backlog_time_ = never;
};

}  // namespace cedarline::peer
