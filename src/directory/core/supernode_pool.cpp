#include "directory/core/supernode_pool.hpp"

#include <algorithm>
#include <tuple>

#include "base/address_scope.hpp"
#include "base/failure_domain.hpp"
#include "protocol/directory/location_hint.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration supernode_report_lifetime = 15s;
/// Candidates report at least every 75 s.
constexpr Duration partner_report_lifetime = 90s;
constexpr std::size_t partner_count_max = 64;
constexpr std::size_t snapshot_size_max = 256;
/// A sample is the better half of the draws, which bounds the bias toward any one supernode.
constexpr std::size_t draw_count = 2 * sample_size_max;
/// A supernode that needs an audit gets about this many auditors in each report interval.
constexpr std::size_t audit_choice_count = 4;
constexpr std::size_t established_count_min = 2;
/// Free slots are known with the delay of a report, in which a storm signs in about this share of
/// the sessions. With fewer slots, the preference would direct them all at a few supernodes.
constexpr std::size_t sessions_per_established_slot = 100;
constexpr Duration uptime_expiry_interval = 10min;
/// A restarted replica learns a supernode's offer after 32 s on average.
constexpr std::uint64_t reports_per_witness_offer = 8;

/// Any account can report any counts, so each counts for at most the default capacity in the pool's
/// free slots, and for the clients of which that is the 5% at which `SupernodePoolFull` fires.
constexpr std::uint16_t free_slot_count_max = 400;
constexpr std::uint16_t primary_client_count_max = 20 * free_slot_count_max;

std::uint16_t saturate_count(std::uint32_t count, std::uint16_t count_max) {
  return static_cast<std::uint16_t>(std::min<std::uint32_t>(count, count_max));
}

}  // namespace

void SupernodePool::add_report(UserId user, const proto::PoolMember& report) {
  Member member{
      .user = user,
      .report_time = time_,
      .address = wire::to_address(report.address()),
      .primary_client_count =
          saturate_count(report.report().primary_client_count(), primary_client_count_max),
      .free_slot_count = saturate_count(report.report().free_slot_count(), free_slot_count_max),
      .client_count =
          static_cast<std::uint8_t>(saturate_count(report.report().client_count(), UINT8_MAX)),
      .role = static_cast<Role>(report.report().role())};
  remove_supernode(user);
  ban_times_.erase(member.address.to_integer());
  evaluate_evidence(member, report.report());
  update_witness_candidate(member, report);
  if (member.role == Role::supernode) {
    supernode_indices_[user] = supernodes_.size();
    supernodes_.push_back(member);
    primary_client_count_ += member.primary_client_count;
    client_count_ += member.client_count;
    free_slot_count_ += member.free_slot_count;
    unreachable_count_ += member.is_unreachable ? 1 : 0;
    loopback_count_ += !member.is_unreachable && is_loopback(member.address) ? 1 : 0;
    if (member.free_slot_count > 0) {
      free_slot_report_times_[member.address.to_integer()] = time_;
      latest_supernode_ = member.address;
    }
  }
  if (member.role == Role::supernode || member.role == Role::draining) {
    report_times_[member.address.to_integer()] = time_;
  }
  if (member.role == Role::candidate) {
    candidate_report_times_[user] = time_;
  } else {
    candidate_report_times_.erase(user);
  }
  if (member.role == Role::candidate || member.role == Role::client) {
    std::erase_if(partners_, [&](const Member& partner) { return partner.user == user; });
    partners_.push_back(member);
    if (partners_.size() > partner_count_max) {
      partners_.pop_front();
    }
  }
}

void SupernodePool::update_witness_candidate(const Member& member,
                                             const proto::PoolMember& report) {
  WitnessCandidate candidate;
  if (const auto key = wire::parse_fixed_field<crypto::PublicKey>(report.report().witness_key())) {
    candidate = {.user = member.user,
                 .key = *key,
                 .uplink_kbps = report.report().uplink_kbps(),
                 .state_location = report.report().state_location(),
                 .login_epoch = report.login_epoch()};
  } else if (const WitnessCandidate* known = report.omits_witness_offer()
                                                 ? witness_candidates_.find_candidate(member.user)
                                                 : nullptr) {
    candidate = *known;
  } else {
    return;
  }
  candidate.address = member.address;
  candidate.role = member.is_unreachable ? Role::client : member.role;
  candidate.is_unproven = member.role == Role::client;
  candidate.uptime = uptimes_.get_uptime(member.user);
  candidate.report_time = time_;
  witness_candidates_.add_candidate(candidate);
}

