#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <shared_mutex>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "directory/core/account.hpp"

namespace cedarline::directory {

/// An in-memory copy of the names, versions and lists of as many accounts as fit its size limit. It
/// saves a page's store read for each contact. Lists hold 32-bit row indexes, which halves them.
/// A full table takes no further account. Thread-safe.
class ContactTable {
 public:
  explicit ContactTable(std::size_t size_max) : size_max_(size_max), is_full_(size_max == 0) {}

  /// For every write of an account.
  void put_account(UserId user, const Account& account) { store_account(user, account, true); }
  /// For an account that was read from the store after the table's construction. It never replaces
  /// a row, whose write may be newer than that read.
  void load_account(UserId user, const Account& account) { store_account(user, account, false); }

  /// These return nothing if `user` is not in the table. A page lacks the summaries of such users.
  std::optional<AccountSummary> find_summary(UserId user, UserId reader) const;
  std::optional<ListPage> find_page(UserId user, const ListRange& range) const;
  std::optional<bool> find_is_blocked(UserId user, UserId other_user) const;
  std::optional<std::string> find_display_name(UserId user) const;
  /// `matches` takes a contact and the owner's checked_deletion_count.
  std::optional<bool> find_has_contact(
      UserId user, const std::function<bool(UserId, std::uint32_t)>& matches) const;

  bool is_full() const { return is_full_; }

 private:
  using RowIndex = std::uint32_t;
  /// A RecordHeader, the two names, the blocked users and the contacts, in one allocation.
  using Record = std::unique_ptr<RowIndex[]>;  // NOLINT(*-avoid-c-arrays)

  struct Row {
    UserId user{};
    /// Null for a user that is only on the lists of others.
    Record record;
  };

  /// Each shard and chunk grows by itself, which bounds the pause of a rehash or a copy.
  static constexpr std::size_t index_shard_count = 1024;
  static constexpr std::size_t rows_per_chunk = 4096;

  void store_account(UserId user, const Account& account, bool replaces_row);
  Record encode_record(const Account& account);
  RowIndex assign_row_index(UserId user);
  std::optional<RowIndex> find_row_index(UserId user) const;
  const RowIndex* find_record(UserId user) const;
  Row& get_row(RowIndex index) const {
    return (*chunks_[index / rows_per_chunk])[index % rows_per_chunk];
  }

  const std::size_t size_max_;
  /// Never reset: load_account could otherwise add an account whose later write was skipped.
  std::atomic<bool> is_full_;
  mutable std::shared_mutex mutex_;
  std::size_t size_ = 0;
  RowIndex row_count_ = 0;
  std::vector<std::unique_ptr<std::array<Row, rows_per_chunk>>> chunks_;
  std::vector<absl::flat_hash_map<UserId, RowIndex>> index_{index_shard_count};
};

}  // namespace cedarline::directory
