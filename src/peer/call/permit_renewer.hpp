#pragma once

#include "peer/call/call_frames.hpp"

namespace cedarline::peer {

/// Requests the ring permits of one incoming call.
///
/// It always asks the directory, whose refusal is final. Those requests are pipelined: none waits
/// for the answer to the one before, because a permit's lifetime runs from its request. It also
/// asks the witnesses while the directory's permits are overdue. They know no blocks, so their
/// permit needs the stored block list.
class PermitRenewer {
 public:
  PermitRenewer(CallContext& context, const link::SessionId& caller, bool is_name_reused)
      : context_(context), callbacks_(context), caller_(caller), is_name_reused_(is_name_reused) {}

  /// Sends the first request at once, and the later ones when they are due. `dial_age` is from
  /// the DialClock. A request may wait for `queue_delay` in this end's uplink.
  void renew_permit(Schedule& schedule, Duration dial_age, Duration queue_delay);

  /// Asks for a permit whose request follows this call. No clock is needed to trust that one, so a
  /// pause of the machine cannot hide an earlier takeover. If it `is_urgent`, every replica is
  /// asked.
  void require_fresh_permit(TimePoint now, bool is_urgent) {
    is_urgent_ = is_urgent;
    accepts_answer_check_ = false;
    first_fresh_number_ = request_count_ + 1;
    demand_time_ = now;
  }
  bool has_fresh_permit() const { return granted_number_ >= first_fresh_number_; }
  /// After require_fresh_permit, lets the directory reply with an answer check, unless the caller's
  /// acceptance, which takes `media_rtt`, would arrive later than a permit.
  void accept_answer_check(Duration media_rtt) {
    accepts_answer_check_ = rtt_.has_sample() && media_rtt <= rtt_.get_rtt();
  }
  /// It confirms an answer only together with the caller's acceptance.
  bool has_answer_check() const { return checked_number_ >= first_fresh_number_; }

  bool has_requested() const { return request_count_ > 0; }
  bool has_permit() const { return granted_number_ > 0; }
  /// Returns when the last permit expires, or `never` before the first.
  TimePoint get_expiry() const { return std::max(get_expiry(directory_), get_expiry(witnesses_)); }
  /// The same if the wall clock's steps are no pauses of the machine.
  TimePoint get_boot_clock_expiry() const { return std::max(directory_.expiry, witnesses_.expiry); }
  /// Returns until when the permit lasts for the retry of a renewal.
  TimePoint get_ring_start_limit() const;
  /// Returns a time on the DialClock before which the permit does not expire.
  Duration get_answer_deadline() const { return answer_deadline_; }
  /// Returns the log time in the directory's permit, while that is valid.
  std::optional<Duration> get_log_time(TimePoint now) const {
    return now < get_expiry(directory_) ? std::optional(log_time_) : std::nullopt;
  }
  /// Returns the caller's name as the directory has stated it, now or else to list_contacts.
  std::string get_display_name() const;
  std::optional<EndCause> get_refusal() const { return refusal_; }

 private:
  struct Request {
    /// From 1, across both sources.
    std::uint32_t number = 0;
    TimePoint time = never;
    Duration wall_clock_offset{};
    Duration dial_age{};
  };

  struct Source {
    Request last_request;
    /// Of the permit that expires last, and when that was requested.
    TimePoint expiry = never;
    Duration wall_clock_offset{};
    std::uint32_t granted_number = 0;
  };

  /// Brings the expiry forward by the time that only the wall clock has counted since the request,
  /// as in a pause of a virtual machine.
  TimePoint get_expiry(const Source& source) const;
  Duration get_directory_interval(TimePoint now) const;
  /// Returns how long before the expiry of the directory's permit the witnesses are asked.
  Duration get_witness_margin() const;
  TimePoint get_witness_request_time() const;
  const Request& start_request(TimePoint now, Duration dial_age, Source& source);
  void ask_directory(Schedule& schedule, Duration dial_age);
  void ask_witnesses(Schedule& schedule, Duration dial_age);
  /// Returns whether the permit outlasts the previous one of `source`.
  bool add_permit(const Request& request, TimePoint expiry, Source& source);
  void handle_directory_result(const Request& request, TimePoint now,
                               const Result<overlay::RingPermit>& permit);
  void handle_witness_result(const Request& request, TimePoint now,
                             const Result<overlay::WitnessPermit>& permit);

  CallContext& context_;
  CallbackScope callbacks_;
  link::SessionId caller_;
  /// The device's lists may then name an earlier account instead of the caller.
  bool is_name_reused_;
  /// From the directory's first permit.
  std::optional<std::string> display_name_;
  Source directory_;
  Source witnesses_;
  /// From a request to the directory's permit, which includes the commit.
  RttEstimator rtt_;
  Duration queue_delay_{};
  /// Of the first request, or of require_fresh_permit. An answer check postpones it.
  TimePoint demand_time_ = never;
  /// no_deadline while a request is open, or the witnesses have found the block list outdated.
  TimePoint witness_retry_time_ = never;
  std::uint32_t request_count_ = 0;
  std::uint32_t granted_number_ = 0;
  std::uint32_t first_fresh_number_ = 1;
  std::uint32_t checked_number_ = 0;
  bool is_urgent_ = false;
  bool accepts_answer_check_ = false;
  Duration log_time_{};
  Duration answer_deadline_{};
  std::optional<EndCause> refusal_;
};

}  // namespace cedarline::peer
