#include "supernode/pool/gossip_filter.hpp"

#include "supernode/pool/pool_view.hpp"

namespace cedarline::supernode {
namespace {

/// Gossip and the directory's samples confirm about three addresses a second.
constexpr std::uint32_t small_pool_size_max = 32;
constexpr Duration confirmation_lifetime = 30s;
/// One supernode chooses a given partner once in twice as many seconds as the pool has members.
constexpr Duration small_pool_merge_interval = 5s;
constexpr Duration large_pool_merge_interval = 60s;
/// Far above the senders of an honest pool, of which one arrives every 2 s.
constexpr std::size_t senders_max = 4096;

}  // namespace

GossipFilter::Verdict GossipFilter::admit_request(TimePoint now, UserId account,
                                                  const Address& address) {
  const auto known = senders_.find(account);
  if (known == senders_.end()) {
    if (senders_.size() >= senders_max) {
      return Verdict::nothing;
    }
    senders_[account] = {address, now, now};
    return Verdict::all_entries;
  }
  Sender& sender = known->second;
  // An account has one entry of its own, whatever the number of its addresses.
  if (sender.address != address && now - sender.address_time < PoolView::entry_lifetime) {
    return Verdict::nothing;
  }
  sender.address = address;
  sender.address_time = now;
  if (now - sender.merge_time <
      (is_pool_small_ ? small_pool_merge_interval : large_pool_merge_interval)) {
    return Verdict::own_entry;
  }
  sender.merge_time = now;
  return Verdict::all_entries;
}

bool GossipFilter::admit_address(const Address& address) {
  if (!is_pool_small_ || confirmation_times_.contains(address)) {
    return true;
  }
  // The first entry of an exchange is the newest.
  unconfirmed_ = unconfirmed_.value_or(address);
  return false;
}

void GossipFilter::confirm_address(TimePoint now, const Address& address) {
  if (is_pool_small_) {
    confirmation_times_[address] = now;
  }
}

void GossipFilter::set_directory_sample(TimePoint now, std::uint32_t supernode_count,
                                        std::span<const Address> supernodes) {
  is_pool_small_ = supernode_count <= small_pool_size_max;
  for (const Address& address : supernodes) {
    confirm_address(now, address);
  }
}

void GossipFilter::erase_expired_entries(TimePoint now) {
  absl::erase_if(senders_, [&](const auto& entry) {
    return now - entry.second.address_time > large_pool_merge_interval;
  });
  absl::erase_if(confirmation_times_,
                 [&](const auto& entry) { return now - entry.second > confirmation_lifetime; });
}

}  // namespace cedarline::supernode
