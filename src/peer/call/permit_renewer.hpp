#pragma once

#include "peer/call/call_frames.hpp"

namespace cedarline::peer {

/// Requests the ring permits of one incoming call. Requests are pipelined: none waits for the
/// answer to the one before, because a permit's lifetime runs from its request.
class PermitRenewer {
 public:
  PermitRenewer(CallContext& context, const overlay::Caller& caller)
      : context_(context), callbacks_(context), caller_(caller) {}

  /// Sends the first request at once, and the later ones when they are due.
  void renew_permit(Schedule& schedule);

  /// Asks for a permit whose request follows this call. No clock is needed to trust that one, so a
  /// pause of the machine cannot hide an earlier takeover.
  void require_fresh_permit() { first_fresh_number_ = request_count_ + 1; }
  bool has_fresh_permit() const { return granted_number_ >= first_fresh_number_; }

  bool has_requested() const { return request_time_ != never; }
  /// Returns the permit that expires last; its expiry is `never` before the first.
  const overlay::RingPermit& get_permit() const { return permit_; }
  bool has_permit() const { return permit_.expiry != never; }
  /// Returns the permit's expiry, brought forward by the time that only the wall clock has counted
  /// since its request, as in a pause of a virtual machine.
  TimePoint get_expiry() const;
  /// Returns whether the permit lasts for the longest interval between renewals.
  bool can_start_ring(TimePoint now) const;
  std::optional<EndCause> get_refusal() const { return refusal_; }

 private:
  Duration get_interval() const;
  void handle_permit(std::uint32_t number, Duration wall_clock_offset, TimePoint now,
                     const Result<overlay::RingPermit>& permit);

  CallContext& context_;
  CallbackScope callbacks_;
  overlay::Caller caller_;
  /// From a request to its permit, which includes the directory's commit.
  RttEstimator rtt_;
  TimePoint request_time_ = never;
  /// Requests are numbered from 1.
  std::uint32_t request_count_ = 0;
  std::uint32_t granted_number_ = 0;
  std::uint32_t first_fresh_number_ = 0;
  overlay::RingPermit permit_{never};
  /// When permit_ was requested.
  Duration wall_clock_offset_{};
  std::optional<EndCause> refusal_;
};

}  // namespace cedarline::peer
