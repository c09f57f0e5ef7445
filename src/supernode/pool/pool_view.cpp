#include "supernode/pool/pool_view.hpp"

#include <algorithm>

namespace cedarline::supernode {

void PoolView::merge_entry(const Entry& entry) {
  if (const auto known = std::ranges::find(entries_, entry.address, &Entry::address);
      known != entries_.end()) {
    if (known->update_time > entry.update_time) {
      return;
    }
    entries_.erase(known);
  }
  entries_.reserve(entries_max + 1);
  entries_.insert(
      std::ranges::upper_bound(entries_, entry.update_time, std::greater{}, &Entry::update_time),
      entry);
  if (entries_.size() > entries_max) {
    entries_.pop_back();
  }
}

void PoolView::erase_expired_entries(TimePoint now) {
  while (!entries_.empty() && now - entries_.back().update_time > entry_lifetime) {
    entries_.pop_back();
  }
}

bool PoolView::contains_address(const Address& address) const {
  return std::ranges::find(entries_, address, &Entry::address) != entries_.end();
}

std::size_t PoolView::count_live_entries() const {
  return std::ranges::count_if(entries_, [](const Entry& entry) { return entry.load.has_value(); });
}

PoolLoad PoolView::compute_mean_load(const std::optional<PoolLoad>& own_load) const {
  PoolLoad sum = own_load.value_or(PoolLoad{});
  double count = own_load ? 1 : 0;
  for (const Entry& entry : entries_) {
    if (entry.load) {
      sum.slot_load += entry.load->slot_load;
      sum.uplink_utilization += entry.load->uplink_utilization;
      ++count;
    }
  }
  count = std::max(count, 1.0);
  return {sum.slot_load / count, sum.uplink_utilization / count};
}

std::vector<PoolView::Entry> PoolView::sample_entries(Random& random, std::size_t count) const {
  std::vector<Entry> sample = entries_;
  std::erase_if(sample, [](const Entry& entry) { return !entry.load; });
  count = std::min(count, sample.size());
  for (std::size_t index = 0; index < count; ++index) {
    std::swap(sample[index], sample[index + random.draw_below(sample.size() - index)]);
  }
  sample.resize(count);
  return sample;
}

std::vector<Address> PoolView::sample_addresses(Random& random, std::size_t count) const {
  const auto entries = sample_entries(random, count);
  std::vector<Address> addresses(entries.size());
  std::ranges::transform(entries, addresses.begin(), &PoolView::Entry::address);
  return addresses;
}

std::vector<PoolView::Entry> PoolView::select_referrals(Random& random, std::size_t count) const {
  std::vector<Entry> sample = sample_entries(random, 2 * count);
  std::ranges::sort(sample, {}, [](const Entry& entry) {
    return std::pair(!entry.load->has_primary_slot, entry.load->slot_load);
  });
  sample.resize(std::min(count, sample.size()));
  return sample;
}

}  // namespace cedarline::supernode
