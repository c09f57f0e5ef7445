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
  double count = 0;
  double client_count = 0;
  double target_count = 0;
  double shortage_count = 0;
  double used_kbps = 0;
  double uplink_kbps = 0;
  const auto add_load = [&](const std::optional<PoolLoad>& load) {
    if (load) {
      ++count;
      client_count += load->slot_load * load->target_count;
      target_count += load->target_count;
      shortage_count += load->shortage_slot_load * load->target_count;
      used_kbps += load->uplink_utilization * load->uplink_kbps;
      uplink_kbps += load->uplink_kbps;
    }
  };
  add_load(own_load);
  std::ranges::for_each(entries_, add_load, &Entry::load);
  if (count == 0) {
    return {};
  }
  return {.slot_load = client_count / target_count,
          .uplink_utilization = used_kbps / uplink_kbps,
          .uplink_kbps = static_cast<std::uint32_t>(uplink_kbps / count),
          .target_count = target_count / count,
          .shortage_slot_load = shortage_count / target_count};
}

std::optional<Address> PoolView::select_relay(Random& random) const {
  std::optional<Address> selected;
  double weight_sum = 0;
  for (const Entry& entry : entries_) {
    if (entry.load) {
      // Standbys count as load, so a relay that looks full may still admit a call.
      const double weight =
          std::max(1 - entry.load->uplink_utilization, 0.1) * entry.load->uplink_kbps;
      weight_sum += weight;
      selected = random.draw_bernoulli(weight / weight_sum) ? entry.address : selected;
    }
  }
  return selected;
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
