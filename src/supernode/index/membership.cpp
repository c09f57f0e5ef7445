#include "supernode/index/membership.hpp"

#include <ranges>

namespace cedarline::presence {
namespace {

/// The leases that fit in one message.
constexpr std::size_t page_size = batch_size_max / sizeof(Lease);
/// Bounds the traffic that false addresses in rosters can direct at third parties.
constexpr Rate candidate_rate{.units_per_second = 20, .burst_units = 100};
/// Of the pool gossip, and of another group's roster.
constexpr std::size_t sample_size = 4;
/// The same while a whole pool forms, and no member knows the others.
constexpr std::size_t bootstrap_sample_size = 16;
/// Of a member that does not answer. One that reaches it is enough.
constexpr std::size_t prober_count = 3;
/// With fewer designated holders, every member of a group is a holder.
constexpr std::ptrdiff_t designated_holder_count_min = 4;
constexpr Duration exclusion_duration = 30s;
constexpr std::size_t roster_changes_max = 16;
constexpr std::size_t former_members_max = 16;
/// Outlasts a short partition, which would otherwise merge groups only to split them again, and the
/// loading of a new supernode's view.
constexpr Duration merge_delay = 45s;

/// Returns the leases of `range` among `fields`, in ring order and with distinct addresses.
template <typename Fields>
std::vector<Lease> read_roster(const Fields& fields, Range range) {
  std::vector<Lease> roster;
  roster.reserve(fields.size());
  for (const auto field : fields) {
    if (Lease{field} != Lease{} && range.contains(get_lease_position(Lease{field}))) {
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
      depth_supported_time_(now) {
  set_lease(now, get_address(own_lease_), own_lease_);
}

void Membership::run_maintenance(TimePoint now, Duration own_delay) {
  own_delay_ms_ = static_cast<std::uint32_t>(std::min(own_delay, loading_delay) / 1ms);
  update_depth(now);
  update_hosted_range();
  is_holding_ = is_holder(no_deadline, own_lease_);
  if (is_holding_) {
    ping_silent_members(now);
  }
  send_indirect_pings(now);
  if (now >= discovery_time_) {
    const Duration interval = is_joining(now) ? ping_interval / 8 : ping_interval / 2;
    discovery_time_ = is_bootstrapping(now) ? now : now + interval;
    discover_members(now);
    absl::erase_if(peers_, [this](const auto& peer) {
      return !is_live(peer.first) || !get_own_group().contains(get_lease_position(peer.first));
    });
    absl::erase_if(exclusion_end_times_, [now](const auto& entry) { return entry.second <= now; });
  }
}

void Membership::replace_own_lease(TimePoint now) {
  // A step of 3 keeps is_designated_holder as it is.
  constexpr std::uint32_t incarnation_count = UINT16_MAX;
  static_assert(incarnation_count % 3 == 0);
  const Address address = get_address(own_lease_);
  own_lease_ = make_lease(address, (get_incarnation(own_lease_) + 3U) % incarnation_count);
  set_lease(now, address, own_lease_);
  messenger_.announce_incarnation(get_incarnation(own_lease_));
  for (auto& [lease, peer] : peers_) {
    peer.ping_time = now;
  }
}

void Membership::ping_silent_members(TimePoint now) {
  for (const Lease member : view_.get_roster(own_position_).leases) {
    const auto [peer, is_new] = peers_.try_emplace(member);
    if (is_new) {
      peer->second.ping_time = now + context_.random.draw_duration({}, ping_interval);
    } else if (peer->second.ping_time <= now) {
      // A ping shows each end that the other is live. It is early, so the other need not send one.
      peer->second.ping_time = now + ping_interval - 2 * maintenance_interval;
      send_ping(now, get_address(member), get_own_group());
    }
  }
}

void Membership::discover_members(TimePoint now) {
  const std::vector<Address> sample =
      host_.sample_supernodes(is_bootstrapping(now) ? bootstrap_sample_size : sample_size);
  for (const Address& address : sample) {
    // An outsider's view of the own group joins parts of it that do not know each other.
    if (address == sample.front() || !is_member(address)) {
      ping_candidate(now, address);
    }
  }
}

void Membership::ping_candidate(TimePoint now, const Address& address) {
  if (!open_pings_.contains({address, get_own_group().get_first()}) &&
      candidate_limiter_.try_consume(now, candidate_rate)) {
    send_ping(now, address, get_own_group());
  }
}

std::size_t Membership::probe_group(TimePoint now, Group group, std::size_t count, Lease excluded,
                                    const ProbeCallback& callback) {
  std::vector<Lease> members = list_holders(now, find_host_group(now, group));
  std::erase(members, excluded);
  members.resize(std::min(members.size(), count));
  for (const Lease member : members) {
    // Most probes start a link, whose handshake carries a ticket.
    messenger_.get_budget().charge_datagram(now, crypto::ticket_size_max);
    send_ping(now, get_address(member), group, callback);
  }
  return members.size();
}

pb::Request Membership::make_ping(Group group, Page page) const {
  pb::Request request;
  request.set_delay_ms(own_delay_ms_);
  pb::Ping& ping = *request.mutable_ping();
  ping.set_position(group.get_first());
  ping.set_depth(group.depth);
  ping.set_roster_digest(view_.compute_digest(group));
  ping.set_incarnation(get_incarnation(own_lease_));
  ping.set_roster_first(page.first);
  return request;
}

void Membership::request_page(TimePoint now, const Address& address, Group group, Page page,
                              ProbeCallback callback) {
  if (!callback &&
      (address == get_address(own_lease_) || open_pings_.contains({address, group.get_first()}))) {
    return;
  }
  // The probers' two round trips end before the timeout, so they delay no removal.
  open_pings_.try_emplace({address, group.get_first()},
                          OpenPing{now, now + messenger_.get_request_timeout() / 4});
  messenger_.send_to_supernode(
      now, address, make_ping(group, page),
      [this, now, address, group, page, callback = std::move(callback)](
          TimePoint time, const pb::Response* response) {
        open_pings_.erase({address, group.get_first()});
        Candidate candidate;
        // A supernode behind a symmetric NAT answers each peer at another port, none of them its
        // own.
        if (response != nullptr && get_address(Lease{response->lease()}) == address) {
          candidate = {Lease{response->lease()}, response->delay_ms() * 1ms};
          if (const Lease next =
                  handle_ping_response(time, candidate.lease, group, page, *response);
              next != Lease{}) {
            send_ping(time, get_address(next), group, callback);
            return;
          }
        } else if (time < discovery_time_ + ping_interval / 2) {  // Or this process was suspended.
          handle_ping_timeout(time, address, now);
        }
        if (callback) {
          callback(time, candidate);
        }
      });
}

bool Membership::is_confirmed_since(const Address& address, TimePoint time) const {
  const auto peer = peers_.find(view_.find_lease(address));
  return peer != peers_.end() && peer->second.confirmation_time >= time;
}

void Membership::handle_ping_timeout(TimePoint now, const Address& address, TimePoint send_time) {
  messenger_.measure_round_trip(now, address, make_ping(get_own_group(), {}));
  if (!is_confirmed_since(address, send_time)) {
    set_lease(now, address, {});
    return;
  }
  const auto peer = peers_.find(view_.find_lease(address));
  // Only the path has failed: the member's clients are online, but it is no partner or prober.
  exclusion_end_times_[peer->first] = now + exclusion_duration;
  peer->second.ping_time = std::min(peer->second.ping_time, now + maintenance_interval);
}

void Membership::send_indirect_pings(TimePoint now) {
  for (auto& [key, ping] : open_pings_) {
    const Address& address = key.first;
    if (ping.prober_time > now || !get_own_group().contains(get_position(address))) {
      continue;
    }
    ping.prober_time = no_deadline;
    if (is_confirmed_since(address, ping.send_time)) {
      continue;
    }
    pb::Request request;
    request.set_indirect_ping(to_underlying(make_lease(address, 0)));
    request.set_delay_ms(own_delay_ms_);
    for (const Lease lease : list_holders(now, get_own_group())) {
      if (lease != own_lease_ && get_address(lease) != address &&
          ping.probers.size() < prober_count) {
        messenger_.send_to_supernode(now, ping.probers.emplace_back(get_address(lease)), request);
      }
    }
  }
}

void Membership::handle_indirect_ping(TimePoint now, const Address& sender, const Address& member) {
  if (!is_member(member) || !get_own_group().contains(get_position(member))) {
    return;
  }
  const auto [entry, is_new] = requesters_.try_emplace(member);
  if (std::ranges::count(entry->second, sender) == 0) {
    entry->second.push_back(sender);
  }
  if (!is_new) {
    return;
  }
  // This ping removes no lease, and so needs no probers. Theirs would ask probers in turn, until
  // every member kept a ping open to each one that is slow.
  messenger_.send_to_supernode(
      now, member, make_ping(get_own_group(), {}),
      [this, member](TimePoint time, const pb::Response* response) {
        const auto requesters = requesters_.extract(member);
        if (response == nullptr || get_address(Lease{response->lease()}) != member) {
          return;
        }
        pb::Request confirmation;
        confirmation.set_confirmed_lease(response->lease());
        for (const Address& requester : requesters.mapped()) {
          messenger_.send_to_supernode(time, requester, confirmation);
        }
      });
}

void Membership::handle_confirmation(TimePoint now, const Address& sender, Lease member) {
  const Address address = get_address(member);
  // Otherwise any one member could keep the clients of a dead supernode online.
  const bool is_prober = std::any_of(
      open_pings_.lower_bound({address, 0}), open_pings_.upper_bound({address, UINT64_MAX}),
      [&](const auto& ping) { return std::ranges::count(ping.second.probers, sender) > 0; });
  if (is_prober) {
    set_lease(now, address, member);
    peers_.try_emplace(member, Peer{now}).first->second.confirmation_time = now;
  }
}

pb::Response Membership::handle_ping(TimePoint now, const Address& sender,
                                     const pb::Request& request) {
  const pb::Ping& ping = request.ping();
  const Position position = get_position(sender);
  update_incarnation(now, sender, request);
  const Group group = Group::from_position(ping.position(), std::min(ping.depth(), depth_max));
  const bool is_roster_equal = ping.roster_digest() == view_.compute_digest(group);
  if (!is_live(make_lease(sender, ping.incarnation()))) {
    if (get_own_group().contains(position) || is_group_empty(position)) {
      ping_candidate(now, sender);
    }
  } else if (is_roster_equal && position < own_position_) {
    accept_member_message(now, sender, request);
  }
  pb::Response response;
  response.set_depth(get_depth());
  response.set_delay_ms(own_delay_ms_);
  response.set_lease(to_underlying(own_lease_));
  if (!is_roster_equal) {
    // For a third group, the sender needs only a member to ask.
    const bool is_third_group = !group.contains(own_position_) && !group.contains(position);
    std::vector<Lease> roster =
        is_third_group ? list_holders(now, group) : view_.list_leases(group);
    std::erase_if(roster,
                  [&](Lease lease) { return get_lease_position(lease) < ping.roster_first(); });
    if (!is_third_group && roster.size() > page_size) {
      response.set_roster_next(get_lease_position(roster[page_size]));
    }
    for (const Lease lease : roster | std::views::take(is_third_group ? sample_size : page_size)) {
      response.add_roster(to_underlying(lease));
    }
  }
  return response;
}

// Otherwise the sender's messages would confirm its former lease.
void Membership::update_incarnation(TimePoint now, const Address& sender,
                                    const pb::Request& request) {
  if (request.has_incarnation() && get_own_group().contains(get_position(sender)) &&
      is_member(sender)) {
    set_lease(now, sender, make_lease(sender, request.incarnation()));
  }
}

bool Membership::accept_member_message(TimePoint now, const Address& sender,
                                       const pb::Request& request) {
  update_incarnation(now, sender, request);
  const Lease lease = view_.find_lease(sender);
  if (!get_own_group().contains(get_position(sender))) {
    return false;
  }
  if (lease == Lease{}) {
    // Only a holder pings the members that have stopped sending to it.
    if (get_depth() >= partial_replication_depth) {
      ping_candidate(now, sender);
    }
    return false;
  }
  peers_[lease] = {now + ping_interval, request.delay_ms() * 1ms, request.is_backlogged(), now};
  return true;
}

Lease Membership::handle_ping_response(TimePoint now, Lease sender, Group group, Page page,
                                       const pb::Response& response) {
  const Position position = get_lease_position(sender);
  const Position first = std::max(page.first, group.get_first());
  const bool has_next_page =
      response.roster_next() > first && response.roster_next() <= group.get_last();
  const Range range{first, has_next_page ? response.roster_next() - 1 : group.get_last()};
  std::vector<Lease> roster = read_roster(response.roster(), range);
  // Only a member of the group has first-hand knowledge of it. Of two members, the holder has.
  if (!roster.empty() && group.contains(position) &&
      (!group.contains(own_position_) ||
       (!is_holding_ && group == get_own_group() && is_designated_holder(sender)))) {
    replace_page(now, group, range, std::exchange(roster, {}));
  }
  if (const Page next{response.roster_next(), page.offset + page_size};
      has_next_page && next.offset < roster_size_max) {
    request_page(now, get_address(sender), group, next, {});
  }
  set_lease(now, get_address(sender), sender);
  const Duration delay = response.delay_ms() * 1ms;
  if (delay < loading_delay && response.depth() != get_depth()) {
    reported_depth_ = response.depth();
  }
  if (get_own_group().contains(position)) {
    const Peer first_state{now + context_.random.draw_duration({}, ping_interval)};
    peers_.try_emplace(sender, first_state).first->second.delay = delay;
  }
  std::ranges::shuffle(roster, context_.random);
  for (const Lease lease : roster) {
    if (is_live(lease)) {
      continue;
    }
    if (!group.contains(own_position_)) {
      return lease;
    }
    ping_candidate(now, get_address(lease));
  }
  return {};
}

void Membership::set_lease(TimePoint now, const Address& address, Lease lease) {
  if (const Lease previous = view_.find_lease(address);
      previous != lease && previous != own_lease_) {
    const Group group = get_group(get_position(address));
    std::vector<Lease> roster = view_.list_leases(group);
    std::erase(roster, previous);
    roster.push_back(lease);
    replace_roster(now, group, read_roster(roster, group.get_range()));
  }
}

void Membership::replace_roster(TimePoint now, Group group, const std::vector<Lease>& roster) {
  const std::vector<Lease> previous_roster = view_.list_leases(group);
  if (view_.size() - previous_roster.size() + roster.size() > members_max) {
    return;
  }
  view_.replace_leases(group, roster);
  for (const Lease lease : list_differences(previous_roster, roster)) {
    if (!is_live(lease)) {
      ended_leases_.push_back(lease);
      ++ended_count_;
      former_members_.push_front(get_address(lease));
      former_members_.resize(std::min(former_members_.size(), former_members_max));
    }
    if (get_own_group().contains(get_lease_position(lease))) {
      roster_changes_.emplace(roster_changes_.begin(), now, lease);
      roster_changes_.resize(std::min(roster_changes_.size(), roster_changes_max));
    }
  }
}

void Membership::replace_page(TimePoint now, Group group, Range range,
                              std::span<const Lease> page) {
  std::vector<Lease> leases = view_.list_leases(group);
  std::erase_if(leases, [&](Lease lease) { return range.contains(get_lease_position(lease)); });
  leases.insert(leases.end(), page.begin(), page.end());
  leases = read_roster(leases, group.get_range());
  leases.resize(std::min(leases.size(), roster_size_max));
  // Of two leases with one address, the first stays.
  leases.insert(leases.begin(), own_lease_);
  replace_roster(now, group, read_roster(leases, group.get_range()));
}

void Membership::write_summary(TimePoint now, pb::Check& check) const {
  check.set_depth(get_depth());
  check.set_delay_ms(own_delay_ms_);
  check.set_roster_digest(view_.get_roster(own_position_).digest);
  for (const auto& [time, lease] : roster_changes_) {
    if (now - time <= get_check_interval(get_depth()) + check_delay_max) {
      check.add_roster_changes(to_underlying(lease));
    }
  }
}

void Membership::handle_summary(TimePoint now, Lease member, Group group, const pb::Check& check) {
  if (check.depth() != get_depth() && check.delay_ms() * 1ms < loading_delay) {
    reported_depth_ = check.depth();
  }
  if (check.is_foreign_group()) {
    send_ping(now, get_address(member), group);
  }
  const Group member_group = get_group(get_lease_position(member));
  std::uint32_t digest = view_.compute_digest(member_group);
  if (digest == check.roster_digest() ||
      (member_group == get_own_group() && (is_holding_ || group != member_group))) {
    return;
  }
  std::vector<Lease> leases = view_.list_leases(member_group);
  for (const std::uint64_t field : check.roster_changes()) {
    const Lease lease{field};
    if (std::erase(leases, lease) == 0) {
      leases.insert(
          std::ranges::upper_bound(leases, get_lease_position(lease), {}, get_lease_position),
          lease);
    }
    digest ^= compute_roster_digest({&lease, 1});
    if (digest == check.roster_digest() && leases.size() <= roster_size_max) {
      replace_page(now, member_group, member_group.get_range(), leases);
      return;
    }
  }
  send_ping(now, get_address(member), member_group);
}

void Membership::report_failure(TimePoint now, Lease member) {
  if (member != own_lease_ && is_live(member)) {
    exclusion_end_times_[member] = now + exclusion_duration;
    send_ping(now, get_address(member), get_group(get_lease_position(member)));
  }
}

void Membership::mark_backlogged(Lease member) {
  if (const auto peer = peers_.find(member); peer != peers_.end()) {
    peer->second.is_backlogged = true;
  }
}

void Membership::verify_member(TimePoint now, const Address& address) {
  if (is_member(address)) {
    ping_candidate(now, address);
  }
}

bool Membership::has_ended(TimePoint now, Lease lease) const {
  return !is_live(lease) &&
         (now >= start_time_ + merge_delay || !is_group_empty(get_lease_position(lease)));
}

bool Membership::is_selectable(TimePoint now, Lease lease) const {
  const auto entry = exclusion_end_times_.find(lease);
  return entry == exclusion_end_times_.end() || entry->second <= now;
}

bool Membership::is_partially_replicated(TimePoint now, Group group) const {
  return group.depth == get_depth() && group.depth >= partial_replication_depth &&
         std::ranges::count_if(view_.get_roster(group.get_first()).leases, [&](Lease lease) {
           return is_designated_holder(lease) && is_selectable(now, lease);
         }) >= designated_holder_count_min;
}

bool Membership::is_holder(TimePoint now, Lease lease) const {
  return is_designated_holder(lease) ||
         !is_partially_replicated(now, get_group(get_lease_position(lease)));
}

std::size_t Membership::count_own_holders() const {
  return is_partially_replicated(no_deadline, get_own_group())
             ? std::ranges::count_if(view_.get_roster(own_position_).leases, is_designated_holder)
             : get_own_group_size();
}

Group Membership::find_host_group(TimePoint now, Group group) const {
  const auto has_member = [&](const Group& candidate) {
    return std::ranges::any_of(view_.get_roster(candidate.get_first()).leases,
                               [&](Lease lease) { return is_selectable(now, lease); });
  };
  for (Group host = get_group(group.get_first()); host.index < 1U << host.depth; ++host.index) {
    if (has_member(host)) {
      return host;
    }
  }
  // The loop ends at this supernode at the latest, which is never excluded.
  Group host = get_group(group.get_first());
  while (!has_member(host)) {
    --host.index;
  }
  return host;
}

void Membership::update_hosted_range() {
  hosted_range_ = get_own_group().get_range();
  while (hosted_range_.first > 0 && is_group_empty(hosted_range_.first - 1)) {
    hosted_range_.first = get_group(hosted_range_.first - 1).get_first();
  }
  if (find_host_group(no_deadline, get_group(UINT64_MAX)) == get_own_group()) {
    hosted_range_.last = UINT64_MAX;
  }
}

std::vector<Lease> Membership::list_holders(TimePoint now, Group group) const {
  std::vector<Lease> leases = view_.list_leases(group);
  const bool is_partial = is_partially_replicated(now, group);
  std::erase_if(leases, [&](Lease lease) {
    return (is_partial && !is_designated_holder(lease)) || !is_selectable(now, lease);
  });
  std::ranges::shuffle(leases, context_.random);
  return leases;
}

Membership::Candidate Membership::select_partner(TimePoint now) const {
  Candidate partner;
  for (const Lease lease : list_holders(now, get_own_group())) {
    const auto peer = peers_.find(lease);
    const Duration delay = peer != peers_.end() ? peer->second.delay : loading_delay;
    if (lease != own_lease_ && delay < partner.delay) {
      partner = {lease, delay};
    }
    if (partner.delay <= service_delay_max) {
      break;
    }
  }
  return partner;
}

Lease Membership::select_delegate(TimePoint now) const {
  for (const Lease lease : list_holders(now, get_own_group())) {
    if (const auto peer = peers_.find(lease);
        lease != own_lease_ && peer != peers_.end() && !peer->second.is_backlogged) {
      return lease;
    }
  }
  return {};
}

// The view allows two depths. Taking the higher once any member has makes the pool settle on one.
void Membership::update_depth(TimePoint now) {
  const std::uint32_t lowest = compute_depth_min(view_.size());
  const std::uint32_t highest = std::min(compute_depth_min(2 * view_.size()), lowest + 1);
  std::uint32_t depth = get_depth();
  if (depth <= highest) {
    depth_supported_time_ = now;
  } else if (now - depth_supported_time_ >= merge_delay) {
    depth = highest;
  }
  // A member loads only from one of equal depth, and nobody follows it until it has loaded.
  const bool is_follower = is_joining(now) || (is_holding_ && own_delay_ms_ * 1ms >= loading_delay);
  if (const auto reported = std::exchange(reported_depth_, std::nullopt);
      reported && (is_follower || (*reported > depth ? *reported <= highest : depth > highest))) {
    depth = *reported;
  }
  view_.set_depth(std::clamp(depth, lowest, depth_max));
}

}  // namespace cedarline::presence
