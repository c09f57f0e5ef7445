#pragma once

#include <array>

#include "overlay/environment.hpp"

namespace cedarline::harness {

/// The state directory of a peer that shares its process with others.
class MemoryStateStore final : public overlay::StateStore {
 public:
  std::optional<Bytes> load_record(overlay::StateKey key) override {
    return records_[to_underlying(key)];
  }

  bool store_record(overlay::StateKey key, ByteView record) override {
    records_[to_underlying(key)] = to_bytes(record);
    return true;
  }

 private:
  std::array<std::optional<Bytes>, overlay::state_key_count> records_;
};

}  // namespace cedarline::harness
