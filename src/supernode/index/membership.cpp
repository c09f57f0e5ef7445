#include "supernode/index/membership.hpp"

#include <ranges>

namespace cedarline::presence {
namespace {

/// Five times the expected pool, in 2 MiB.
constexpr std::size_t members_max = 200'000;
/// A roster fills at most one message. Groups have fewer members in pools of up to 100,000.
constexpr std::size_t roster_size_max = batch_size_max / sizeof(Lease);
/// A ping shows each end that the other is live. Its sender repeats it this early, so that the
/// receiver need not send its own.
constexpr Duration ping_lead = 250ms;
constexpr Duration discovery_interval = 1s;
constexpr std::size_t discovery_sample_size = 4;
/// Bounds the traffic that false addresses in rosters can direct at third parties.
constexpr Rate candidate_rate{.units_per_second = 20, .burst_units = 100};
constexpr Duration exclusion_duration = 30s;
/// Members often die together, and parallel pings find them within one timeout.
constexpr std::size_t failure_ping_count = 16;
/// Until this share of the sessions has failed within exclusion_duration, a failure is isolated.
/// It is four times the share in a pool that replaces a third of its supernodes in 20 minutes.
constexpr double correlated_failure_share_min = 1.0 / 32;
constexpr Rate failure_ping_rate{.units_per_second = 20, .burst_units = 2 * failure_ping_count};
/// Several poll cycles of a group's changes, unless most of the pool restarts at once.
constexpr std::size_t roster_changes_max = 16;
/// A member sheds the pollers beyond this multiple of its even share.
constexpr double poller_share_max = 3;
/// Outside a storm, also those this far above its share. Their responses take about 25 kbit/s.
constexpr double surplus_pollers_max = 160;
/// Few enough that their whole subscriptions are sent in a few seconds.
constexpr double stream_limit_min = 48;
/// Until then the view is incomplete, so it does not limit the depth.
constexpr Duration join_duration = 5s;
/// Outlasts a short partition, which would otherwise merge groups only to split them again.
constexpr Duration merge_delay = 30s;
/// Below this uplink, the survivors of a storm cannot serve every poller within the presence bound.
constexpr std::uint32_t large_uplink_kbps_min = 2000;

constexpr Duration churn_period = 20s;
/// Four times the churn of a pool that replaces a third of its supernodes in 20 minutes.
constexpr double high_churn_fraction = 0.045;
/// In a small pool, one replaced supernode is not a storm.
constexpr double high_churn_count_min = 3;

/// Returns the leases of `group` among `fields`, in ring order and with distinct addresses.
template <typename Fields>
std::vector<Lease> read_roster(const Fields& fields, Group group) {
  std::vector<Lease> roster;
  roster.reserve(fields.size());
  for (const auto field : fields) {
    if (Lease{field} != Lease{} && group.contains(get_lease_position(Lease{field}))) {
      roster.push_back(Lease{field});
    }
  }
  if (!std::ranges::is_sorted(roster, {}, get_lease_position)) {
    std::ranges::stable_sort(roster, {}, get_lease_position);
  }
  roster.erase(std::ranges::unique(roster, {}, get_lease_position).begin(), roster.end());
  return roster;
}

/// Returns the leases that are in exactly one of two rosters.
std::vector<Lease> list_differences(std::span<const Lease> left, std::span<const Lease> right) {
  const auto get_key = [](Lease lease) { return std::pair(get_lease_position(lease), lease); };
  std::vector<Lease> differences;
  std::ranges::set_symmetric_difference(left, right, std::back_inserter(differences), {}, get_key,
                                        get_key);
  return differences;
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
      view_(context.record_pool, compute_depth_min(host.get_supernode_count())),
      discovery_time_(now),
      depth_supported_time_(now),
      depth_change_time_(now) {
  add_member(now, own_lease_);
}

void Membership::run_maintenance(TimePoint now) {
  ping_own_group(now);
  if (now >= discovery_time_) {
    discovery_time_ = now + discovery_interval;
    discover_members(now);
    update_depth(now);
    absl::erase_if(ping_times_, [now](const auto& entry) { return entry.second < now; });
    absl::erase_if(exclusion_end_times_, [now](const auto& entry) { return entry.second <= now; });
    churn_count_ *= 1 - to_seconds(discovery_interval) / to_seconds(churn_period);
  }
}

void Membership::ping_own_group(TimePoint now) {
  for (const Lease member : view_.get_roster(own_position_).leases) {
    const auto [entry, is_new] = ping_times_.try_emplace(member);
    if (is_new) {
      entry->second = now + context_.random.draw_duration({}, ping_interval - ping_lead);
    } else if (entry->second <= now) {
      entry->second = round_down_to_maintenance(now + ping_interval - ping_lead);
      send_ping(now, get_address(member), get_own_group());
    }
  }
}

void Membership::discover_members(TimePoint now) {
  for (const Address& address : host_.sample_supernodes(discovery_sample_size)) {
    if (view_.find_lease(get_position(address)) == Lease{}) {
      ping_candidate(now, address);
    }
  }
  // An outsider's view of the own group joins parts of it that do not know each other.
  const bool is_joining = now - start_time_ < join_duration;
  if (is_joining || context_.random.draw_below(ping_interval / discovery_interval) == 0) {
    send_ping(now, draw_member(), get_own_group());
  }
}

Address Membership::draw_member() const {
  const Group group = find_host_group(no_deadline, get_group(context_.random()));
  const std::vector<Lease>& leases = view_.get_roster(group.get_first()).leases;
  return get_address(leases[context_.random.draw_below(leases.size())]);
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
          erase_member(time, address);
        }
      });
}

