// The evidence about each supernode's address. Invariants:
//  - Only audits evict. Each /24 has one vote, and an eviction needs at least two votes, and more
//    than two thirds of a round's. Only established supernodes vote on an established one.
//  - Silence does not show which end is at fault, so it counts only if more clients reach the
//    auditor than the target. It therefore never evicts the supernode with the most clients.
//  - Clients' complaints only make a supernode unreachable, which ranks it last and ends as soon
//    as it has as many clients as there are complaining IPs, or one that is as distant as they are.
//  - So does a lack of both clients and a replica's dial-back, while other supernodes have clients.
//  - A verdict is reached only at the supernode's own report, from evidence of the same unbroken
//    series of reports. The silence of a stopped supernode therefore counts for nothing.
#pragma once

#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/ids.hpp"
#include "protocol/directory/client_distance.hpp"
#include "protocol/directory/evidence.hpp"

namespace cedarline::directory {

/// Supernodes report at least every 6 s, so one that is silent for longer has probably died.
inline constexpr Duration report_overdue_age = 7s;

struct Standing {
  bool is_evicted = false;
  /// It is also judged during an eviction, which may be suspended.
  bool is_unreachable = false;
};

/// Every `time` is the pool's, which advances only while the log commits.
class StandingTable {
 public:
  /// What a serving supernode states. A false claim can keep it from being found unreachable, and
  /// gives its vote no more weight than AuditOutcome::drops has.
  struct Claims {
    /// Its attached clients that are not supernodes.
    std::uint32_t client_count = 0;
    bool has_free_slots = false;
    ClientDistance client_distance{};
    /// It has asked for a replica's dial-back, and none has arrived.
    bool awaits_dial_back = false;
  };

  struct Auditor {
    Address address;
    bool is_established = false;
    /// Claims::client_count, or 0 if it is unreachable.
    std::uint32_t client_count = 0;
  };

  /// `pool_client_count` is the sum of the other supernodes' Claims::client_count.
  Standing add_report(Duration time, const Address& supernode, bool is_established,
                      const Claims& claims, std::uint64_t pool_client_count);
  void add_audit(Duration time, const Auditor& auditor, const Address& target,
                 AuditOutcome outcome);
  /// The directory named `supernode` to `user`, who has no attachment and asks from `source`.
  void add_complaint(Duration time, const Address& supernode, UserId user, const Address& source);
  /// Linear in the table's size.
  void erase_expired_records(Duration time);

  /// Returns whether a vote of `auditor` on `target` is needed.
  bool needs_audit(Duration time, const Auditor& auditor, const Address& target) const;
  Listing get_listing(Duration time, const Address& address) const;
  std::uint32_t get_eviction_count() const {
    return static_cast<std::uint32_t>(eviction_end_times_.size());
  }

 private:
  struct Vote {
    std::uint32_t subnet = 0;
    AuditOutcome outcome{};
    std::uint32_t auditor_client_count = 0;
  };
  struct Complaint {
    UserId user{};
    std::uint32_t ip = 0;
    Duration time{};
  };
  struct Record {
    /// The first and the last of the unbroken series of reports.
    Duration start_time{};
    Duration report_time{};
    /// When the next round of audits begins or, once there are `votes`, when the first arrived.
    Duration round_time{};
    /// The last report that did not suggest a firewall.
    Duration unsuspected_time{};
    bool is_established = false;
    bool awaits_dial_back = false;
    std::vector<Vote> votes;
    std::vector<Complaint> complaints;
  };

  /// Returns whether the open round evicts the supernode.
  static bool evaluate_votes(Duration time, Record& record, const Claims& claims);
  static bool evaluate_complaints(Duration time, const Address& supernode, Record& record,
                                  const Claims& claims);

  absl::flat_hash_map<Address, Record> records_;
  absl::flat_hash_map<Address, Duration> eviction_end_times_;
  /// So no firewall of the replicas stops them all.
  bool has_dial_back_arrived_ = false;
};

}  // namespace cedarline::directory