void SupernodePool::abbreviate_report(Random& random, UserId user,
                                      proto::PoolMember& report) const {
  proto::RoleReport& fields = *report.mutable_report();
  const WitnessCandidate* known = witness_candidates_.find_candidate(user);
  if (fields.witness_key().empty() || fields.role() != to_underlying(Role::supernode) ||
      (known != nullptr && as_string_view(known->key) != fields.witness_key()) ||
      random.draw_below(reports_per_witness_offer) == 0) {
    return;
  }
  fields.clear_witness_key();
  fields.clear_uplink_kbps();
  fields.clear_state_location();
  report.clear_login_epoch();
  report.set_omits_witness_offer(true);
}

void SupernodePool::remove_banned_member(UserId user, const Address& address) {
  remove_supernode(user);
  candidate_report_times_.erase(user);
  std::erase_if(partners_, [&](const Member& partner) { return partner.user == user; });
  witness_candidates_.remove_candidate(user);
  ban_times_[address.to_integer()] = time_;
}

void SupernodePool::remove_banned_members(
    const std::function<bool(UserId, const Address&)>& is_banned) {
  std::vector<Member> members = supernodes_;
  members.insert(members.end(), partners_.begin(), partners_.end());
  for (const WitnessCandidate& candidate : witness_candidates_.get_candidates()) {
    members.push_back({.user = candidate.user, .address = candidate.address});
  }
  for (const Member& member : members) {
    if (is_banned(member.user, member.address)) {
      remove_banned_member(member.user, member.address);
    }
  }
}

void SupernodePool::evaluate_evidence(Member& member, const proto::RoleReport& report) {
  if (member.role != Role::client) {
    member.is_established = uptimes_.add_report(time_, member.user) >= established_uptime;
  }
  if (member.role != Role::supernode) {
    return;
  }
  const Standing standing = standings_.add_report(
      time_, member.address, member.is_established,
      {.client_count = report.client_count(),
       .has_free_slots = member.free_slot_count > 0,
       .client_distance = static_cast<ClientDistance>(report.client_distance()),
       .awaits_dial_back = report.dial_back_nonce() != 0},
      client_count_);
  if (standing.is_unreachable) {
    member.is_unreachable = true;
    member.free_slot_count = 0;
  }
  if (standing.is_evicted) {
    uptimes_.erase_entry(member.user);
    // The evidence may be wrong, and an empty pool is certain to carry no call.
    if (!supernodes_.empty()) {
      member.role = Role::draining;
    }
    return;
  }
  if (report.has_audit()) {
    const std::uint32_t client_count = member.is_unreachable ? 0 : report.client_count();
    standings_.add_audit(time_, {member.address, member.is_established, client_count},
                         wire::to_address(report.audit().target()),
                         static_cast<AuditOutcome>(report.audit().outcome()));
  }
}

void SupernodePool::add_complaints(UserId user, const Address& source,
                                   std::span<const Address> supernodes) {
  for (const Address& supernode : supernodes) {
    standings_.add_complaint(time_, supernode, user, source);
  }
}

std::optional<Address> SupernodePool::select_audit_target(UserId auditor,
                                                          std::uint64_t choice) const {
  const auto position = supernode_indices_.find(auditor);
  if (position == supernode_indices_.end()) {
    return std::nullopt;
  }
  const Member& member = supernodes_[position->second];
  for (std::size_t index = 0; index < audit_choice_count; ++index) {
    const Address& target = supernodes_[(choice + index) % supernodes_.size()].address;
    if (target != member.address &&
        standings_.needs_audit(time_, {member.address, member.is_established}, target)) {
      return target;
    }
  }
  return std::nullopt;
}

bool SupernodePool::is_complete() const { return time_ >= supernode_report_lifetime; }

