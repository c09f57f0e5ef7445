#pragma once

#include <atomic>
#include <cstdint>

namespace cedarline::link {

/// The payloads above payload_size_max that this process has dropped. Only a modified peer can
/// cause one, so any test or simulation with one fails.
inline std::atomic<std::uint64_t> oversized_payload_count = 0;

}  // namespace cedarline::link
