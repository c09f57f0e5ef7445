#include "supernode/index/lookup_resolver.hpp"

#include "link/link_table.hpp"

namespace cedarline::presence {
namespace {

/// Three rounds. With 60% of the members dead, 99% of lookups reach a live one.
constexpr std::size_t queries_max = 9;
constexpr double lookups_per_second_min = 200;

/// For all clients together, who usually place less than one call a second. A query sends about
/// 1.3 kbit, so the rate takes 5% of the uplink unless `count_min` a second take more.
Rate compute_query_rate(std::uint32_t uplink_kbps, double count_min) {
  constexpr double uplink_kbits_per_query = 25;
  const double count = std::max(uplink_kbps / uplink_kbits_per_query, count_min);
  return {.units_per_second = count, .burst_units = 2 * count};
}

}  // namespace

void LookupResolver::start_lookup(TimePoint now, const link::RequestHandle& request, UserId user) {
  if (!limiter_.try_consume(
          now, compute_query_rate(context_.get_uplink_kbps(), lookups_per_second_min))) {
    messenger_.send_response(now, request, make_refusal());
    return;
  }
  const Key key{request.link, request.request_id};
  send_queries(now, key, lookups_[key] = {request, user});
}

void LookupResolver::send_queries(TimePoint now, const Key& key, Lookup& lookup) {
  const Group group = membership_.get_group(get_position(lookup.user));
  std::vector<Lease>& queried = lookup.queried_members;
  const Lease first_member = group == membership_.get_own_group() && membership_.is_holding()
                                 ? membership_.get_own_lease()
                                 : sessions_.get_lookup_member(lookup.user);
  std::vector<Lease> members{first_member};
  if (!queried.empty() || first_member == Lease{}) {
    members = membership_.list_holders(now, membership_.find_host_group(now, group));
    std::erase_if(members, [&](Lease member) { return std::ranges::count(queried, member) > 0; });
    members.resize(std::min({members.size(), std::max<std::size_t>(2 * queried.size(), 2),
                             queries_max - queried.size()}));
    // If the own uplink is what delays the answers, unlimited hedging would keep it full.
    if (!hedge_limiter_.try_consume(now,
                                    compute_query_rate(context_.get_uplink_kbps(), queries_max),
                                    static_cast<double>(members.size())) &&
        !queried.empty()) {
      members.clear();
    }
  }
  hedge_times_.erase({lookup.hedge_time, key});
  lookup.hedge_time = now + context_.links.get_typical_rtt().get_retransmit_timeout();
  pb::Request query;
  query.set_lookup(to_underlying(lookup.user));
  for (const Lease member : members) {
    queried.push_back(member);
    ++lookup.open_count;
    if (member != membership_.get_own_lease()) {
      lookup.hedge_time = std::min(
          lookup.hedge_time, now + messenger_.get_retransmit_timeout(now, get_address(member)));
    }
    messenger_.send_to_supernode(now, get_address(member), query,
                                 [this, key, member](TimePoint time, const pb::Response* response) {
                                   handle_response(time, key, member, response);
                                 });
  }
  if (!members.empty()) {
    hedge_times_.emplace(lookup.hedge_time, key);
  }
}

void LookupResolver::handle_response(TimePoint now, const Key& key, Lease member,
                                     const pb::Response* response) {
  const auto entry = lookups_.find(key);
  if (entry == lookups_.end()) {
    return;
  }
  Lookup& lookup = entry->second;
  lookup.open_count -= lookup.open_count > 0 ? 1 : 0;
  const bool is_valid =
      response != nullptr && std::cmp_less_equal(response->supernodes_size(), attachments_max);
  if (is_valid) {
    // Copying only the expected fields bounds the size of the answer.
    lookup.answer.Clear();
    lookup.answer.set_epoch(response->epoch());
    *lookup.answer.mutable_supernodes() = response->supernodes();
    if (response->supernodes().empty()) {
      lookup.answer.set_forwarder(get_address(member).to_integer());
    }
  }
  const bool is_final = is_valid && (response->supernodes_size() > 0 || !response->is_incomplete());
  if (is_final) {
    sessions_.set_lookup_member(lookup.user, member);
  } else if (lookup.open_count == 0) {
    send_queries(now, key, lookup);
  }
  if (is_final || lookup.open_count == 0) {
    messenger_.send_response(now, lookup.request, lookup.answer);
    hedge_times_.erase({lookup.hedge_time, key});
    lookups_.erase(entry);
  }
}

void LookupResolver::handle_timeout(TimePoint now) {
  while (poll_timeout() <= now) {
    const Key key = hedge_times_.begin()->second;
    Lookup& lookup = lookups_.at(key);
    sessions_.verify_member(now, lookup.user);
    send_queries(now, key, lookup);
  }
}

}  // namespace cedarline::presence
