#include "supernode/index/membership.hpp"

#include <ranges>

namespace cedarline::presence {
namespace {

/// Five times the expected pool, in 8 MiB.
constexpr std::size_t members_max = 200'000;
/// A roster fills at most one message. Groups have fewer members in pools of up to 100,000.
constexpr std::size_t roster_size_max = batch_size_max / sizeof(Lease);
constexpr Duration discovery_interval = 1s;
constexpr std::size_t discovery_sample_size = 4;
/// Bounds the traffic that false addresses in rosters can direct at third parties.
constexpr Rate candidate_rate{.units_per_second = 20, .burst_units = 100};
constexpr Duration exclusion_duration = 30s;
/// Members often die together, and parallel pings find them within one timeout.
constexpr std::size_t failure_ping_count = 16;
constexpr Rate failure_ping_rate{.units_per_second = 20, .burst_units = 2 * failure_ping_count};
/// By this age a member has loaded the records of its group.
constexpr Duration mature_member_age = 30s;
/// A mature member is selected at most this many times as often as an even share.
constexpr int selection_draw_count = 3;
/// Few enough that their whole subscriptions are sent in a few seconds.
constexpr double stream_limit_min = 48;
/// Until then the view is incomplete, so it does not limit the depth.
constexpr Duration join_duration = 5s;
/// Outlasts a short partition, which would otherwise merge groups only to split them again.
constexpr Duration merge_delay = 30s;

constexpr Duration churn_period = 20s;
/// Four times the churn of a pool that replaces a third of its supernodes in 20 minutes.
constexpr double high_churn_fraction = 0.045;
/// In a small pool, one replaced supernode is not a storm.
constexpr double high_churn_count_min = 3;

template <typename Map>
auto get_range(Map& members, Group group) {
  return std::ranges::subrange(members.lower_bound(group.get_first()),
                               members.upper_bound(group.get_last()));
}

}  // namespace

Membership::Membership(TimePoint now, overlay::Context& context, overlay::SupernodeHost& host,
                       Messenger& messenger)
    : context_(context),
      host_(host),
      messenger_(messenger),
      own_lease_(
          make_lease(host.get_public_address(), static_cast<std::uint16_t>(context.random()))),
      own_position_(get_position(host.get_public_address())),
      start_time_(now),
      depth_(compute_depth_min(host.get_supernode_count())),
      last_ping_time_(now),
      discovery_time_(now),
      depth_supported_time_(now) {
  members_[own_position_] = {own_lease_, now};
}

void Membership::run_maintenance(TimePoint now) {
  ping_own_group(now);
  if (now >= discovery_time_) {
    discovery_time_ = now + discovery_interval;
    discover_members(now);
    update_depth(now);
    churn_count_ *= 1 - to_seconds(discovery_interval) / to_seconds(churn_period);
  }
}

// Each member has its own phase in the interval, which spreads the pings evenly.
void Membership::ping_own_group(TimePoint now) {
  for (const auto& [position, member] : get_range(members_, get_own_group())) {
    const Duration phase((position ^ own_position_) % ping_interval.count());
    if ((now - start_time_ + phase) / ping_interval !=
        (last_ping_time_ - start_time_ + phase) / ping_interval) {
      send_ping(now, get_address(member.lease), get_own_group());
    }
  }
  last_ping_time_ = now;
}

void Membership::discover_members(TimePoint now) {
  for (const Address& address : host_.sample_supernodes(discovery_sample_size)) {
    if (!members_.contains(get_position(address))) {
      ping_candidate(now, address);
    }
  }
  // An outsider's view of the own group joins parts of it that do not know each other.
  if (const auto entry = members_.lower_bound(context_.random()); entry != members_.end()) {
    const bool is_joining = now - start_time_ < join_duration;
    if (is_joining || context_.random.draw_below(ping_interval / discovery_interval) == 0) {
      send_ping(now, get_address(entry->second.lease), get_own_group());
    }
  }
}

void Membership::ping_candidate(TimePoint now, const Address& address) {
  if (!open_pings_.contains({address, get_own_group().get_first()}) &&
      candidate_limiter_.try_consume(now, candidate_rate)) {
    send_ping(now, address, get_own_group());
  }
}

void Membership::send_ping(TimePoint now, const Address& address, Group group) {
  if (get_position(address) == own_position_ ||
      !open_pings_.emplace(address, group.get_first()).second) {
    return;
  }
  pb::Request request;
  pb::Ping& ping = *request.mutable_ping();
  ping.set_position(group.get_first());
  ping.set_depth(group.depth);
  ping.set_roster_digest(compute_digest(group));
  ping.set_incarnation(get_incarnation(own_lease_));
  messenger_.send_to_supernode(
      now, address, std::move(request),
      [this, address, group, now](TimePoint time, const pb::Response* response) {
        open_pings_.erase({address, group.get_first()});
        if (response != nullptr) {
          handle_ping_response(time, address, group, *response);
        } else if (time - now < 2 * request_timeout) {  // Or this process was suspended.
          erase_member(address);
        }
      });
}

pb::Response Membership::handle_ping(TimePoint now, const Address& sender, const pb::Ping& ping) {
  if (!is_live(make_lease(sender, ping.incarnation()))) {
    ping_candidate(now, sender);
  }
  const Group group = Group::from_position(ping.position(), std::min(ping.depth(), depth_max));
  pb::Response response;
  response.set_depth(depth_);
  response.set_incarnation(get_incarnation(own_lease_));
  response.set_roster_digest(compute_digest(group));
  if (response.roster_digest() != ping.roster_digest()) {
    for (const auto& [position, member] :
         get_range(members_, group) | std::views::take(roster_size_max)) {
      response.add_roster(to_underlying(member.lease));
    }
  }
  return response;
}

void Membership::handle_ping_response(TimePoint now, const Address& address, Group group,
                                      const pb::Response& response) {
  std::vector<Lease> roster;
  for (const std::uint64_t field : response.roster()) {
    if (group.contains(get_position(get_address(Lease{field})))) {
      roster.push_back(Lease{field});
    }
  }
  // Only a member of the group has first-hand knowledge of it.
  if (!roster.empty() && group.contains(get_position(address)) && !group.contains(own_position_)) {
    replace_roster(now, group, roster);
    roster.clear();
  }
  add_member(now, make_lease(address, response.incarnation()));
  add_depth_vote(response.depth());
  if (!roster.empty() && !group.contains(own_position_)) {
    send_ping(now, get_address(roster[context_.random.draw_below(roster.size())]), group);
    return;
  }
  for (const Lease lease : roster) {
    if (!is_live(lease)) {
      ping_candidate(now, get_address(lease));
    }
  }
}

void Membership::add_member(TimePoint now, Lease lease) {
  if (!is_live(lease) && members_.size() < members_max) {
    const Member replaced = std::exchange(members_[get_position(get_address(lease))], {lease, now});
    if (replaced.lease != Lease{}) {
      ended_leases_.insert(replaced.lease);
    }
    churn_count_ += now - start_time_ < join_duration ? 0 : 1;
  }
}

void Membership::erase_member(const Address& address) {
  if (const auto entry = members_.extract(get_position(address))) {
    ended_leases_.insert(entry.mapped().lease);
    ++churn_count_;
  }
}

void Membership::replace_roster(TimePoint now, Group group, const std::vector<Lease>& roster) {
  // A full roster may be truncated, and says nothing of the positions after its last one.
  const Position last =
      roster.size() < roster_size_max ? group.get_last() : get_position(get_address(roster.back()));
  for (auto entry = members_.lower_bound(group.get_first());
       entry != members_.end() && entry->first <= last;) {
    if (std::ranges::find(roster, entry->second.lease) != roster.end()) {
      ++entry;
      continue;
    }
    ended_leases_.insert(entry->second.lease);
    ++churn_count_;
    entry = members_.erase(entry);
  }
  for (const Lease lease : roster) {
    add_member(now, lease);
  }
}

void Membership::write_summary(pb::Response& response) const {
  response.set_depth(depth_);
  response.set_roster_digest(compute_digest(get_own_group()));
}

// In a growing pool one member can collect most pollers of its group: a split may leave it alone
// for a while, and a new supernode polls the first member that it learns of.
double Membership::compute_shedding_probability(std::size_t stream_count) const {
  const auto group_size = std::ranges::distance(get_range(members_, get_own_group()));
  const double even_share = static_cast<double>(members_.size()) / static_cast<double>(group_size);
  const double limit = std::max(selection_draw_count * even_share, stream_limit_min);
  // Half of the excess, because the stream of a poller that has left is counted until it expires.
  return (1 - limit / std::max(static_cast<double>(stream_count), limit)) / 2;
}

void Membership::handle_summary(TimePoint now, Lease member, Group group,
                                const pb::Response& response) {
  if (member == own_lease_) {
    // The group seems empty, and its successor is the own group: another supernode may know better.
    if (const auto entry = members_.lower_bound(context_.random());
        group != get_own_group() && entry != members_.end()) {
      send_ping(now, get_address(entry->second.lease), group);
    }
    return;
  }
  add_depth_vote(response.depth());
  if (response.roster_digest() != compute_digest(group)) {
    send_ping(now, get_address(member), group);
  }
}

void Membership::report_failure(TimePoint now, Lease member) {
  if (member == own_lease_ || !is_live(member)) {
    return;
  }
  const Position position = get_position(get_address(member));
  const Group group = get_group(position);
  members_[position].exclusion_end_time = now + exclusion_duration;
  send_ping(now, get_address(member), group);
  std::vector<Lease> others = list_selectable(now, group);
  std::ranges::shuffle(others, context_.random);
  for (const Lease other : others | std::views::take(failure_ping_count)) {
    if (failure_limiter_.try_consume(now, failure_ping_rate)) {
      send_ping(now, get_address(other), group);
    }
  }
}

void Membership::verify_member(TimePoint now, const Address& address) {
  if (members_.contains(get_position(address))) {
    ping_candidate(now, address);
  }
}

bool Membership::has_high_churn() const {
  return churn_count_ >
         std::max(high_churn_count_min, high_churn_fraction * static_cast<double>(members_.size()));
}

bool Membership::is_live(Lease lease) const {
  const auto entry = members_.find(get_position(get_address(lease)));
  return entry != members_.end() && entry->second.lease == lease;
}

bool Membership::is_in_own_group(const Address& address) const {
  const Position position = get_position(address);
  return get_own_group().contains(position) && members_.contains(position);
}

std::optional<Lease> Membership::find_live_lease(const Record& record) const {
  for (const Lease lease : record.body.leases) {
    if (is_live(lease)) {
      return lease;
    }
  }
  return std::nullopt;
}

Group Membership::find_host_group(TimePoint now, Group group) const {
  // The loop ends at this supernode at the latest, which is never excluded.
  for (auto entry = members_.lower_bound(group.get_first());; ++entry) {
    if (entry == members_.end()) {
      entry = members_.begin();
    }
    if (entry->second.exclusion_end_time <= now) {
      return get_group(entry->first);
    }
  }
}

bool Membership::is_hosted(TimePoint now, UserId user) const {
  const Group group = get_group(get_position(user));
  return group == get_own_group() || find_host_group(now, group) == get_own_group();
}

std::vector<Lease> Membership::list_selectable(TimePoint now, Group group) const {
  std::vector<Lease> leases;
  for (const auto& [position, member] : get_range(members_, group)) {
    if (member.exclusion_end_time <= now) {
      leases.push_back(member.lease);
    }
  }
  return leases;
}

Lease Membership::select_member(TimePoint now, Group group, std::span<const Lease> excluded) const {
  std::vector<Lease> leases = list_selectable(now, find_host_group(now, group));
  for (const Lease lease : excluded) {
    if (leases.size() > 1) {
      std::erase(leases, lease);
    }
  }
  Lease selected{};
  for (int count = 0; count < selection_draw_count; ++count) {
    selected = leases[context_.random.draw_below(leases.size())];
    if (now - members_.at(get_position(get_address(selected))).join_time >= mature_member_age) {
      break;
    }
  }
  return selected;
}

std::uint32_t Membership::compute_digest(Group group) const {
  std::uint64_t digest = 0;
  for (const auto& [position, member] : get_range(members_, group)) {
    digest += mix_bits(to_underlying(member.lease));
  }
  return static_cast<std::uint32_t>(digest);
}

void Membership::add_depth_vote(std::uint32_t depth) { ++depth_votes_[std::min(depth, depth_max)]; }

// The view allows two depths. Following the majority makes the pool settle on one of them.
void Membership::update_depth(TimePoint now) {
  add_depth_vote(depth_);
  const auto majority_depth =
      static_cast<std::uint32_t>(std::ranges::max_element(depth_votes_) - depth_votes_.begin());
  depth_votes_ = {};
  const std::uint32_t lowest = compute_depth_min(members_.size());
  std::uint32_t highest = std::min(compute_depth_min(2 * members_.size()), lowest + 1);
  if (depth_ <= highest) {
    depth_supported_time_ = now;
  }
  if (now - start_time_ < join_duration) {
    highest = depth_max;
  } else if (now - depth_supported_time_ < merge_delay) {
    highest = std::max(highest, depth_);
  }
  depth_ = std::clamp(majority_depth, lowest, highest);
}

}  // namespace cedarline::presence
