#include "supernode/pool/gossip_filter.hpp"

#include "supernode/pool/pool_view.hpp"

namespace cedarline::supernode {
namespace {

using directory::Listing;

/// A listing is asked for again at half this age, which bounds how long an evicted supernode stays.
constexpr Duration listing_lifetime = 60s;
/// The first role report of a new supernode may have been late.
constexpr Duration unknown_listing_lifetime = 10s;
constexpr Duration distrust_duration = 10min;
/// Over two intervals of role reports.
constexpr Duration sample_lifetime = 12s;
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

bool GossipFilter::checks_introducers(TimePoint now) const {
  return !is_pool_small_ && now <= sample_time_ + sample_lifetime;
}

bool GossipFilter::admit_introducer(TimePoint now, const Address& sender) const {
  return !distrust_times_.contains(sender) && !is_evicted(sender) &&
         (!checks_introducers(now) || find_listing(sender) == Listing::listed);
}

std::optional<Listing> GossipFilter::find_listing(const Address& address) const {
  const auto entry = listings_.find(address);
  return entry == listings_.end() ? std::nullopt : std::optional(entry->second.listing);
}

bool GossipFilter::needs_listing(TimePoint now, const Address& address) const {
  const auto entry = listings_.find(address);
  return entry == listings_.end() || now - entry->second.time > listing_lifetime / 2;
}

std::vector<Address> GossipFilter::list_stale_evictions(TimePoint now) const {
  std::vector<Address> addresses;
  for (const auto& [address, entry] : listings_) {
    if (entry.listing == Listing::evicted && needs_listing(now, address)) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

void GossipFilter::set_listing(TimePoint now, const Address& address, Listing listing) {
  listings_[address] = {listing, now};
}

void GossipFilter::distrust_introducer(TimePoint now, const Address& introducer) {
  distrust_times_[introducer] = now;
}

bool GossipFilter::is_disproved(const Address& address, const Address& introducer) const {
  const std::optional<Listing> listing = find_listing(address);
  return listing == Listing::evicted ||
         (introducer != Address{} &&
          (listing ? listing == Listing::unknown : distrust_times_.contains(introducer)));
}

bool GossipFilter::admit_address(const Address& address) {
  if (find_listing(address).value_or(Listing::listed) != Listing::listed) {
    return false;
  }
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
  sample_time_ = now;
  for (const Address& address : supernodes) {
    set_listing(now, address, Listing::listed);
    confirm_address(now, address);
  }
}

void GossipFilter::erase_expired_entries(TimePoint now) {
  absl::erase_if(senders_, [&](const auto& entry) {
    return now - entry.second.address_time > large_pool_merge_interval;
  });
  absl::erase_if(listings_, [&](const auto& entry) {
    return now - entry.second.time >
           (entry.second.listing == Listing::unknown ? unknown_listing_lifetime : listing_lifetime);
  });
  absl::erase_if(distrust_times_,
                 [&](const auto& entry) { return now - entry.second > distrust_duration; });
  absl::erase_if(confirmation_times_,
                 [&](const auto& entry) { return now - entry.second > confirmation_lifetime; });
}

}  // namespace cedarline::supernode
