#pragma once

#include <atomic>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "base/application_version.hpp"
#include "base/ids.hpp"
#include "directory/core/storage.hpp"
#include "protocol/directory/admin.hpp"

namespace cedarline::directory {

/// What the operator has set for the whole network, in the replicated store.
class NetworkSettings {
 public:
  static constexpr int ban_count_max = 10'000;
  static constexpr int identity_key_count_max = 16;

  explicit NetworkSettings(KeyValueStore& store);

  const proto::Settings& get_values() const { return values_; }
  /// Whether the peer of `user` at `address` must take no role in the overlay.
  bool is_banned(UserId user, const Address& address) const;
  /// It needs no lock.
  bool accepts_version(ApplicationVersion version) const {
    return to_underlying(version) >= minimum_version_;
  }

  /// Takes the operations that name no account. An error changes nothing.
  Result<> apply_operation(const proto::AdminOperation& operation);

 private:
  Result<> change_values(const proto::AdminOperation& operation);
  void index_values();

  KeyValueStore& store_;
  proto::Settings values_;
  std::atomic<std::uint64_t> minimum_version_ = 0;
  absl::flat_hash_set<UserId> banned_users_;
  /// The first and the last address of each range. They are sorted, and do not overlap.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> banned_ranges_;
};

}  // namespace cedarline::directory
