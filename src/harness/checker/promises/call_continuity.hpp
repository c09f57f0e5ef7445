#pragma once

#include <deque>
#include <optional>

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/causes.hpp"
#include "harness/checker/model/statistics.hpp"

namespace cedarline::harness::checker {

/// Calls between users who stayed signed in continue. Also gives `dropped_calls` and
/// `audio_gap_p99`.
///
/// A connected call is judged until its cutoff: the first hang-up, the first interruption of either
/// end, or the end of the drain.
class CallContinuity : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_time();
  void handle_record(const Device& device, const record::CallDialed& dial);
  void handle_record(const Device& device, const record::DialReplied& reply);
  void handle_record(const Device& device, const record::CallConnected& connected);
  void handle_record(const Device& device, const record::CallCommandSent& command);
  void handle_record(const Device& device, const record::CallEnded& ended);
  void handle_record(const Device& device, const record::AudioStarted& audio);
  void handle_record(const Device& device, const record::AudioGap& gap);
  void handle_record(const Device& device, const record::AudioSummary& summary);
  void handle_record(const Device& device, const record::MediaPathChanged& path);
  void add_findings(Findings& findings);

 private:
  struct End {
    const Device* device = nullptr;
    Duration connected_at = infinite_future;
    Duration first_audio_at = infinite_future;
    Duration ended_at = infinite_future;
    CallEndReason reason{};
    bool has_summary = false;
    const Device* relay = nullptr;
    Duration relay_since{};
  };

  struct Gap {
    const Device* device = nullptr;
    Duration start{};
    Duration end{};
    /// It is the wait for the first frame, which `call_failure_rate` judges.
    bool is_initial = false;
  };

  struct Call {
    Duration first_record_at{};
    bool is_media_sampled = false;
    /// Also the time of a record from an end that was not available.
    Duration hung_up_at = infinite_future;
    /// When a relay in use first failed.
    Duration relay_failed_at = infinite_future;
    Duration short_gap_max{};
    absl::InlinedVector<End, 2> ends;
    std::vector<Gap> gaps;
  };

  struct Drop {
    const Device* device = nullptr;
    Duration time{};
    std::string_view outcome;
  };

  std::pair<Call&, End&> get_call_end(CallId id, const Device& device);
  void close_path(Call& call, const End& end) const;
  void schedule_close(CallId id);
  void close_call(CallId id);
  Duration find_cutoff(const Call& call) const;
  static Duration find_path_hit(const Call& call);
  std::optional<Drop> find_drop(const Call& call, Duration cutoff) const;
  void add_drop(CallId id, const Call& call, const Drop& drop);
  void add_gap_sample(CallId id, const Call& call, Duration cutoff);

  absl::flat_hash_map<CallId, Call> calls_;
  std::deque<std::pair<Duration, CallId>> close_times_;
  SlowSamples longest_gaps_;
  CauseTable drop_causes_;
  std::vector<double> drops_per_second_;
  std::uint64_t sampled_count_ = 0;
  std::uint64_t missing_summary_count_ = 0;
  PromiseResult result_{"call_continuity"};
};

}  // namespace cedarline::harness::checker
