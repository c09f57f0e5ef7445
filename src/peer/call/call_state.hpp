#pragma once

#include "peer/call/call_frames.hpp"
#include "peer/call/dial_clock.hpp"
#include "peer/call/heartbeat.hpp"

namespace cedarline::peer {

/// The states of both ends of a call. Each end repeats its whole state under a version number until
/// the other acknowledges that version.
class CallState {
 public:
  CallState(TimePoint dial_time, bool is_caller) : dial_clock_(dial_time, is_caller) {}

  /// Starts a new version if `local` or the relays of this end have changed.
  void publish_state(TimePoint now, PathSet& paths);
  /// Returns a frame with the versions, and with the state unless that is acknowledged.
  StateFrame create_frame(TimePoint now, bool is_caller) const;
  /// Returns false if `frame` is of an outdated version.
  bool handle_frame(TimePoint now, const StateFrame& frame, PathSet& paths);
  /// Takes the other end's relays, now and from each later state.
  void accept_remote_relays(TimePoint now, PathSet& paths);
  /// For when audio arrives before the state that announces the answer.
  void set_remote_answered() { remote_.phase = call::EndState::ANSWERED; }

  void add_dial_age(TimePoint now, Duration age) { dial_clock_.add_sample(now, age); }
  Duration get_dial_age(TimePoint now) const { return dial_clock_.get_age(now); }
  const VersionedState& get_remote() const { return remote_; }
  bool has_single_relay_owner() const { return local.owns_all_relays || remote_.owns_all_relays; }
  bool has_remote_state() const { return remote_version_ != 0; }
  bool is_acknowledged() const { return acknowledged_version_ == version_; }
  bool is_closing() const { return local.end_cause != call::EndState::NONE; }
  bool has_remote_ended() const { return remote_.end_cause != call::EndState::NONE; }
  /// Returns whether the other end knows that the call has ended.
  bool is_end_known() const {
    return has_remote_ended() ||
           (published_.end_cause != call::EndState::NONE && is_acknowledged());
  }
  std::uint32_t get_version() const { return version_; }
  TimePoint get_publish_time() const { return publish_time_; }
  /// Returns since when some version has been unacknowledged.
  TimePoint get_unacknowledged_time() const { return unacknowledged_time_; }

  /// Returns the path that the other end asks for, or null if packets go on all.
  Path* find_send_path(PathSet& paths) const;
  /// Returns the type that tells the relay of `path` how this end uses it.
  call::RelayType get_relay_type(const Path& path) const;

  /// Its `relays` are ignored.
  VersionedState local;

 private:
  DialClock dial_clock_;
  VersionedState published_;
  std::uint32_t version_ = 0;
  std::uint32_t acknowledged_version_ = 0;
  TimePoint publish_time_;
  TimePoint unacknowledged_time_;
  VersionedState remote_;
  std::uint32_t remote_version_ = 0;
  bool accepts_remote_relays_ = false;
};

}  // namespace cedarline::peer
