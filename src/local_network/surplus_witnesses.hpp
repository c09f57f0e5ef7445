// The witness keys of supernodes that an earlier run of `up` started, and this run does not.
#pragma once

#include "base/bytes.hpp"
#include "local_network/layout.hpp"

namespace cedarline::local_network {

/// Erases those keys, except in a state directory that a process uses. Returns the signed notices
/// of this and earlier erasures, without which a roster would wait for its absent members.
std::vector<Bytes> erase_surplus_witnesses(const Layout& layout);

}  // namespace cedarline::local_network
