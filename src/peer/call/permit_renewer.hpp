#pragma once

#include "peer/call/call_frames.hpp"

namespace cedarline::peer {

/// Requests the ring permits of one incoming call. Requests are pipelined: none waits for the
/// answer to the one before, because a permit's lifetime runs from its request.
class PermitRenewer {
 public:
  PermitRenewer(CallContext& context, const link::SessionId& caller)
      : context_(context), callbacks_(context), caller_(caller) {}

  /// Sends the first request at once, and the later ones when they are due. `dial_age` is from
  /// the DialClock.
  void renew_permit(Schedule& schedule, Duration dial_age);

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
  /// Returns until when the permit lasts for the longest interval between renewals.
  TimePoint get_ring_start_limit() const;
  /// Returns a time on the DialClock before which the permit does not expire.
  Duration get_answer_deadline() const { return answer_deadline_; }
  std::optional<EndCause> get_refusal() const { return refusal_; }

 private:
  struct Request {
    std::uint32_t number = 0;
    TimePoint time;
    Duration wall_clock_offset{};
    Duration dial_age{};
  };

  Duration get_interval() const;
  void handle_permit(const Request& request, TimePoint now,
                     const Result<overlay::RingPermit>& permit);

  CallContext& context_;
  CallbackScope callbacks_;
  link::SessionId caller_;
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
  Duration answer_deadline_{};
  std::optional<EndCause> refusal_;
};

}  // namespace cedarline::peer
