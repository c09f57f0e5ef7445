#pragma once

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/statistics.hpp"

namespace cedarline::harness::checker {

/// For each dial that fails as `unreachable` while a `restart` event has stopped its callee: the
/// time from the callee's return until its `missed_call` event, less the time in which it is frozen
/// or cut off. The peer reads an event from the directory's list, so the entry is there by then.
/// A wait that is still within the bound at the end of the run has no sample.
class MissedCallLag : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::CallDialed& dial);
  void handle_record(const Device& device, const record::Ringing& ring);
  void handle_record(const Device& device, const record::DialReplied& reply);
  void handle_record(const Device& device, const record::MissedCallSeen& seen);
  void add_findings(Findings& findings) const;

 private:
  struct Dial {
    UserIndex callee = 0;
    /// The callee's rebooting device, or null if the dial is not a sample.
    const Device* device = nullptr;
    /// That device's at the dial. It stands still until the return.
    Duration reachable_time{};
  };

  absl::flat_hash_map<CallId, Dial> open_dials_;
  /// The failed dials without an event, the oldest first, by callee and caller.
  absl::flat_hash_map<std::pair<UserIndex, UserIndex>, std::vector<Dial>> failed_dials_;
  std::vector<WaitSample> waits_;
};

}  // namespace cedarline::harness::checker
