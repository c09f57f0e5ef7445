#pragma once

#include <array>
#include <map>

#include "base/lazy.hpp"
#include "overlay/environment.hpp"

namespace cedarline::harness {

/// The state directory of a peer that shares its process with others.
class MemoryStateStore final : public overlay::StateStore {
 public:
  /// `location` tells hosts apart.
  explicit MemoryStateStore(std::uint64_t location = 0) : location_(location) {}

  overlay::StateIdentity get_identity() const override { return {.location = location_}; }
  std::optional<Bytes> load_record(overlay::StateKey key) override;
  bool store_record(overlay::StateKey key, ByteView record) override;
  bool store_shared_record(overlay::StateKey key,
                           const std::shared_ptr<const overlay::EncodableRecord>& record) override;

 private:
  std::size_t get_offset(overlay::StateKey key) const;

  std::uint64_t location_;
  std::shared_ptr<const overlay::EncodableRecord> contacts_;
  /// The other small records, in order of key. They share one allocation.
  Bytes records_;
  std::array<std::uint16_t, overlay::state_key_count> sizes_{};
  Lazy<std::map<overlay::StateKey, Bytes>> large_records_;
  std::array<bool, overlay::state_key_count> is_stored_{};
};

}  // namespace cedarline::harness
