#include "directory/core/standing_table.hpp"

#include <algorithm>

#include "base/address_scope.hpp"

namespace cedarline::directory {
namespace {

/// A supernode that is cut off from the directory stays Listing::listed for this long.
constexpr Duration record_lifetime = 10min;

constexpr Duration audit_interval = 2min;
/// After a round whose failures were too few to evict.
constexpr Duration doubtful_audit_interval = 10s;
/// A false vote needs no measurement, so a round stays open until honest votes have arrived.
constexpr Duration round_duration_min = 5s;
/// A pool of three has only two auditors.
constexpr Duration round_duration_max = 20s;
constexpr std::size_t sufficient_vote_count = 3;
constexpr std::size_t votes_max = 16;
constexpr std::size_t failure_count_min = 2;

/// A detached client asks again within 48 s.
constexpr Duration complaint_lifetime = 2min;
/// Earlier complaints may concern a previous run at the same address.
constexpr Duration complaint_delay = 8s;
constexpr std::size_t complaint_count_min = 2;
/// A supernode with this many clients is reachable, whoever cannot reach it.
constexpr std::size_t complaints_max = 8;
/// Several requests for a dial-back, which a replica may refuse, and the clients' search for
/// standbys.
constexpr Duration dial_back_timeout = 30s;

}  // namespace

Standing StandingTable::add_report(Duration time, const Address& supernode, bool is_established,
                                   const Claims& claims, std::uint64_t pool_client_count) {
  const auto [position, is_new] = records_.try_emplace(supernode);
  Record& record = position->second;
  if (is_new || time - record.report_time > report_overdue_age) {
    record = {.start_time = time, .round_time = time, .unsuspected_time = time};
  }
  record.report_time = time;
  record.is_established |= is_established;  // Another account may advertise the same address.
  if (evaluate_votes(time, record, claims)) {
    eviction_end_times_[supernode] = record.round_time = time + eviction_duration;
    record.is_established = false;
  }
  has_dial_back_arrived_ |= std::exchange(record.awaits_dial_back, claims.awaits_dial_back) &&
                            !claims.awaits_dial_back && claims.client_count == 0;
  // Gossip opens a stateful firewall to the auditors, and clients that attach elsewhere do not
  // complain.
  if (!claims.awaits_dial_back || claims.client_count > 0 ||
      (pool_client_count < complaint_count_min && !has_dial_back_arrived_)) {
    record.unsuspected_time = time;
  }
  return {.is_evicted = get_listing(time, supernode) == Listing::evicted,
          .is_unreachable = evaluate_complaints(time, supernode, record, claims) ||
                            time - record.unsuspected_time > dial_back_timeout};
}

bool StandingTable::evaluate_votes(Duration time, Record& record, const Claims& claims) {
  const bool has_quorum = record.votes.size() >= sufficient_vote_count;
  if (record.votes.empty() ||
      time - record.round_time < (has_quorum ? round_duration_min : round_duration_max)) {
    return false;
  }
  const auto count_votes = [&](AuditOutcome outcome) -> std::size_t {
    return std::ranges::count(record.votes, outcome, &Vote::outcome);
  };
  // Congestion and partitions also cause silence, and neither may cost the clients their supernode.
  if (claims.client_count > 0) {
    std::erase_if(record.votes,
                  [](const Vote& vote) { return vote.outcome == AuditOutcome::silent; });
  }
  const std::size_t failure_count = std::ranges::count_if(record.votes, [&](const Vote& vote) {
    return vote.outcome == AuditOutcome::drops ||
           (vote.outcome == AuditOutcome::silent && vote.auditor_client_count > 0);
  });
  const std::size_t success_count = count_votes(AuditOutcome::forwards);
  const bool is_doubtful = record.votes.size() > 2 * success_count;
  record.votes.clear();
  record.round_time = time + (is_doubtful ? doubtful_audit_interval : audit_interval);
  return failure_count >= failure_count_min && failure_count > 2 * success_count;
}

bool StandingTable::evaluate_complaints(Duration time, const Address& supernode, Record& record,
                                        const Claims& claims) {
  std::vector<Complaint>& complaints = record.complaints;
  std::erase_if(complaints, [&](const Complaint& complaint) {
    return time - complaint.time > complaint_lifetime ||
           get_client_distance(supernode, {complaint.ip}) <= claims.client_distance;
  });
  std::size_t ip_count = 0;
  for (auto complaint = complaints.begin(); complaint != complaints.end(); ++complaint) {
    ip_count += std::ranges::find(complaints, complaint->ip, &Complaint::ip) == complaint ? 1 : 0;
  }
  // A full supernode refuses clients. An isolated one also reports no free slots, but has no
  // clients.
  const bool is_full = !claims.has_free_slots && claims.client_count > 0;
  return !is_full && complaints.size() >= complaint_count_min && ip_count > claims.client_count;
}

bool StandingTable::needs_audit(Duration time, const Auditor& auditor,
                                const Address& target) const {
  const auto position = records_.find(target);
  if (position == records_.end() || get_listing(time, target) == Listing::evicted) {
    return false;
  }
  const Record& record = position->second;
  return (auditor.is_established || !record.is_established) && time >= record.round_time &&
         time - record.report_time <= report_overdue_age && record.votes.size() < votes_max &&
         std::ranges::count(record.votes, get_subnet(auditor.address), &Vote::subnet) == 0 &&
         std::cmp_less(std::ranges::count(record.votes, AuditOutcome::forwards, &Vote::outcome),
                       sufficient_vote_count);
}

void StandingTable::add_audit(Duration time, const Auditor& auditor, const Address& target,
                              AuditOutcome outcome) {
  if (needs_audit(time, auditor, target)) {
    Record& record = records_.at(target);
    record.round_time = record.votes.empty() ? time : record.round_time;
    record.votes.push_back({get_subnet(auditor.address), outcome, auditor.client_count});
  }
}

void StandingTable::add_complaint(Duration time, const Address& supernode, UserId user,
                                  const Address& source) {
  const auto position = records_.find(supernode);
  if (position == records_.end() || time - position->second.start_time < complaint_delay) {
    return;
  }
  std::vector<Complaint>& complaints = position->second.complaints;
  std::erase_if(complaints, [&](const Complaint& complaint) { return complaint.user == user; });
  if (complaints.size() == complaints_max) {
    complaints.erase(complaints.begin());
  }
  complaints.push_back({user, source.ip, time});
}

void StandingTable::erase_expired_records(Duration time) {
  absl::erase_if(records_, [&](const auto& entry) {
    return time - entry.second.report_time > record_lifetime;
  });
  absl::erase_if(eviction_end_times_, [&](const auto& entry) { return entry.second <= time; });
}

Listing StandingTable::get_listing(Duration time, const Address& address) const {
  if (const auto eviction = eviction_end_times_.find(address);
      eviction != eviction_end_times_.end() && time < eviction->second) {
    return Listing::evicted;
  }
  return records_.contains(address) ? Listing::listed : Listing::unknown;
}

}  // namespace cedarline::directory
