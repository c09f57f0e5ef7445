#include "supernode/index/lookup_resolver.hpp"

namespace cedarline::presence {
namespace {

/// Just above the longest expected round trip.
constexpr Duration hedge_delay = 220ms;
constexpr int queries_max = 4;
static_assert(queries_max * hedge_delay < lookup_timeout);
/// Gossip may not have reached one member yet. Members that are loading do not count.
constexpr int misses_max = 2;

/// For all clients together, who usually place less than one call a second. A lookup sends about
/// 1.3 kbit, so the rate takes 5% of a large uplink.
Rate compute_lookup_rate(std::uint32_t uplink_kbps) {
  constexpr double lookups_per_second_min = 200;
  constexpr double uplink_kbits_per_lookup = 25;
  const double count = std::max(uplink_kbps / uplink_kbits_per_lookup, lookups_per_second_min);
  return {.units_per_second = count, .burst_units = 2 * count};
}

}  // namespace

LookupResolver::LookupResolver(Messenger& messenger, Membership& membership,
                               GroupSessions& sessions, std::uint32_t uplink_kbps)
    : messenger_(messenger),
      membership_(membership),
      sessions_(sessions),
      rate_(compute_lookup_rate(uplink_kbps)) {}

bool LookupResolver::is_open(const link::RequestHandle& request) const {
  return lookups_.contains({request.link, request.request_id});
}

void LookupResolver::start_lookup(TimePoint now, const link::RequestHandle& request, UserId user) {
  if (!limiter_.try_consume(now, rate_)) {
    messenger_.send_response(now, request, make_refusal());
    return;
  }
  const Key key{request.link, request.request_id};
  send_query(now, key, lookups_[key] = {request, user, now + lookup_timeout});
}

Lease LookupResolver::select_member(TimePoint now, const Lookup& lookup) {
  const Group group = membership_.get_group(get_position(lookup.user));
  if (!lookup.queried_members.empty()) {
    return membership_.select_member(now, group, lookup.queried_members);
  }
  return group == membership_.get_own_group() ? membership_.get_own_lease()
                                              : sessions_.get_member(now, lookup.user);
}

void LookupResolver::send_query(TimePoint now, const Key& key, Lookup& lookup) {
  if (lookup.queried_members.size() == queries_max || now >= lookup.deadline) {
    return;
  }
  const Lease member = select_member(now, lookup);
  lookup.queried_members.push_back(member);
  timers_.emplace_back(now + hedge_delay, key);
  pb::Request query;
  query.set_lookup(to_underlying(lookup.user));
  messenger_.send_to_supernode(
      now, get_address(member), std::move(query),
      [this, key](TimePoint time, const pb::Response* response) {
        handle_response(time, key, response);
      },
      lookup.deadline - now);
}

void LookupResolver::handle_response(TimePoint now, const Key& key, const pb::Response* response) {
  const auto entry = lookups_.find(key);
  if (entry == lookups_.end()) {
    return;
  }
  Lookup& lookup = entry->second;
  const bool is_miss = response != nullptr && response->epoch() == 0;
  lookup.miss_count += is_miss && !response->is_loading() ? 1 : 0;
  // The usual cause is a user who is just starting, and the caller waits for this answer to ask the
  // directory. It repeats the lookup, which then goes on to a second member.
  const bool is_first_miss =
      is_miss && !response->is_loading() &&
      std::exchange(missed_users_[to_underlying(lookup.user) % missed_users_.size()],
                    lookup.user) != lookup.user;
  if (is_miss && !is_first_miss && lookup.miss_count < misses_max && now < lookup.deadline &&
      ++lookup.response_count < queries_max) {
    send_query(now, key, lookup);
    return;
  }
  // Copying only the expected fields bounds the size of the answer.
  pb::Response answer;
  answer.set_is_refused(response == nullptr);
  if (response != nullptr && std::cmp_less_equal(response->supernodes_size(), attachments_max)) {
    answer.set_epoch(response->epoch());
    *answer.mutable_supernodes() = response->supernodes();
  }
  messenger_.send_response(now, lookup.request, answer);
  lookups_.erase(entry);
}

void LookupResolver::handle_timeout(TimePoint now) {
  while (poll_timeout() <= now) {
    const Key key = timers_.front().second;
    timers_.pop_front();
    if (const auto entry = lookups_.find(key); entry != lookups_.end()) {
      send_query(now, key, entry->second);
    }
  }
}

}  // namespace cedarline::presence
