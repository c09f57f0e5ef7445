#pragma once

#include "harness/checker/metrics/call_occupancy.hpp"
#include "harness/checker/model/call_window.hpp"
#include "harness/checker/model/causes.hpp"
#include "harness/checker/model/path_bounds.hpp"

namespace cedarline::harness::checker {

/// `call_failure_rate` with its variants, `call_setup_success`, `ring_latency` and
/// `surge_recovery_time`, over the traffic calls dialled in the measured period.
class CallSetup : public Analyzer {
 public:
  CallSetup(const RunState& state, const CallOccupancy& occupancy)
      : Analyzer(state), occupancy_(occupancy) {}

  void handle_time();
  void handle_record(const Device& device, const record::CallDialed& dial);
  void handle_record(const Device& device, const record::DialReplied& reply);
  void handle_record(const Device& device, const record::Ringing& ringing);
  void handle_record(const Device& device, const record::CallCommandSent& command);
  void handle_record(const Device& device, const record::CallEnded& ended);
  void handle_record(const Device& device, const record::AudioStarted& audio);
  void add_findings(Findings& findings);

 private:
  struct Call {
    /// Null unless the call is a traffic call whose ends were both available at the dial.
    const Device* caller = nullptr;
    const Device* callee = nullptr;
    bool are_both_signed_in = false;
    Duration dialed_at{};
    Duration replied_at = infinite_future;
    std::optional<ErrorCode> error;
    const Device* ringing_device = nullptr;
    Duration rang_at = infinite_future;
    Duration answered_at = infinite_future;
    /// By either user; a rejection too.
    Duration hung_up_at = infinite_future;
    Duration ended_at = infinite_future;
    CallEndReason end_reason{};
    const Device* first_audio_device = nullptr;
    Duration two_way_audio_at = infinite_future;
    Conditions caller_conditions = 0;
    Conditions callee_conditions = 0;
    Conditions directory_conditions = 0;
    /// At the dial.
    LinkSnapshot caller_link;
    LinkSnapshot callee_link;
    /// The least one-way delay between the ends at the answer.
    Duration answer_delay_floor{};
  };

  struct Tally {
    std::uint64_t call_count = 0;
    double failure_count = 0;
  };

  Call& get_call(CallId id) { return calls_.get_or_add(id, state_.get_time()); }
  void add_conditions(Call& call) const;
  /// Of the ring, or of a verified busy reply; infinite_future if there was neither.
  Duration get_reach_time(const Call& call) const;
  /// Returns the outcome of a failed call, or an empty string.
  std::string find_failure(const Call& call, Duration interrupted_at) const;
  /// Returns whether the links' delay alone exceeds a limit that the failed `call` had to meet.
  bool is_failure_forced(const Call& call) const;
  void judge_call(CallId id, const Call& call);
  void add_failure(CallId id, const Call& call, const std::string& outcome);
  std::vector<double> count_failures_per_second() const;
  Metric compute_worst_window() const;
  Metric compute_surge_recovery_time() const;

  const CallOccupancy& occupancy_;
  /// Covers the latest ring, the latest answer and the wait for audio.
  CallWindow<Call> calls_{answer_delay_max + 10s};
  std::array<Tally, enum_names<NatClass>.size()> tallies_by_nat_{};
  Tally signed_in_tally_;
  Tally idle_callee_tally_;
  Distribution ring_latencies_;
  std::vector<double> calls_per_second_;
  /// With those that do not count, as to a user who is offline.
  std::vector<double> dials_per_second_;
  std::map<std::string, std::vector<double>> failures_per_second_;
  CauseTable causes_;
  std::uint64_t dialed_count_ = 0;
  std::uint64_t busy_count_ = 0;
  std::uint64_t hidden_callee_count_ = 0;
  std::uint64_t answered_count_ = 0;
  std::uint64_t forced_failure_count_ = 0;
};

}  // namespace cedarline::harness::checker
