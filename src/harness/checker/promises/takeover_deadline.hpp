#pragma once

#include <list>

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// The part of `single_session` that has a deadline. Within 5 s of a newer session's grant, the
/// replaced device reports `superseded`, after which it has no presence, and its call ends.
///
/// That holds wherever the news can reach: at each end that stays attached over an unimpaired path,
/// while its primary, another established supernode or, in a small pool, the end itself reaches the
/// directory. For one that regains such a path, the 5 s start then, or 30 s later if the directory
/// may meanwhile have been without a leader.
class TakeoverDeadline : public Analyzer {
 public:
  TakeoverDeadline(const RunState& state, PromiseResult& result)
      : Analyzer(state), result_(result) {}

  void handle_time();
  void handle_record(const Device& device, const record::SignedIn& signed_in);
  void handle_record(const Device& device, const record::CallConnected& connected);
  void handle_record(const Device& device, const record::CallEnded& ended);
  void handle_record(const Device& device, const record::RoleChanged& change);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void add_findings(Findings& findings) const;

 private:
  struct Obligation {
    const Device* device = nullptr;
    const Device* new_device = nullptr;
    /// What must end: this call, or else the session of `device`.
    std::optional<CallId> call;
    Duration replaced_at{};
    /// Since when the news has been able to reach the device.
    Duration path_start = infinite_past;
    /// Allowed after a regained path.
    Duration retry_time{};
  };

  /// Returns since when the news has had a path to the device, or infinite_future.
  Duration get_path_start(const Obligation& obligation) const;
  bool may_directory_lack_leader() const;
  bool is_fulfilled(const Obligation& obligation) const;
  /// Returns whether the obligation is closed.
  bool check_obligation(Obligation& obligation);
  void remove_call_end(const Device& device);

  PromiseResult& result_;
  absl::flat_hash_map<DeviceIndex, CallId> connected_calls_;
  absl::flat_hash_map<CallId, absl::InlinedVector<const Device*, 2>> call_ends_;
  /// When each supernode took its role.
  absl::flat_hash_map<const Device*, Duration> promotion_times_;
  std::list<Obligation> obligations_;
  Duration next_check_time_ = infinite_past;
  std::uint64_t session_count_ = 0;
  std::uint64_t split_session_count_ = 0;
  std::uint64_t call_end_count_ = 0;
  std::uint64_t late_count_ = 0;
};

}  // namespace cedarline::harness::checker
