#include "peer/attachment/supernode_cache.hpp"

#include <algorithm>

#include "base/failure_domain.hpp"
#include "protocol/attachment/protocol.hpp"
#include "protocol/witness/roster.hpp"

namespace cedarline::peer {
namespace {

constexpr std::uint8_t format_version = 1;
constexpr Duration store_interval = 1min;

bool contains_address(std::span<const Address> addresses, const Address& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

}  // namespace

SupernodeCache::SupernodeCache(overlay::StateStore& store) : store_(store) {
  const Bytes record = store.load_record(overlay::StateKey::supernode_cache).value_or(Bytes{});
  wire::Reader reader(record);
  if (reader.read<std::uint8_t>() != format_version) {
    return;
  }
  // A zero address ends the supernodes.
  for (Address address; (address = reader.read_address()) != Address{} && reader.is_valid();) {
    if (entries_.size() < entries_max) {
      entries_.push_back({address});
    }
  }
  while (reader.get_remaining_size() >= witness::tagged_address_size &&
         candidates_.size() < candidates_max) {
    const std::optional<Address> address = witness::read_tagged_address(reader);
    if (!address) {
      break;
    }
    candidates_.push_back(*address);
  }
}

void SupernodeCache::add_candidate(const Address& address) {
  if (const auto* known = std::ranges::find(candidates_, address); known != candidates_.end()) {
    candidates_.erase(known);
  } else {
    is_modified_ = true;
    candidates_.resize(std::min(candidates_.size(), candidates_max - 1));
  }
  candidates_.insert(candidates_.begin(), address);
}

void SupernodeCache::erase_candidate(const Address& address) {
  candidates_.erase(std::ranges::remove(candidates_, address).begin(), candidates_.end());
}

std::optional<Address> SupernodeCache::select_candidate(std::span<const Address> held) {
  auto* candidate = std::ranges::find_if(
      candidates_, [&](const Address& address) { return !contains_address(held, address); });
  if (candidate == candidates_.end()) {
    return std::nullopt;
  }
  std::rotate(candidate, std::next(candidate), candidates_.end());
  return candidates_.back();
}

SupernodeCache::Deferral SupernodeCache::get_deferral(const Address& address) const {
  const auto deferral = std::ranges::find(*deferrals_, address, &Deferral::address);
  return deferral == deferrals_->end() ? Deferral{address} : *deferral;
}

TimePoint SupernodeCache::get_due_time(const Address& address) const {
  const Deferral deferral = get_deferral(address);
  return is_fallback_allowed_ ? deferral.earliest_time : deferral.retry_time;
}

void SupernodeCache::erase_deferral(const Address& address) {
  deferrals_.erase_if([&](const Deferral& deferral) { return deferral.address == address; });
}

void SupernodeCache::erase_deferrals_until(TimePoint time) {
  deferrals_.erase_if([&](const Deferral& deferral) { return deferral.retry_time <= time; });
}

void SupernodeCache::add_supernodes(TimePoint now, std::span<const Address> addresses) {
  for (std::size_t index = addresses.size(); index-- > 0;) {
    Entry entry{addresses[index]};
    if (const auto* known = std::ranges::find(entries_, entry.address, &Entry::address);
        known != entries_.end()) {
      entry = get_retry_time(entry.address) > now ? *known : entry;
      entries_.erase(known);
    } else {
      is_modified_ = true;
      evict_entry(now);
    }
    entries_.insert(entries_.begin(), entry);
  }
}

// A supernode that drops traffic is lightly loaded and often recommended, so its long deferral must
// outlast the turnover of the cache. Such entries take at most half of it.
void SupernodeCache::evict_entry(TimePoint now) {
  if (entries_.size() < entries_max) {
    return;
  }
  const auto older_half_end = entries_.rbegin() + entries_max / 2;
  const auto victim = std::find_if(entries_.rbegin(), older_half_end, [&](const Entry& entry) {
    return get_retry_time(entry.address) <= now + attachment::retry_after_max;
  });
  const auto* evicted = std::prev(victim == older_half_end ? entries_.end() : victim.base());
  erase_deferral(evicted->address);
  entries_.erase(evicted);
}

void SupernodeCache::defer_supernode(const Address& address, TimePoint retry_time) {
  extend_deferral({.address = address, .earliest_time = retry_time, .retry_time = retry_time});
}

void SupernodeCache::deprioritize_supernode(const Address& address, TimePoint end_time) {
  extend_deferral({.address = address, .retry_time = end_time});
}

void SupernodeCache::extend_deferral(const Deferral& deferral) {
  if (auto* entry = std::ranges::find(entries_, deferral.address, &Entry::address);
      entry != entries_.end()) {
    entry->is_deferred = true;
    const Deferral previous = get_deferral(deferral.address);
    erase_deferral(deferral.address);
    deferrals_.get_mutable().push_back({deferral.address,
                                        std::max(previous.earliest_time, deferral.earliest_time),
                                        std::max(previous.retry_time, deferral.retry_time)});
    std::rotate(entry, std::next(entry), entries_.end());
  }
}

void SupernodeCache::cancel_short_deferrals(TimePoint now) {
  for (Entry& entry : entries_) {
    if (get_retry_time(entry.address) <= now + attachment::retry_after_max) {
      entry.is_deferred = false;
    }
  }
  erase_deferrals_until(now + attachment::retry_after_max);
}

std::optional<Address> SupernodeCache::select_supernode(TimePoint now,
                                                        std::span<const Address> held,
                                                        bool prefers_new_domain) const {
  std::optional<Address> in_held_domain;
  std::optional<Address> fallback;
  for (const Entry& entry : entries_) {
    if (get_due_time(entry.address) > now || contains_address(held, entry.address)) {
      continue;
    }
    if (get_retry_time(entry.address) > now) {
      fallback = fallback.value_or(entry.address);
    } else if (prefers_new_domain && shares_failure_domain(held, entry.address)) {
      in_held_domain = in_held_domain.value_or(entry.address);
    } else {
      return entry.address;
    }
  }
  return in_held_domain ? in_held_domain : fallback;
}

overlay::AddressList SupernodeCache::get_first_supernodes() const {
  overlay::AddressList addresses;
  for (const Entry& entry : entries_) {
    if (addresses.size() < attachments_max && !shares_failure_domain(addresses, entry.address)) {
      addresses.push_back(entry.address);
    }
  }
  return addresses;
}

TimePoint SupernodeCache::get_next_retry_time(std::span<const Address> held) const {
  TimePoint retry_time = no_deadline;
  for (const Entry& entry : entries_) {
    if (!contains_address(held, entry.address)) {
      retry_time = std::min(retry_time, get_due_time(entry.address));
    }
  }
  return retry_time;
}

std::vector<Address> SupernodeCache::sample_supernodes(Random& random, std::size_t count) const {
  std::vector<Entry> shuffled(entries_.begin(), entries_.end());
  std::shuffle(shuffled.begin(), shuffled.end(), random);
  std::ranges::partition(shuffled, std::logical_not{}, &Entry::is_deferred);
  shuffled.resize(std::min(count, shuffled.size()));
  std::vector<Address> sample(shuffled.size());
  std::ranges::transform(shuffled, sample.begin(), &Entry::address);
  return sample;
}

void SupernodeCache::store_if_due(TimePoint now,
                                  absl::FunctionRef<std::optional<Address>()> select_first) {
  erase_deferrals_until(now);
  if (!is_modified_ || now < next_store_time_) {
    return;
  }
  is_modified_ =
      !store_.store_record(overlay::StateKey::supernode_cache, encode_record(select_first()));
  next_store_time_ = now + store_interval;
}

// The entries still count as changed, so that the first attachment stores its order.
void SupernodeCache::commit_entries(TimePoint now, TimePoint deadline,
                                    const std::function<void(TimePoint now)>& callback) {
  if (!is_modified_) {
    callback(now);
    return;
  }
  store_.commit_record(now, overlay::StateKey::supernode_cache, encode_record(std::nullopt),
                       deadline,
                       [callback](TimePoint time, const Result<>& /*result*/) { callback(time); });
}

Bytes SupernodeCache::encode_record(std::optional<Address> first) const {
  wire::Writer record;
  record.write(format_version);
  if (first) {
    record.write(*first);
  }
  for (const Entry& entry : entries_) {
    if (entry.address != first) {
      record.write(entry.address);
    }
  }
  if (!candidates_.empty()) {
    record.write(Address{});
  }
  for (const Address& candidate : candidates_) {
    witness::write_tagged_address(record, candidate);
  }
  return to_bytes(record.get_view());
}

}  // namespace cedarline::peer
