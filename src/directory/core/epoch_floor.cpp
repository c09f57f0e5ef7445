#include "directory/core/epoch_floor.hpp"

#include <algorithm>

#include "base/ids.hpp"
#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// For a wall clock that has not advanced: more sign-ins than a user makes between two restores.
constexpr std::uint32_t floor_increment = 1'000'000;

enum class FloorKey : std::uint8_t {
  epoch_floor,
  minimum_offset,
  latest_offset,
  previous_offset,
  first_lost_position,
  history_start_time
};

std::uint32_t load_floor(KeyValueStore& store, FloorKey key) {
  const auto value = store.get_value(encode_store_key(KeyPrefix::epoch_floor, to_underlying(key)));
  return value ? open_versioned_value(*value, "the epoch floor").read<std::uint32_t>() : 0;
}

void put_floor(KeyValueStore& store, FloorKey key, std::uint32_t floor) {
  wire::Writer value;
  value.write(format_version, floor);
  store.put_value(encode_store_key(KeyPrefix::epoch_floor, to_underlying(key)), value.get_view());
}

}  // namespace

std::uint32_t load_epoch_floor(KeyValueStore& store) {
  return load_floor(store, FloorKey::epoch_floor);
}

void raise_epoch_floor(KeyValueStore& store, std::uint32_t loss_time) {
  const std::uint32_t floor = load_epoch_floor(store);
  put_floor(store, FloorKey::epoch_floor, loss_time > floor ? loss_time : floor + floor_increment);
}

HistoryStart load_history_start(KeyValueStore& store) {
  const std::uint32_t unix_time = load_floor(store, FloorKey::history_start_time);
  return {unix_time, unix_time != 0 ? load_epoch_floor(store) : 0};
}

void record_history_start(KeyValueStore& store, std::int64_t unix_time) {
  put_floor(store, FloorKey::history_start_time,
            static_cast<std::uint32_t>(std::clamp<std::int64_t>(unix_time, 1, UINT32_MAX)));
}

VersionOffsets load_version_offsets(KeyValueStore& store) {
  const std::uint32_t minimum = load_floor(store, FloorKey::minimum_offset);
  return {minimum,
          std::max(minimum, load_floor(store, FloorKey::latest_offset)),
          {load_floor(store, FloorKey::previous_offset),
           load_floor(store, FloorKey::first_lost_position)}};
}

void record_loss_cut(KeyValueStore& store, Revision marker_revision) {
  put_floor(store, FloorKey::previous_offset, load_version_offsets(store).latest);
  put_floor(store, FloorKey::first_lost_position, get_log_position(to_underlying(marker_revision)));
}

void raise_minimum_version_offset(KeyValueStore& store) {
  put_floor(store, FloorKey::minimum_offset, load_epoch_floor(store));
}

void raise_version_offset(KeyValueStore& store) {
  put_floor(store, FloorKey::latest_offset, load_epoch_floor(store));
}

}  // namespace cedarline::directory
