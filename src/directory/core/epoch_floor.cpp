#include "directory/core/epoch_floor.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// For a wall clock that has not advanced: more sign-ins than a user makes between two restores.
constexpr std::uint32_t floor_increment = 1'000'000;
constexpr std::uint64_t offset_key_number = 1;

}  // namespace

std::uint32_t load_epoch_floor(KeyValueStore& store) {
  const auto value = store.get_value(encode_store_key(KeyPrefix::epoch_floor, 0));
  return value ? open_versioned_value(*value, "the epoch floor").read<std::uint32_t>() : 0;
}

void raise_epoch_floor(KeyValueStore& store, std::uint32_t loss_time) {
  const std::uint32_t floor = load_epoch_floor(store);
  wire::Writer value;
  value.write(format_version, loss_time > floor ? loss_time : floor + floor_increment);
  store.put_value(encode_store_key(KeyPrefix::epoch_floor, 0), value.get_view());
}

std::uint32_t load_version_offset(KeyValueStore& store) {
  const auto value = store.get_value(encode_store_key(KeyPrefix::epoch_floor, offset_key_number));
  return value ? open_versioned_value(*value, "the version offset").read<std::uint32_t>() : 0;
}

void raise_version_offset(KeyValueStore& store) {
  wire::Writer value;
  value.write(format_version, load_epoch_floor(store));
  store.put_value(encode_store_key(KeyPrefix::epoch_floor, offset_key_number), value.get_view());
}

}  // namespace cedarline::directory
