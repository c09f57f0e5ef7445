#pragma once

#include <deque>

#include "directory/core/storage.hpp"
#include "directory/core/user_range.hpp"
#include "protocol/directory/directive.hpp"

namespace cedarline::directory {

/// Numbers floors and rosters in log order, and keeps the latest floors, from which a witness
/// catches up without loading its table again.
class FloorJournal {
 public:
  /// 32 MB. At 30M users online, it lasts an hour if each adds a floor every 30 hours.
  static constexpr std::size_t default_size_max = 1'000'000;

  explicit FloorJournal(KeyValueStore& store, std::size_t size_max = default_size_max);

  /// Both return the new position.
  std::uint64_t add_floor(const Floor& floor);
  std::uint64_t add_roster() { return add_floor({}); }
  std::uint64_t get_position() const { return first_position_ + floors_.size() - 1; }

  /// Returns as many floors after `position` as a directive holds, or nothing if some are erased.
  std::optional<proto::TableUpdate> build_update(const UserRange& range,
                                                 std::uint64_t position) const;

 private:
  KeyValueStore& store_;
  std::size_t size_max_;
  std::uint64_t first_position_ = 1;
  /// That of a roster is empty.
  std::deque<Floor> floors_;
};

}  // namespace cedarline::directory
