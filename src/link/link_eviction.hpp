// Which accepted links a full table gives up.
#pragma once

#include <vector>

#include "link/link_set.hpp"

namespace cedarline::link {

/// An account's quota in a full table. A session needs one link, and a new one after each
/// handshake.
inline constexpr std::size_t links_per_user_max = 4;

/// Returns the sorted ids of `count` of `links`: first those beyond their account's quota, and then
/// those of the IP addresses with the most links. In each, the longest-silent links go first.
std::vector<LinkId> select_evicted_links(std::span<const Link* const> links, std::size_t count);

}  // namespace cedarline::link