bool SupernodePool::has_admitted_all_clients() const {
  return 4 * free_slot_report_times_.size() >= 3 * std::size_t{get_supernode_count()};
}

Listing SupernodePool::get_listing(const Address& address) const {
  if (ban_times_.contains(address.to_integer())) {
    return Listing::evicted;
  }
  const Listing listing = standings_.get_listing(time_, address);
  const bool is_suspended =
      supernodes_.empty() || (supernodes_.size() == 1 && supernodes_[0].address == address);
  return listing == Listing::evicted && is_suspended ? Listing::listed : listing;
}

void SupernodePool::remove_supernode(UserId user) {
  const auto node = supernode_indices_.extract(user);
  if (node.empty()) {
    return;
  }
  const Member& member = supernodes_[node.mapped()];
  primary_client_count_ -= member.primary_client_count;
  client_count_ -= member.client_count;
  free_slot_count_ -= member.free_slot_count;
  unreachable_count_ -= member.is_unreachable ? 1 : 0;
  loopback_count_ -= !member.is_unreachable && is_loopback(member.address) ? 1 : 0;
  free_slot_report_times_.erase(member.address.to_integer());
  if (node.mapped() + 1 < supernodes_.size()) {
    supernodes_[node.mapped()] = supernodes_.back();
    supernode_indices_[supernodes_.back().user] = node.mapped();
  }
  supernodes_.pop_back();
}

void SupernodePool::expire_reports(std::size_t session_count) {
  established_supernodes_.clear();
  std::size_t established_slot_count = 0;
  for (std::size_t index = supernodes_.size(); index-- > 0;) {
    const Member& member = supernodes_[index];
    if (time_ - member.report_time > supernode_report_lifetime) {
      remove_supernode(member.user);
    } else if (member.is_established && member.free_slot_count > 0 && !is_overdue(member)) {
      established_supernodes_.push_back(member.address);
      established_slot_count += member.free_slot_count;
    }
  }
  if (established_slot_count * sessions_per_established_slot < session_count) {
    established_supernodes_.clear();
  }
  standings_.erase_expired_records(time_);
  if (time_ >= uptime_expiry_time_) {
    uptime_expiry_time_ = time_ + uptime_expiry_interval;
    uptimes_.erase_expired_entries(time_);
  }
  absl::erase_if(report_times_, [&](const auto& entry) {
    return time_ - entry.second > supernode_report_lifetime;
  });
  absl::erase_if(ban_times_,
                 [&](const auto& entry) { return time_ - entry.second > eviction_duration; });
  const Duration cutoff = time_ - partner_report_lifetime;
  absl::erase_if(candidate_report_times_, [&](const auto& entry) { return entry.second < cutoff; });
  std::erase_if(partners_, [&](const Member& partner) { return partner.report_time < cutoff; });
}

bool SupernodePool::is_available(const Address& address) const {
  const auto report = free_slot_report_times_.find(address.to_integer());
  return report != free_slot_report_times_.end() && time_ - report->second <= report_overdue_age;
}

bool SupernodePool::is_available(const WitnessCandidate& candidate) const {
  const Duration age = time_ - candidate.report_time;
  return ((candidate.role == Role::supernode && age <= report_overdue_age) ||
          ((candidate.role == Role::candidate || candidate.is_unproven) &&
           age <= partner_report_lifetime)) &&
         get_listing(candidate.address) != Listing::evicted;
}

// New accounts cost nothing, so they may be most of the pool, and of any uniform draw from it.
void SupernodePool::add_established_supernodes(Random& random, AddressSample& sample) const {
  const std::size_t count = established_supernodes_.size();
  if (count == 0) {
    return;
  }
  const std::size_t size_max = std::min(sample.size() + established_count_min, attachments_max);
  const std::size_t first = random.draw_below(count);
  for (std::size_t index = 0; index < std::min(count, draw_count) && sample.size() < size_max;
       ++index) {
    const Address& address = established_supernodes_[(first + index) % count];
    if (is_available(address) && !shares_failure_domain(sample, address)) {
      sample.push_back(address);
    }
  }
}

