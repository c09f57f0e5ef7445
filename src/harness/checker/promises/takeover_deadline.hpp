#pragma once

#include <list>

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// The part of `single_session` that has a deadline. Within 5 s of a newer session's grant, the
/// replaced device reports `superseded`, after which it has no presence, and its call ends.
///
/// That holds wherever the news can reach: at a device that stays attached over an unimpaired path,
/// and at the other end of its call. A device that regains such a path later gets 30 s from then.
class TakeoverDeadline : public Analyzer {
 public:
  TakeoverDeadline(const RunState& state, PromiseResult& result)
      : Analyzer(state), result_(result) {}

  void handle_time();
  void handle_record(const Device& device, const record::SignedIn& signed_in);
  void handle_record(const Device& device, const record::CallConnected& connected);
  void handle_record(const Device& device, const record::CallEnded& ended);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void add_findings(Findings& findings) const;

 private:
  struct Obligation {
    const Device* device = nullptr;
    const Device* new_device = nullptr;
    /// What must end: this call, or else the session of `device`.
    std::optional<CallId> call;
    const Device* other_end = nullptr;
    Duration replaced_at{};
    /// Since when the news has been able to reach the device.
    Duration reachable_since{};
  };

  bool has_stable_path(const Device& device) const;
  bool can_be_notified(const Device& device) const;
  bool is_fulfilled(const Obligation& obligation) const;
  /// Returns whether the obligation is closed.
  bool check_obligation(Obligation& obligation);
  void remove_call_end(const Device& device);

  PromiseResult& result_;
  absl::flat_hash_map<DeviceIndex, CallId> connected_calls_;
  absl::flat_hash_map<CallId, absl::InlinedVector<const Device*, 2>> call_ends_;
  std::list<Obligation> obligations_;
  Duration next_check_time_ = infinite_past;
  std::uint64_t session_count_ = 0;
  std::uint64_t call_end_count_ = 0;
  std::uint64_t late_count_ = 0;
};

}  // namespace cedarline::harness::checker
