#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/presence/record_pool.hpp"
#include "supernode/index/group.hpp"
#include "supernode/index/update_stream.hpp"

namespace cedarline::presence {

class RecordTable final : public RecordSource {
 public:
  struct Entry {
    SharedRecord record;
    /// When the record last changed, or was last found to be live and hosted here.
    TimePoint use_time;
  };

  explicit RecordTable(RecordPool* pool) : pool_(pool) {}

  const Record* find_record(UserId user) const override;
  Entry& get_entry(UserId user) { return entries_.at(user); }
  /// In ring order.
  const absl::btree_set<UserId>& get_users() const { return users_; }
  std::vector<UserId> list_stored(Group group) const;

  /// Starts to load the versions and leases of the records of `users`.
  void prefetch_records(std::span<const UserId> users) const;

  void store_record(TimePoint now, const Record& record);
  void erase_record(UserId user);

 private:
  RecordPool* pool_;
  absl::flat_hash_map<UserId, Entry> entries_;
  /// The keys of entries_.
  absl::btree_set<UserId> users_;
};

}  // namespace cedarline::presence
