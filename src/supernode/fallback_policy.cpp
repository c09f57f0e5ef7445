#include "supernode/fallback_policy.hpp"

namespace cedarline::supernode {
namespace {

/// With this many partners, another peer may have passed its test, and gets the first chance.
constexpr std::size_t testable_partner_count = 3;
constexpr Duration untested_promotion_delay = 10s;
/// The directory has by then dropped the dead, so the listed supernodes are themselves unreachable.
constexpr Duration untested_replacement_delay = 20s;
constexpr Duration untested_term_duration = 60s;
/// A restarted supernode that finds no other serves again within this time, so meanwhile its
/// clients retry sooner.
constexpr Duration restart_duration = 10s;
constexpr std::uint32_t restart_retry_divisor = 3;
/// Any client can claim to be starved, and ask every candidate. In each interval about this many of
/// them serve for it, which demotion outpaces.
constexpr std::uint32_t starvation_promotion_count = 3;
constexpr Duration starvation_draw_interval = 60s;
/// If the count is unknown. One of the 8 candidates that a client caches then serves for it.
constexpr std::uint32_t assumed_candidate_count = 8 * starvation_promotion_count;

}  // namespace

void FallbackPolicy::handle_tick(TimePoint now, bool may_serve) {
  if (!may_serve || !attachments_.get_attachments().empty()) {
    attached_time_ = now;
  }
}

void FallbackPolicy::add_refused_request(TimePoint now, UserId user,
                                         const attachment::ServerMessage& request, bool is_own) {
  refusal_time_ = request.has_attach() ? now : refusal_time_;
  if (request.attach().waiting_ms() > 0 && !request.attach().is_callable() && !is_own) {
    starvation_detector_.add_detached_request(now, user);
  }
}

std::uint32_t FallbackPolicy::scale_retry_after_ms(TimePoint now,
                                                   std::uint32_t retry_after_ms) const {
  return now < start_time_ + restart_duration ? retry_after_ms / restart_retry_divisor
                                              : retry_after_ms;
}

bool FallbackPolicy::is_asked_by_clients(TimePoint now) const {
  return now < refusal_time_ + restart_duration;
}

// This peer may reach supernodes that serve untested behind NATs, which the client does not.
bool FallbackPolicy::has_starved_client(TimePoint now) const {
  return (reachability_.is_reachable() || reachability_.is_untestable()) &&
         starvation_detector_.is_client_starved(now);
}

// A peer that has restarted without the directory has a count of 0, which is not a small one.
std::uint32_t FallbackPolicy::estimate_candidate_count() const {
  return reporter_.has_reported()
             ? reporter_.get_sample().candidate_count
             : reporter_.count_candidates(attachments_.list_candidates().size())
                   .value_or(assumed_candidate_count);
}

bool FallbackPolicy::is_needed_by_small_pool(TimePoint now) const {
  const overlay::PoolSample& sample = reporter_.get_sample();
  return sample.supernode_count <= overlay::untested_pool_size_max &&
         estimate_candidate_count() <= starvation_promotion_count && has_starved_client(now);
}

bool FallbackPolicy::evaluate_starvation(TimePoint now, Random& random) {
  if (!has_starved_client(now)) {
    return false;
  }
  const std::uint32_t candidate_count = estimate_candidate_count();
  if (candidate_count <= starvation_promotion_count) {
    return true;
  }
  if (now < starvation_draw_time_) {
    return false;
  }
  starvation_draw_time_ = now + starvation_draw_interval;
  return random.draw_below(candidate_count) < starvation_promotion_count;
}

// A network with no supernode and too few peers for a dial-back loses nothing by trying.
bool FallbackPolicy::may_serve_untested(TimePoint now) const {
  const overlay::PoolSample& sample = reporter_.get_sample();
  Duration delay{};
  if (!sample.supernodes.empty()) {
    delay = untested_replacement_delay;
  } else if (sample.partners.size() >= testable_partner_count) {
    delay = untested_promotion_delay;
  }
  return reachability_.is_untestable() && attachments_.get_attachments().empty() &&
         now - attached_time_ >= delay;
}

// It may be behind a firewall, and would then only waste the attempts of clients.
bool FallbackPolicy::should_end_unused_term(Duration term_duration) const {
  return !reachability_.is_reachable() && term_duration >= untested_term_duration &&
         !reporter_.get_sample().supernodes.empty();
}

}  // namespace cedarline::supernode
