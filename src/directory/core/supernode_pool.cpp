#include "directory/core/supernode_pool.hpp"

#include <algorithm>
#include <tuple>

#include "base/failure_domain.hpp"
#include "protocol/directory/location_hint.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

/// Supernodes report at least every 6 s, so one that is silent for longer has probably died.
constexpr Duration report_overdue_age = 7s;
constexpr Duration supernode_report_lifetime = 15s;
/// Candidates report at least every 75 s.
constexpr Duration partner_report_lifetime = 90s;
constexpr std::size_t partner_count_max = 64;
constexpr std::size_t snapshot_size_max = 256;
/// A sample is the better half of the draws, which bounds the bias toward any one supernode.
constexpr std::size_t draw_count = 2 * sample_size_max;

/// Any account can report any counts, so each counts for at most the default capacity in the pool's
/// free slots, and for the clients of which that is the 5% at which `SupernodePoolFull` fires.
constexpr std::uint16_t free_slot_count_max = 400;
constexpr std::uint16_t primary_client_count_max = 20 * free_slot_count_max;

std::uint16_t saturate_count(std::uint32_t count, std::uint16_t count_max) {
  return static_cast<std::uint16_t>(std::min<std::uint32_t>(count, count_max));
}

}  // namespace

void SupernodePool::add_report(UserId user, const proto::PoolMember& report) {
  const Member member{
      .user = user,
      .report_time = time_,
      .address = wire::to_address(report.address()),
      .primary_client_count =
          saturate_count(report.report().primary_client_count(), primary_client_count_max),
      .free_slot_count = saturate_count(report.report().free_slot_count(), free_slot_count_max),
      .role = static_cast<Role>(report.report().role())};
  remove_supernode(user);
  if (member.role == Role::supernode) {
    supernode_indices_[user] = supernodes_.size();
    supernodes_.push_back(member);
    primary_client_count_ += member.primary_client_count;
    free_slot_count_ += member.free_slot_count;
    if (member.free_slot_count > 0) {
      free_slot_report_times_[member.address.to_integer()] = time_;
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

void SupernodePool::remove_supernode(UserId user) {
  const auto node = supernode_indices_.extract(user);
  if (node.empty()) {
    return;
  }
  primary_client_count_ -= supernodes_[node.mapped()].primary_client_count;
  free_slot_count_ -= supernodes_[node.mapped()].free_slot_count;
  free_slot_report_times_.erase(supernodes_[node.mapped()].address.to_integer());
  if (node.mapped() + 1 < supernodes_.size()) {
    supernodes_[node.mapped()] = supernodes_.back();
    supernode_indices_[supernodes_.back().user] = node.mapped();
  }
  supernodes_.pop_back();
}

void SupernodePool::expire_reports() {
  for (std::size_t index = supernodes_.size(); index-- > 0;) {
    if (time_ - supernodes_[index].report_time > supernode_report_lifetime) {
      remove_supernode(supernodes_[index].user);
    }
  }
  absl::erase_if(report_times_, [&](const auto& entry) {
    return time_ - entry.second > supernode_report_lifetime;
  });
  const Duration cutoff = time_ - partner_report_lifetime;
  absl::erase_if(candidate_report_times_, [&](const auto& entry) { return entry.second < cutoff; });
  std::erase_if(partners_, [&](const Member& partner) { return partner.report_time < cutoff; });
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
  std::array<absl::InlinedVector<Address, draw_count>, 4> draws_by_rank;
  for (const Member* member : draws) {
    const bool is_overdue = time_ - member->report_time > report_overdue_age;
    const std::size_t rank = (is_overdue ? 2 : 0) + (member->free_slot_count == 0 ? 1 : 0);
    draws_by_rank[rank].push_back(member->address);
  }
  AddressSample sample;
  for (const Address& address : proposed) {
    const auto report = free_slot_report_times_.find(address.to_integer());
    if (report != free_slot_report_times_.end() && time_ - report->second <= report_overdue_age) {
      extend_sample(sample, {&address, 1});
    }
  }
  for (const auto& addresses : draws_by_rank) {
    for (const Address& address : addresses) {
      if (sample.size() < attachments_max && !shares_failure_domain(sample, address)) {
        sample.push_back(address);
      }
    }
    extend_sample(sample, addresses);
  }
  return sample;
}

AddressSample SupernodePool::sample_partners(Random& random, UserId requester) const {
  absl::InlinedVector<std::tuple<bool, bool, std::uint64_t, Address>, partner_count_max> ranking;
  for (const Member& partner : partners_) {
    if (partner.user != requester) {
      ranking.emplace_back(time_ - partner.report_time > report_overdue_age,
                           partner.role != Role::candidate, random(), partner.address);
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
  return time_ < supernode_report_lifetime ? std::max(count, restored_supernode_count_) : count;
}

void SupernodePool::fill_status(ReplicaStatus& status) const {
  status.supernode_count = static_cast<std::uint32_t>(supernodes_.size());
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
