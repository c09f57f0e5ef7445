#pragma once

#include <absl/container/flat_hash_map.h>

#include "overlay/services.hpp"

namespace cedarline::presence {

/// The display names of one user's contacts, as of the device's latest list_contacts. It serves
/// while the directory is out of reach, and is in memory only while it is used.
class DisplayNameCache {
 public:
  /// A record that is damaged, or another user's, counts as empty.
  DisplayNameCache(overlay::StateStore& store, UserId owner);

  /// Returns "" for an unknown user.
  std::string find_name(UserId user) const;
  /// Returns the contacts whose names have not been read since `time`, the unknown ones first.
  std::vector<UserId> list_outdated_users(const std::vector<overlay::ContactEntry>& contacts,
                                          TimePoint time) const;
  /// Takes the `names` of a read that began at `read_time`.
  void add_names(const overlay::DisplayNames& names, TimePoint read_time);
  /// Replaces the stored names with those of `contacts`.
  void store_names(const std::vector<overlay::ContactEntry>& contacts);

 private:
  struct Entry {
    std::string name;
    TimePoint read_time = TimePoint::min();
  };

  overlay::StateStore& store_;
  UserId owner_;
  Bytes record_;
  absl::flat_hash_map<UserId, Entry> entries_;
};

}  // namespace cedarline::presence
