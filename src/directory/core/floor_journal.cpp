#include "directory/core/floor_journal.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// Bounds the time for which one update holds the state's lock to about 0.1 ms.
constexpr std::uint64_t scanned_floors_max = 65'536;

}  // namespace

FloorJournal::FloorJournal(KeyValueStore& store, std::size_t size_max)
    : store_(store), size_max_(size_max) {
  const std::array prefix{to_underlying(KeyPrefix::floor)};
  store.scan_prefix(prefix, [this](ByteView key, ByteView value) {
    if (floors_.empty()) {
      first_position_ = get_key_number(key);
    }
    wire::Reader reader = open_versioned_value(value, "a floor");
    floors_.push_back({reader.read<UserId>(), reader.read<std::uint32_t>(),
                       reader.read<std::uint32_t>(), reader.read<std::uint32_t>()});
    if (reader.get_remaining_size() > 0) {
      floors_.back().invisibility_version = reader.read<InvisibilityVersion>();
    }
    check_stored_value(reader.is_complete() && get_key_number(key) == get_position(), "a floor");
  });
}

std::uint64_t FloorJournal::add_floor(const Floor& floor) {
  floors_.push_back(floor);
  wire::Writer value;
  value.write(format_version, floor.user, floor.login_epoch, floor.installation_tag,
              floor.list_version);
  if (floor.invisibility_version != InvisibilityVersion{}) {
    value.write(floor.invisibility_version);
  }
  store_.put_value(encode_store_key(KeyPrefix::floor, get_position()), value.get_view());
  if (floors_.size() > size_max_) {
    floors_.pop_front();
    store_.erase_value(encode_store_key(KeyPrefix::floor, first_position_++));
  }
  return get_position();
}

std::optional<proto::TableUpdate> FloorJournal::build_update(const UserRange& range,
                                                             std::uint64_t position) const {
  if (position < first_position_ - 1 || position > get_position()) {
    return std::nullopt;
  }
  proto::TableUpdate update;
  update.set_previous_position(position);
  proto::Floors& floors = *update.mutable_floors();
  const std::uint64_t last_position = std::min(get_position(), position + scanned_floors_max);
  for (; position < last_position && has_room_for_floor(floors); ++position) {
    const Floor& floor = floors_[position + 1 - first_position_];
    if (floor.login_epoch != 0 && range.contains(floor.user)) {
      directory::add_floor(floors, floor);
    }
  }
  update.set_position(position);
  return update;
}

}  // namespace cedarline::directory
