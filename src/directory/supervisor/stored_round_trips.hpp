#pragma once

#include <filesystem>
#include <map>

#include "base/time.hpp"
#include "directory/supervisor/guarded.hpp"

namespace cedarline::directory {

/// The last known round trip to each replica. A member that starts while a distant replica is down
/// still needs an election timeout that suits it. The file is only a hint. Thread-safe.
class StoredRoundTrips {
 public:
  explicit StoredRoundTrips(std::filesystem::path path);

  /// Returns 0 if it is unknown.
  Duration get_rtt(std::uint32_t replica_index) const { return rtts_.load()[replica_index]; }
  /// Writes the file if `rtt` differs much from the stored one. Only one thread may call it.
  void update_rtt(std::uint32_t replica_index, Duration rtt);

 private:
  const std::filesystem::path path_;
  Guarded<std::map<std::uint32_t, Duration>> rtts_;
};

}  // namespace cedarline::directory
