#pragma once

#include <mutex>
#include <vector>

#include "base/policy.hpp"
#include "base/rate_limiter.hpp"
#include "directory/core/authority.hpp"
#include "directory/core/overload_controller.hpp"
#include "directory/core/replicated_state.hpp"

namespace cedarline::directory {

struct AdmissionRequest {
  /// Equal in all transmissions and retries of one sign-in.
  std::uint64_t client_id = 0;
  AdmissionToken token;
  bool has_cookie = false;
  /// A resume is authenticated before admission; a password request is not.
  bool is_resume = false;
  QueueSample socket_queue;
  Duration log_queue_delay{};
};

struct AdmissionDecision {
  enum class Verdict : std::uint8_t {
    admit,
    demand_cookie,
    refuse,
    drop,     ///< A copy that was already queued when the first was answered.
    enqueue,  ///< Only without Policy::booked_retries.
  };

  Verdict verdict{};
  Duration retry_after{};
  AdmissionToken token;
};

/// What a replica process applies to its sockets, for all its front ends together.
struct ReceiveLimits {
  /// Of one front end's queue: one batch of recvmmsg.
  static constexpr double queue_size_min = 64;

  /// In datagrams, for each sign-in queue; nothing for no limit.
  std::optional<double> queue_size_max;
  /// No probe would be answered, so none should be queued.
  bool excludes_probes = false;
  /// The shortest time between two accepted TCP connections.
  Duration accept_interval{};
};

/// Admits sign-ins while their queue is short, and at most at this replica's share of the
/// configured capacity. The excess books slots in a virtual queue, which is only the time of its
/// last slot: the clients hold the slots, as tokens. Thread-safe.
class Admission {
 public:
  Admission(const Authority& authority, const ReplicatedState& state)
      : authority_(authority), state_(state) {}

  AdmissionDecision decide_admission(TimePoint now, const Policy& policy,
                                     const AdmissionRequest& request);

  void record_expired_sign_in(TimePoint now, Duration queue_delay);

  /// For a probe without a cookie. An answer ends its client's back-off, so probes get only the
  /// time that sign-ins leave.
  bool try_admit_probe(TimePoint now, const QueueSample& socket_queue);

  /// For a new sign-in or probe over TCP, which has no queue that would drop it.
  bool try_pass_tcp_request(TimePoint now);

  /// `is_continuation` is for a page other than the first.
  bool try_admit_list_read(TimePoint now, Duration queue_delay, bool is_continuation);

  /// Admits the second step of a password sign-in, whose first step has been charged.
  AdmissionToken issue_continuation_token(TimePoint now, std::uint64_t client_id) const;

  /// Returns when capacity is next available.
  TimePoint get_service_time() const;
  /// For a request that was enqueued.
  bool try_consume_capacity(TimePoint now);

  bool is_saturated(TimePoint now) const;
  ReceiveLimits get_receive_limits(TimePoint now) const;
  void set_tier_capacity(double sign_ins_per_second);
  void fill_status(TimePoint now, ReplicaStatus& status) const;

 private:
  static constexpr std::size_t recent_client_count = 16384;

  /// Keeps a retransmission from being charged or booked again.
  struct RecentClient {
    std::uint64_t client_id = 0;
    TimePoint slot = TimePoint::min();
    TimePoint admission_expiry = TimePoint::min();
    TimePoint answer_time = TimePoint::min();
    std::uint32_t uncharged_count = 0;
  };

  struct Slot {
    TimePoint time;
    bool is_continuation = false;
  };

  /// Lowers a measured rate of sign-ins to this replica's share of the configured capacity.
  double limit_rate(double sign_ins_per_second) const;
  Duration get_accept_interval(TimePoint now) const;
  void consume_capacity(TimePoint now);
  AdmissionToken encode_token(TimePoint now, std::uint64_t client_id, const Slot& slot) const;
  std::optional<Slot> verify_token(TimePoint now, std::uint64_t client_id,
                                   const AdmissionToken& token) const;
  bool has_capacity(TimePoint now, bool has_slot) const;
  AdmissionDecision book_slot(TimePoint now, RecentClient& client, bool is_resume,
                              Duration queue_delay);

  const Authority& authority_;
  const ReplicatedState& state_;
  mutable std::mutex mutex_;
  OverloadController controller_;
  double tier_capacity_ = 0;
  /// When the sign-ins admitted so far would have been served at the configured capacity.
  TimePoint service_time_ = TimePoint::min();
  TimePoint last_slot_ = TimePoint::min();
  TimePoint last_resume_slot_ = TimePoint::min();
  /// Of the password sign-ins that have passed the resumes.
  TimePoint last_early_slot_ = TimePoint::min();
  RateLimiter tcp_limiter_;
  /// A direct-mapped cache.
  std::vector<RecentClient> recent_clients_ = std::vector<RecentClient>(recent_client_count);
};

}  // namespace cedarline::directory
