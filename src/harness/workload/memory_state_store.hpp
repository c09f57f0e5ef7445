#pragma once

#include <array>

#include "overlay/environment.hpp"

namespace cedarline::harness {

/// The state directory of a peer that shares its process with others.
class MemoryStateStore final : public overlay::StateStore {
 public:
  std::optional<Bytes> load_record(overlay::StateKey key) override {
    const overlay::SharedBytes& record = records_[to_underlying(key)];
    return record ? std::optional(*record) : std::nullopt;
  }

  bool store_record(overlay::StateKey key, ByteView record) override {
    return store_shared_record(key, std::make_shared<const Bytes>(to_bytes(record)));
  }

  overlay::SharedBytes load_shared_record(overlay::StateKey key) override {
    return records_[to_underlying(key)];
  }

  bool store_shared_record(overlay::StateKey key, const overlay::SharedBytes& record) override {
    records_[to_underlying(key)] = record;
    return true;
  }

 private:
  std::array<overlay::SharedBytes, overlay::state_key_count> records_;
};

}  // namespace cedarline::harness
