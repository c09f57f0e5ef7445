#include "directory/core/epoch_floor.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// More sign-ins than a user makes between two restores.
constexpr std::uint32_t floor_increment = 1'000'000;

}  // namespace

std::uint32_t load_epoch_floor(KeyValueStore& store) {
  const auto value = store.get_value(encode_store_key(KeyPrefix::epoch_floor, 0));
  return value ? open_versioned_value(*value, "the epoch floor").read<std::uint32_t>() : 0;
}

void raise_epoch_floor(KeyValueStore& store) {
  wire::Writer value;
  value.write(format_version, load_epoch_floor(store) + floor_increment);
  store.put_value(encode_store_key(KeyPrefix::epoch_floor, 0), value.get_view());
}

}  // namespace cedarline::directory
