// The permits that a witness has signed, as far as fences need them. It is not stored: a witness
// that has restarted waits as if it had just signed for everybody in its SignatureMarks.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "protocol/directory/directive.hpp"

namespace cedarline::witness {

class PermitLog {
 public:
  /// The log keeps at least this many of the latest users, and at most twice as many.
  static constexpr std::size_t generation_size = 100'000;

  struct Entry {
    TimePoint signature_time = TimePoint::min();
    /// signature_time when the floor last rose. Later signatures name no lower epoch.
    TimePoint fenced_signature_time = TimePoint::min();
    /// The latest first.
    absl::InlinedVector<UserId, directory::fence_parties_max> parties;
  };

  void add_signature(TimePoint now, UserId user, UserId party);
  void handle_floor_raised(UserId user);
  /// Returns null if the log has no permit of `user`.
  Entry* find_entry(UserId user);

 private:
  absl::flat_hash_map<UserId, Entry> current_;
  absl::flat_hash_map<UserId, Entry> previous_;
};

}  // namespace cedarline::witness
