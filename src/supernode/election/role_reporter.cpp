#include "supernode/election/role_reporter.hpp"

#include "protocol/witness/constants.hpp"
#include "supernode/election/report_intervals.hpp"

namespace cedarline::supernode {
namespace {

constexpr Duration sample_interval = 1s;
constexpr Duration listing_lifetime = 15s;
/// A sample with fewer partners, apart from the requester, lists every eligible peer that does not
/// serve.
constexpr std::size_t listed_partner_count_max = 7;
/// Just under a supernode's tick.
constexpr Duration silence_timeout = 950ms;
constexpr Duration retry_delay_min = 1s;
constexpr int retry_exponent_max = 5;

/// With fewer candidates, a roster may need unproven peers.
constexpr std::size_t sufficient_candidate_count = 2 * witness::roster_size;

}  // namespace

Duration RoleReporter::get_report_interval(Role role) const {
  if (role == Role::supernode) {
    return supernode_report_interval;
  }
  const bool is_needed_as_witness =
      has_offered_witness_key_ && sample_.candidate_count < sufficient_candidate_count;
  return role == Role::client && !is_needed_as_witness ? client_report_interval
                                                       : candidate_report_interval;
}

bool RoleReporter::is_report_due(TimePoint now, Role role, bool needs_sample) const {
  const Duration interval = needs_sample ? sample_interval : get_report_interval(role);
  const bool is_due = reported_role_ != role || failure_count_ > 0 ||
                      now - report_time_ >= interval * interval_factor_;
  return is_due && !is_request_open_ && now >= retry_time_;
}

void RoleReporter::send_report(TimePoint now, const overlay::RoleReport& report) {
  listing_queries_ = report.listing_queries;
  has_offered_witness_key_ = report.witness_key.has_value();
  is_request_open_ = true;
  report_time_ = now;
  unanswered_since_ = std::min(unanswered_since_, now);
  interval_factor_ = 0.75 + random_.draw_fraction() / 2;
  directory_.report_role(now, report,
                         [this, role = report.role, number = ++request_count_](
                             TimePoint now, Result<overlay::PoolSample> result) {
                           if (number == request_count_) {
                             handle_result(now, role, std::move(result));
                           }
                         });
}

void RoleReporter::expedite_report() {
  is_request_open_ = false;
  retry_time_ = TimePoint::min();
}

bool RoleReporter::is_directory_silent(TimePoint now) const {
  return unanswered_since_ <= now - silence_timeout;
}

bool RoleReporter::has_recent_sample(TimePoint now) const {
  return is_directory_reachable() && now - sample_time_ <= 3 * sample_interval;
}

std::size_t RoleReporter::count_listed_supernodes(TimePoint now) const {
  return has_reported() && now - sample_time_ <= listing_lifetime ? sample_.supernodes.size() : 0;
}

std::optional<std::uint32_t> RoleReporter::count_candidates(std::size_t cached_count) const {
  if (sample_.candidate_count > 0) {
    return sample_.candidate_count;
  }
  const std::size_t other_count = has_reported() ? sample_.partners.size() : cached_count;
  return other_count < listed_partner_count_max
             ? std::optional(static_cast<std::uint32_t>(other_count + 1))
             : std::nullopt;
}

void RoleReporter::handle_result(TimePoint now, Role role, Result<overlay::PoolSample> result) {
  is_request_open_ = false;
  if (result || result.error().code == ErrorCode::overloaded) {
    unanswered_since_ = no_deadline;
  }
  if (!result) {
    // A directory that has just returned has no supernode to hand out until they report.
    const Duration delay_max =
        role == Role::supernode ? retry_delay_min : retry_delay_min * (1 << failure_count_);
    failure_count_ = std::min(failure_count_ + 1, retry_exponent_max);
    retry_time_ = now + random_.draw_duration({}, delay_max);
    return;
  }
  failure_count_ = 0;
  reported_role_ = role;
  sample_time_ = now;
  sample_ = *std::move(result);
  std::erase(sample_.supernodes, sample_.observed_address);
  std::erase(sample_.partners, sample_.observed_address);
  handle_sample_(now);
}

}  // namespace cedarline::supernode
