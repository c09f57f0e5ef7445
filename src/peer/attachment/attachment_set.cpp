#include "peer/attachment/attachment_set.hpp"

#include <tuple>

#include <absl/algorithm/container.h>

namespace cedarline::peer {

// The set changes rarely, so it keeps no spare capacity.
void AttachmentSet::add_entry(const Attachment& entry) {
  entries_.reserve(entries_.size() + 1);
  entries_.push_back(entry);
}

void AttachmentSet::erase_entry(Address address) {
  std::erase_if(entries_, [&](const Attachment& entry) { return entry.address == address; });
  entries_.shrink_to_fit();
}

Attachment* AttachmentSet::find_entry(const Address& address) {
  const auto entry = std::ranges::find(entries_, address, &Attachment::address);
  return entry == entries_.end() ? nullptr : &*entry;
}

AttachmentSet::Addresses AttachmentSet::get_addresses() const {
  Addresses addresses(entries_.size());
  std::ranges::transform(entries_, addresses.begin(), &Attachment::address);
  return addresses;
}

overlay::AddressList AttachmentSet::get_confirmed_addresses() const {
  overlay::AddressList addresses;
  const auto append_matches = [&](auto predicate) {
    for (const Attachment& entry : entries_) {
      if (entry.is_confirmed() && addresses.size() < attachments_max && predicate(entry)) {
        addresses.push_back(entry.address);
      }
    }
  };
  append_matches([](const Attachment& entry) { return entry.is_primary; });
  append_matches([](const Attachment& entry) { return !entry.is_primary && !entry.is_leaving(); });
  append_matches([](const Attachment& entry) { return !entry.is_primary && entry.is_leaving(); });
  return addresses;
}

bool AttachmentSet::is_usable(const Attachment& entry) const {
  return !entry.is_leaving() && !entry.is_candidate &&
         (!entry.is_overdue ||
          (entry.is_confirmed() && count_entries(&Attachment::is_healthy) > 0));
}

std::size_t AttachmentSet::count_usable_entries() const {
  return count_entries([this](const Attachment& entry) { return is_usable(entry); });
}

bool AttachmentSet::are_all_silent() const {
  return count_entries(&Attachment::is_confirmed) > 1 &&
         std::ranges::all_of(entries_, [](const Attachment& entry) {
           return !entry.is_confirmed() || entry.is_overdue || entry.timeout_count > 0;
         });
}

bool AttachmentSet::needs_primary() const {
  return std::ranges::none_of(entries_, [this](const Attachment& entry) {
    return entry.is_primary_requested && is_usable(entry) &&
           (entry.is_primary || !entry.is_overdue);
  });
}

Attachment* AttachmentSet::select_upgrade() {
  Attachment* best = nullptr;
  for (Attachment& entry : entries_) {
    if (entry.is_healthy() && entry.has_primary_slot &&
        (best == nullptr || entry.load_permille < best->load_permille)) {
      best = &entry;
    }
  }
  return best;
}

const Attachment* AttachmentSet::select_surplus(TimePoint now, std::size_t target_count,
                                                const overlay::AddressList& published) const {
  const auto get_eviction_rank = [&](const Attachment& entry) {
    const bool is_last_locatable = is_locatable(now, entry) && count_locatable_entries(now) == 1;
    return std::tuple(entry.is_overdue, !entry.is_primary_requested, !is_last_locatable,
                      !absl::c_linear_search(published, entry.address), entry.load_permille);
  };
  const auto is_staying = [](const Attachment& entry) {
    return entry.is_confirmed() && !entry.is_leaving();
  };
  const bool has_surplus = count_entries(is_staying) > target_count;
  const Attachment* worst = nullptr;
  for (const Attachment& entry : entries_) {
    if (entry.is_leaving() && !entry.is_primary && count_entries(&Attachment::is_healthy) > 0) {
      return &entry;
    }
    if (has_surplus && is_staying(entry) &&
        (worst == nullptr || get_eviction_rank(entry) > get_eviction_rank(*worst))) {
      worst = &entry;
    }
  }
  return worst;
}

bool AttachmentSet::can_spare(const Attachment& entry) const {
  const auto is_hinted = [this](const Attachment& candidate) {
    return absl::c_linear_search(location_hint, candidate.address);
  };
  return count_entries(&Attachment::is_healthy) >= attachments_max &&
         (!is_hinted(entry) || count_entries(is_hinted) > 1);
}

bool AttachmentSet::is_in_stored_hint(const Attachment& entry) const {
  return !is_hint_proposed && absl::c_linear_search(location_hint, entry.address);
}

bool AttachmentSet::is_locatable(TimePoint now, const Attachment& entry) const {
  return !entry.is_leaving() && !entry.is_overdue &&
         ((entry.is_confirmed() &&
           std::max(entry.attach_time, publication_time) <= now - index_convergence_time) ||
          is_in_stored_hint(entry));
}

std::size_t AttachmentSet::count_locatable_entries(TimePoint now) const {
  return count_entries([&](const Attachment& entry) { return is_locatable(now, entry); });
}

void AttachmentSet::add_notice_holders(TimePoint now) {
  for (Attachment& entry : entries_) {
    entry.holds_notices |= entry.is_confirmed() && is_locatable(now, entry);
  }
}

bool AttachmentSet::has_responsive_notice_holder() const {
  return std::ranges::any_of(
      entries_, [](const Attachment& entry) { return entry.holds_notices && !entry.is_overdue; });
}

}  // namespace cedarline::peer
