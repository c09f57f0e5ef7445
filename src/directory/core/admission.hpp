#pragma once

#include <mutex>
#include <vector>

#include "base/policy.hpp"
#include "directory/core/authority.hpp"
#include "directory/core/capacity_estimator.hpp"
#include "directory/core/replicated_state.hpp"

namespace cedarline::directory {

/// The socket queue delay above which a sign-in with a slot is not admitted. A later grant would
/// not reach the client before it retransmits to another replica.
constexpr Duration booked_queue_delay_max = 200ms;

/// Returns whether `token` claims to be for the second step of a password sign-in, unverified.
inline bool is_continuation_token(const AdmissionToken& token) { return token.slot % 2 == 1; }

struct AdmissionRequest {
  /// Equal in all transmissions and retries of one sign-in.
  std::uint64_t client_id = 0;
  AdmissionToken token;
  bool has_cookie = false;
  /// A resume is authenticated before admission; a password request is not.
  bool is_resume = false;
  /// The socket's filter passes so few new sign-ins that many attempts get no answer in any case.
  /// Refusals would then only take CPU time from grants.
  bool is_heavily_filtered = false;
  /// In the socket and before the log.
  Duration queue_delay{};
};

struct AdmissionDecision {
  enum class Verdict : std::uint8_t {
    admit,
    demand_cookie,
    refuse,
    enqueue,  ///< Only without Policy::booked_retries.
  };

  Verdict verdict{};
  Duration retry_after{};
  AdmissionToken token;
};

/// Admits sign-ins at this replica's share of the capacity. The excess books slots in a virtual
/// queue, which is only the time of its last slot: the clients hold the slots, as tokens.
/// Thread-safe.
class Admission {
 public:
  Admission(const Authority& authority, const ReplicatedState& state)
      : authority_(authority), state_(state) {}

  AdmissionDecision decide_admission(TimePoint now, const Policy& policy,
                                     const AdmissionRequest& request);

  /// Returns whether sign-ins saturate the replica, and then accounts for dropping one request.
  bool try_shed_request(TimePoint now, const Policy& policy, Duration queue_delay);

  /// `is_continuation` is for a page other than the first.
  bool try_admit_list_read(TimePoint now, Duration queue_delay, bool is_continuation);

  /// Admits the second step of a password sign-in, whose first step has been charged.
  AdmissionToken issue_continuation_token(TimePoint now, std::uint64_t client_id) const;

  /// Returns when capacity is next available.
  TimePoint get_service_time() const;
  /// For a request that was enqueued.
  bool try_consume_capacity(TimePoint now);

  bool is_saturated(TimePoint now) const;
  void set_tier_capacity(double sign_ins_per_second);
  void fill_status(TimePoint now, ReplicaStatus& status) const;

 private:
  static constexpr std::size_t recent_client_count = 16384;

  /// Keeps a retransmission from being charged or booked again.
  struct RecentClient {
    std::uint64_t client_id = 0;
    TimePoint slot = TimePoint::min();
    TimePoint admission_expiry = TimePoint::min();
    std::uint32_t uncharged_count = 0;
  };

  struct Slot {
    TimePoint time;
    bool is_continuation = false;
  };

  /// Lowers a measured rate of sign-ins to this replica's share of the configured capacity.
  double limit_rate(double sign_ins_per_second) const;
  /// Returns whether the configured capacity is below the measured one.
  bool is_capped(double work) const;
  void consume_capacity(TimePoint now, double work);
  void charge_overhead(TimePoint now, double work);
  AdmissionToken encode_token(TimePoint now, std::uint64_t client_id, const Slot& slot) const;
  std::optional<Slot> verify_token(TimePoint now, std::uint64_t client_id,
                                   const AdmissionToken& token) const;
  bool has_capacity(TimePoint now, bool has_slot) const;
  AdmissionDecision book_slot(TimePoint now, RecentClient& client, double work);

  const Authority& authority_;
  const ReplicatedState& state_;
  mutable std::mutex mutex_;
  CapacityEstimator estimator_;
  double tier_capacity_ = 0;
  Duration queue_delay_{};
  /// When the sign-ins admitted so far would have been served at get_rate().
  TimePoint service_time_ = TimePoint::min();
  TimePoint last_slot_ = TimePoint::min();
  /// A direct-mapped cache.
  std::vector<RecentClient> recent_clients_ = std::vector<RecentClient>(recent_client_count);
};

}  // namespace cedarline::directory