pb::Response Membership::handle_ping(TimePoint now, const Address& sender, const pb::Ping& ping) {
  if (!is_live(make_lease(sender, ping.incarnation()))) {
    ping_candidate(now, sender);
  } else if (ping.roster_digest() == compute_digest(get_own_group()) && is_in_own_group(sender) &&
             get_position(sender) < own_position_) {
    ping_times_[make_lease(sender, ping.incarnation())] = now + ping_interval;
  }
  const Group group = Group::from_position(ping.position(), std::min(ping.depth(), depth_max));
  pb::Response response;
  response.set_depth(get_depth());
  response.set_incarnation(get_incarnation(own_lease_));
  response.set_roster_digest(compute_digest(group));
  if (response.roster_digest() != ping.roster_digest()) {
    const std::vector<Lease> roster = view_.list_leases(group);
    for (const Lease lease : roster | std::views::take(roster_size_max)) {
      response.add_roster(to_underlying(lease));
    }
  }
  return response;
}

void Membership::handle_ping_response(TimePoint now, const Address& address, Group group,
                                      const pb::Response& response) {
  std::vector<Lease> roster = read_roster(response.roster(), group);
  // Only a member of the group has first-hand knowledge of it.
  if (!roster.empty() && group.contains(get_position(address)) && !group.contains(own_position_)) {
    // A full roster may be truncated, and says nothing of the positions after its last one.
    if (roster.size() >= roster_size_max) {
      const Position last = get_lease_position(roster.back());
      std::ranges::copy_if(view_.list_leases(group), std::back_inserter(roster),
                           [last](Lease lease) { return get_lease_position(lease) > last; });
    }
    if (group.depth == get_depth() && view_.get_roster(group.get_first()).leases.empty()) {
      first_members_[group.get_first()] = make_lease(address, response.incarnation());
    }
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
  if (!is_live(lease)) {
    const Group group = get_group(get_lease_position(lease));
    std::vector<Lease> roster = view_.list_leases(group);
    roster.insert(roster.begin(), lease);  // The first lease of an address is kept.
    replace_roster(now, group, read_roster(roster, group));
  }
}

void Membership::erase_member(TimePoint now, const Address& address) {
  if (const Lease lease = view_.find_lease(get_position(address)); lease != Lease{}) {
    const Group group = get_group(get_position(address));
    std::vector<Lease> roster = view_.list_leases(group);
    std::erase(roster, lease);
    replace_roster(now, group, roster);
  }
}

void Membership::replace_roster(TimePoint now, Group group, const std::vector<Lease>& roster) {
  const std::vector<Lease> previous_roster = view_.list_leases(group);
  if (view_.size() - previous_roster.size() + roster.size() > members_max) {
    return;
  }
  view_.replace_leases(group, roster);
  for (const Lease lease : list_differences(previous_roster, roster)) {
    const bool has_ended = !is_live(lease);
    if (has_ended) {
      ended_leases_.push_back(lease);
    }
    // The first roster of a group lists members that are new only to this supernode.
    const bool is_discovery =
        now - start_time_ < join_duration || roster.size() > 2 * previous_roster.size();
    churn_count_ += has_ended || !is_discovery ? 1 : 0;
    if (get_own_group().contains(get_lease_position(lease))) {
      roster_changes_.insert(roster_changes_.begin(), lease);
      roster_changes_.resize(std::min(roster_changes_.size(), roster_changes_max));
    }
  }
}

void Membership::write_summary(std::uint32_t known_digest, pb::Response& response) const {
  std::uint32_t digest = compute_digest(get_own_group());
  response.set_depth(get_depth());
  response.set_roster_digest(digest);
  for (auto lease = roster_changes_.begin(); digest != known_digest; ++lease) {
    if (lease == roster_changes_.end()) {
      response.clear_roster_changes();
      return;
    }
    response.add_roster_changes(to_underlying(*lease));
    digest ^= compute_roster_digest({&*lease, 1});
  }
}

void Membership::apply_roster_changes(TimePoint now, Group group, const pb::Response& response) {
  std::vector<Lease> leases = view_.list_leases(group);
  for (const std::uint64_t field : response.roster_changes()) {
    if (std::erase(leases, Lease{field}) == 0) {
      leases.insert(std::ranges::upper_bound(leases, get_lease_position(Lease{field}), {},
                                             get_lease_position),
                    Lease{field});
    }
  }
  const std::vector<Lease> roster = read_roster(leases, group);
  if (roster.size() <= roster_size_max &&
      compute_roster_digest(roster) == response.roster_digest()) {
    replace_roster(now, group, roster);
  }
}

// In a growing pool one member can collect most pollers of its group: a split may leave it alone
// for a while, and a new supernode polls the first member that it learns of.
double Membership::compute_shedding_probability(std::size_t stream_count) const {
  const std::size_t group_size = view_.get_roster(own_position_).leases.size();
  const double even_share = static_cast<double>(view_.size()) / static_cast<double>(group_size);
  double limit = std::max(poller_share_max * even_share, stream_limit_min);
  if (compute_churn_level() <= 1) {
    limit = std::min(limit, even_share + surplus_pollers_max);
  }
  // Half of the excess, because a poller that is shed is counted for another cycle.
  return (1 - limit / std::max(static_cast<double>(stream_count), limit)) / 2;
}

void Membership::handle_summary(TimePoint now, Lease member, Group group,
                                const pb::Response& response) {
  if (member == own_lease_) {
    // The group seems empty, and its successor is the own group: another supernode may know better.
    if (group != get_own_group()) {
      send_ping(now, draw_member(), group);
    }
    return;
  }
  add_depth_vote(response.depth());
  if (response.roster_changes_size() > 0 && group.contains(get_lease_position(member)) &&
      !group.contains(own_position_)) {
    apply_roster_changes(now, group, response);
  }
  if (response.roster_digest() != compute_digest(group)) {
    send_ping(now, get_address(member), group);
  }
}

void Membership::report_failure(TimePoint now, Lease member) {
  if (member == own_lease_ || !is_live(member)) {
    return;
  }
  const Group group = get_group(get_lease_position(member));
  exclusion_end_times_[member] = now + exclusion_duration;
  send_ping(now, get_address(member), group);
  if (static_cast<double>(exclusion_end_times_.size()) <
      correlated_failure_share_min * (1U << get_depth())) {
    return;
  }
  std::vector<Lease> others = list_selectable(now, group);
  std::ranges::shuffle(others, context_.random);
  for (const Lease other : others | std::views::take(failure_ping_count)) {
    if (failure_limiter_.try_consume(now, failure_ping_rate)) {
      send_ping(now, get_address(other), group);
    }
  }
}

void Membership::verify_member(TimePoint now, const Address& address) {
  if (view_.find_lease(get_position(address)) != Lease{}) {
    ping_candidate(now, address);
  }
}

double Membership::compute_churn_level() const {
  const auto member_count = static_cast<double>(view_.size());
  // The square root keeps the random fluctuation in a small pool from counting as a storm.
  return churn_count_ / std::max({high_churn_count_min, high_churn_fraction * member_count,
                                  0.75 * std::sqrt(member_count)});
}

bool Membership::is_live(Lease lease) const {
  return lease != Lease{} && view_.find_lease(get_lease_position(lease)) == lease;
}

bool Membership::is_selectable(TimePoint now, Lease lease) const {
  const auto entry = exclusion_end_times_.find(lease);
  return entry == exclusion_end_times_.end() || entry->second <= now;
}

bool Membership::is_in_own_group(const Address& address) const {
  const Position position = get_position(address);
  return get_own_group().contains(position) && view_.find_lease(position) != Lease{};
}

bool Membership::is_uplink_limited(Group group) const {
  return context_.config.supernode.uplink_kbps < large_uplink_kbps_min &&
         view_.get_roster(group.get_first()).leases.size() <= 2 * small_group_size;
}

std::optional<Lease> Membership::find_live_lease(const Record& record) const {
  for (const Lease lease : record.body.leases) {
    if (is_live(lease)) {
      return lease;
    }
  }
  return std::nullopt;
}

bool Membership::has_selectable_member(TimePoint now, Group group) const {
  return std::ranges::any_of(view_.get_roster(group.get_first()).leases,
                             [&](Lease lease) { return is_selectable(now, lease); });
}

Group Membership::find_host_group(TimePoint now, Group group) const {
  // The loop ends at this supernode at the latest, which is never excluded.
  for (group = get_group(group.get_first());; group = get_group(group.get_last() + 1)) {
    if (has_selectable_member(now, group)) {
      return group;
    }
  }
}

std::uint32_t Membership::count_hosted_groups(TimePoint now) const {
  std::uint32_t count = 1;
  for (Group group = get_group(get_own_group().get_first() - 1); !has_selectable_member(now, group);
       group = get_group(group.get_first() - 1)) {
    ++count;
  }
  return count;
}

bool Membership::is_hosted(TimePoint now, UserId user) const {
  const Group group = get_group(get_position(user));
  return group == get_own_group() || find_host_group(now, group) == get_own_group();
}

std::vector<Lease> Membership::list_selectable(TimePoint now, Group group) const {
  std::vector<Lease> leases = view_.list_leases(group);
  std::erase_if(leases, [&](Lease lease) { return !is_selectable(now, lease); });
  return leases;
}

Lease Membership::select_member(TimePoint now, Group group, std::span<const Lease> excluded) const {
  std::vector<Lease> leases = list_selectable(now, find_host_group(now, group));
  for (const Lease lease : excluded) {
    if (leases.size() > 1) {
      std::erase(leases, lease);
    }
  }
  return leases[context_.random.draw_below(leases.size())];
}

std::optional<Lease> Membership::take_first_member(TimePoint now, Group group) {
  const auto entry = first_members_.extract(group.get_first());
  return entry && is_live(entry.mapped()) && is_selectable(now, entry.mapped())
             ? std::optional(entry.mapped())
             : std::nullopt;
}

void Membership::add_depth_vote(std::uint32_t depth) { ++depth_votes_[std::min(depth, depth_max)]; }

// The view allows two depths. Following the majority makes the pool settle on one of them.
void Membership::update_depth(TimePoint now) {
  add_depth_vote(get_depth());
  const auto majority_depth =
      static_cast<std::uint32_t>(std::ranges::max_element(depth_votes_) - depth_votes_.begin());
  depth_votes_ = {};
  const std::uint32_t lowest = compute_depth_min(view_.size());
  std::uint32_t highest = std::min(compute_depth_min(2 * view_.size()), lowest + 1);
  if (get_depth() <= highest) {
    depth_supported_time_ = now;
  }
  if (now - start_time_ < join_duration) {
    highest = depth_max;
  } else if (now - depth_supported_time_ < merge_delay) {
    highest = std::max(highest, get_depth());
  }
  if (const std::uint32_t depth = std::clamp(majority_depth, lowest, highest);
      depth != get_depth()) {
    view_.set_depth(depth);
    depth_change_time_ = now;
    first_members_.clear();
  }
}

}  // namespace cedarline::presence
