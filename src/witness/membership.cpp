#include "witness/membership.hpp"

#include <algorithm>

namespace cedarline::witness {
namespace {

/// Bounds what a renewal after an outage loses of its lease.
constexpr Duration nonce_lifetime = 2 * lease_renewal_interval;
constexpr std::size_t early_pages_max = 32;

}  // namespace

std::uint64_t Lease::offer_nonce(TimePoint now, Random& random) {
  if (nonce_ == 0 || now - nonce_time_ > nonce_lifetime) {
    nonce_ = random() | 1;
    nonce_time_ = now;
  }
  return nonce_;
}

void Lease::handle_renewal(std::uint64_t nonce, bool is_provisional) {
  if (nonce != 0 && nonce == nonce_) {
    short_expiry_ = nonce_time_ + short_lease_lifetime;
    expiry_ = is_provisional ? short_expiry_ : nonce_time_ + lease_lifetime;
    nonce_ = 0;
  }
}

std::optional<std::uint64_t> TableDownload::add_page(const UserRange& range,
                                                     std::uint64_t position) {
  if (early_pages_.size() == early_pages_max) {
    early_pages_.erase(early_pages_.begin());
  }
  early_pages_.push_back({range, position});
  while (true) {
    const auto page = std::ranges::find_if(
        early_pages_, [this](const Page& other) { return other.range.contains(remaining_.first); });
    if (page == early_pages_.end()) {
      std::erase_if(early_pages_,
                    [this](const Page& other) { return other.range.last < remaining_.first; });
      return std::nullopt;
    }
    position_ = std::min(position_, page->position);
    if (page->range.last >= remaining_.last) {
      return position_;
    }
    remaining_.first = UserId{to_underlying(page->range.last) + 1};
  }
}

}  // namespace cedarline::witness
