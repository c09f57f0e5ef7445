#pragma once

#include <absl/functional/function_ref.h>

#include "peer/call/call_frames.hpp"
#include "peer/call/pool_loss_detector.hpp"

namespace cedarline::peer {

/// Five frames. Random loss almost never causes a silence this long.
inline constexpr Duration audio_silence_timeout = 100ms;

/// Chooses the path on which this end asks to receive. Only the receiver sees what a path delivers,
/// so this also handles loss in one direction. When the path falls silent, degrades or seems worse
/// than another, it starts a search: it asks for all paths, then selects the best that delivers.
class PathSelector {
 public:
  struct RemoteSender {
    /// For when it sends no audio.
    Duration silence_timeout;
    /// Whether it sends audio on all paths, whichever is requested.
    bool is_redundant = false;
  };

  PathSelector(PathSet& paths, TimePoint now) : paths_(paths), change_time_(now) {}

  void handle_audio(TimePoint now, const AudioFrame& frame);
  /// Takes the other end's statement of whether it is sending audio.
  void handle_streaming_state(TimePoint now, const StateFrame& frame);
  void update_selection(Schedule& schedule, const RemoteSender& sender);

  /// Returns nothing during a search.
  std::optional<PathId> get_selected_path() const {
    return search_ ? std::nullopt : std::optional(selected_);
  }

  /// Returns whether a search has had the time to find a path, and has found none.
  bool is_isolated() const { return search_ && search_->is_isolated; }
  bool is_remote_streaming() const { return is_remote_streaming_; }

 private:
  struct Search {
    /// The selected path was silent; otherwise it is being compared with the others.
    bool follows_silence = false;
    /// The relays are presumed dead, so the search does not wait for them.
    bool follows_pool_loss = false;
    bool is_isolated = false;
    TimePoint deadline = no_deadline;
  };

  void set_streaming(TimePoint now, std::uint32_t frame_count, bool is_streaming);
  TimePoint get_silence_deadline(const Path& path, const RemoteSender& sender) const;
  Duration get_isolation_delay(TimePoint now) const;
  /// Returns when unanswered probes show that no path works, even in a muted call.
  TimePoint get_outage_deadline() const;
  Path* find_best_path(TimePoint now, absl::FunctionRef<bool(const Path&)> is_candidate) const;
  void check_selected_path(Schedule& schedule, const RemoteSender& sender);
  Duration get_comparison_pause(const Path& selected) const;
  void start_search(TimePoint now, const Search& search);
  void continue_search(Schedule& schedule, Search& search);
  void finish_search(TimePoint now, const Path& best);
  void select_path(TimePoint now, PathId id);

  PathSet& paths_;
  PoolLossDetector pool_loss_detector_{paths_.get_attachment_service()};
  /// During a search, the path that was selected before it.
  PathId selected_ = PathId::first_relay;
  std::optional<Search> search_;
  /// When the path was selected or the search began.
  TimePoint change_time_;
  /// A path that was selected without having delivered audio has until then to deliver some.
  TimePoint trial_deadline_ = never;
  /// Searches in close succession that followed no silence.
  int comparison_count_ = 0;
  int false_alarm_count_ = 0;
  /// The cost of the path that won the last search.
  Duration compared_cost_{};
  bool is_remote_streaming_ = false;
  /// The number of audio frames that the other end is known to have sent.
  std::uint32_t remote_frame_count_ = 0;
  TimePoint stream_start_time_ = never;
  TimePoint audio_time_ = never;
};

}  // namespace cedarline::peer