AddressSample SupernodePool::sample_supernodes(Random& random,
                                               std::span<const Address> proposed) const {
  absl::InlinedVector<const Member*, draw_count> draws;
  if (supernodes_.size() <= draw_count) {
    for (const Member& member : supernodes_) {
      draws.push_back(&member);
      std::swap(draws.back(), draws[random.draw_below(draws.size())]);
    }
  } else {
    while (draws.size() < draw_count) {
      draws.push_back(&supernodes_[random.draw_below(supernodes_.size())]);
    }
  }
  std::array<absl::InlinedVector<Address, draw_count>, 5> draws_by_rank;
  for (const Member* member : draws) {
    const std::size_t rank = (is_overdue(*member) ? 2 : 0) + (member->free_slot_count == 0 ? 1 : 0);
    draws_by_rank[member->is_unreachable ? 4 : rank].push_back(member->address);
  }
  AddressSample sample;
  for (const Address& address : proposed) {
    if (is_available(address)) {
      extend_sample(sample, {&address, 1});
    }
  }
  add_established_supernodes(random, sample);
  for (const auto& addresses : draws_by_rank) {
    for (const Address& address : addresses) {
      if (sample.size() < attachments_max && !shares_failure_domain(sample, address)) {
        sample.push_back(address);
      }
    }
    extend_sample(sample, addresses);
  }
  // Just after a mass failure, every draw may be a dead supernode that is not yet overdue. A client
  // tries the last entry only if the others fail, so frequent reports attract no clients.
  if (is_available(latest_supernode_) &&
      std::ranges::find(sample, latest_supernode_) == sample.end()) {
    sample.resize(std::min(sample.size(), sample_size_max - 1));
    sample.push_back(latest_supernode_);
  }
  return sample;
}

AddressSample SupernodePool::sample_partners(Random& random, UserId requester) const {
  absl::InlinedVector<std::tuple<bool, bool, std::uint64_t, Address>, partner_count_max> ranking;
  for (const Member& partner : partners_) {
    if (partner.user != requester) {
      ranking.emplace_back(is_overdue(partner), partner.role != Role::candidate, random(),
                           partner.address);
    }
  }
  const std::span best = std::span(ranking).first(std::min(ranking.size(), sample_size_max));
  std::ranges::partial_sort(ranking, ranking.begin() + best.size());
  AddressSample sample;
  for (const auto& partner : best) {
    sample.push_back(std::get<Address>(partner));
  }
  return sample;
}

std::uint32_t SupernodePool::get_supernode_count() const {
  const auto count = static_cast<std::uint32_t>(supernodes_.size());
  return is_complete() ? count : std::max(count, restored_supernode_count_);
}

void SupernodePool::fill_status(ReplicaStatus& status) const {
  status.supernode_count = static_cast<std::uint32_t>(supernodes_.size()) - unreachable_count_;
  status.unreachable_supernode_count = unreachable_count_;
  status.loopback_supernode_count = loopback_count_;
  const bool is_eviction_suspended =
      supernodes_.size() == 1 &&
      standings_.get_listing(time_, supernodes_[0].address) == Listing::evicted;
  status.evicted_supernode_count =
      standings_.get_eviction_count() - (is_eviction_suspended ? 1 : 0);
  status.candidate_count = get_candidate_count();
  status.primary_client_count = primary_client_count_;
  status.free_slot_count = free_slot_count_;
}

proto::PoolSnapshot SupernodePool::create_snapshot() const {
  proto::PoolSnapshot snapshot;
  snapshot.set_supernode_count(get_supernode_count());
  for (const Member& member :
       std::span(supernodes_).first(std::min(supernodes_.size(), snapshot_size_max))) {
    proto::PoolMember& stored = *snapshot.add_supernodes();
    stored.set_user(to_underlying(member.user));
    stored.set_address(member.address.to_integer());
    stored.mutable_report()->set_role(to_underlying(member.role));
  }
  return snapshot;
}

// A restored supernode has no free slots, so those that have reported since are preferred.
void SupernodePool::restore_snapshot(const proto::PoolSnapshot& snapshot) {
  restored_supernode_count_ = snapshot.supernode_count();
  for (const proto::PoolMember& stored : snapshot.supernodes()) {
    add_report(UserId{stored.user()}, stored);
  }
}

}  // namespace cedarline::directory
