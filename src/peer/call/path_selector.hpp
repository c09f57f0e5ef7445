#pragma once

#include "peer/call/path_set.hpp"

namespace cedarline::peer {

/// The interval of a muted end's packets.
inline constexpr Duration heartbeat_interval = 1s;
/// The interval while the callee rings. Audio is due within 1 s of the answer, so the caller must
/// notice a dead path sooner than in a muted call.
inline constexpr Duration ringing_heartbeat_interval = 100ms;
/// Five frames. Random loss almost never causes a silence this long.
inline constexpr Duration audio_silence_timeout = 100ms;

/// Chooses the path on which this end asks to receive. Only the receiver sees what a path delivers,
/// so this also handles loss in one direction. When the path falls silent it starts a search: it
/// asks for all paths, then selects the best of those that deliver.
class PathSelector {
 public:
  struct RemoteSender {
    Duration heartbeat_interval;
    /// Whether it sends audio on all paths, whichever is requested.
    bool is_redundant = false;
  };

  PathSelector(PathSet& paths, TimePoint now) : paths_(paths), change_time_(now) {}

  void handle_audio(TimePoint now);
  /// Takes the other end's statement of whether it is sending audio.
  void handle_streaming_state(TimePoint now, bool is_streaming);
  void update_selection(Schedule& schedule, const RemoteSender& sender);

  /// Returns nothing during a search.
  std::optional<PathId> get_selected_path() const {
    return is_searching_ ? std::nullopt : std::optional(selected_);
  }

  /// Returns whether a search has had the time to find a path, and has found none.
  bool is_isolated() const { return is_isolated_; }

 private:
  void start_stream(TimePoint now);
  TimePoint get_silence_deadline(const Path& path, const RemoteSender& sender) const;
  void continue_search(Schedule& schedule);
  void select_path(TimePoint now, PathId id);

  PathSet& paths_;
  /// During a search, the path that fell silent.
  PathId selected_ = PathId::first_relay;
  bool is_searching_ = false;
  bool is_isolated_ = false;
  bool is_remote_streaming_ = false;
  /// When the path was selected or the search began.
  TimePoint change_time_;
  TimePoint search_deadline_ = no_deadline;
  TimePoint stream_start_time_ = never;
  TimePoint audio_time_ = never;
};

}  // namespace cedarline::peer
