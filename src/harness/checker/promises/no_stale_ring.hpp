#pragma once

#include <absl/container/btree_map.h>

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/call_window.hpp"

namespace cedarline::harness::checker {

/// A call reaches the current session or fails cleanly. It never rings an old one.
///
/// No device starts or keeps ringing once its replacement is acknowledged, or rings for another
/// user. Every dial gets its reply in time, and succeeds only if the callee rang.
class NoStaleRing : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_time();
  void handle_record(const Device& device, const record::CallDialed& dial);
  void handle_record(const Device& device, const record::DialReplied& reply);
  void handle_record(const Device& device, const record::Ringing& ringing);
  void handle_record(const Device& device, const record::CallCommandSent& command);
  void handle_record(const Device& device, const record::CallEnded& ended);
  void handle_record(const Device& device, const record::SignedIn& signed_in);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void add_findings(Findings& findings);

 private:
  struct Dial {
    const Device* caller = nullptr;
    UserIndex user = 0;
    Duration sent_at{};
    /// Both in the caller's active time.
    Duration sent_active_time{};
    std::optional<Duration> reply_active_time;
    bool has_succeeded = false;
    /// Set if the callee was hidden from the caller at the dial.
    std::optional<record::CallDialed> hidden_dial;
    const Device* ringing_device = nullptr;
  };

  /// For each ring in progress: the device's active time at its replacement, or infinite_future.
  using Rings = absl::btree_map<std::pair<DeviceIndex, CallId>, Duration>;

  /// Returns false if the verdict must wait, because the caller has been frozen.
  bool check_dial(CallId id, const Dial& dial);
  bool is_dialing(const Device& device, const User& callee) const;
  bool may_lack_ring_record(const Dial& dial) const;
  void end_ring(const Device& device, CallId id);
  Rings::iterator end_ring(Rings::iterator ring);

  CallWindow<Dial> dials_{10s};
  absl::flat_hash_map<DeviceIndex, CallId> latest_dials_;
  Rings rings_;
  PromiseResult result_{"no_stale_ring"};
};

}  // namespace cedarline::harness::checker
