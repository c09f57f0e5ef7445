#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/cord.h>

#include "directory/core/account.hpp"

namespace cedarline::harness {

/// A replica's disk: its writes, over imported values that all replicas share. Copying it copies
/// the disk. Copies may be used on different threads, and share the memory of equal values.
/// A key has at most 15 bytes, and a value at least one.
class SimulatedStore final : public directory::KeyValueStore, private directory::SummaryIndex {
 public:
  /// Thread-safe.
  using ImportedValueSource = std::function<std::optional<Bytes>(ByteView key)>;

  struct ReadCounts {
    std::int64_t value_count = 0;
    std::int64_t summary_count = 0;
  };

  /// `imported_summaries` is thread-safe, or null.
  explicit SimulatedStore(ImportedValueSource get_imported_value,
                          std::shared_ptr<SummaryIndex> imported_summaries = nullptr);

  std::optional<Bytes> get_value(ByteView key) override;
  void put_value(ByteView key, ByteView value) override;
  void erase_value(ByteView key) override { write_value(key, {}); }
  /// Does not visit imported values.
  void scan_prefix(ByteView prefix, const Visitor& visitor) override;
  void commit_revision(directory::Revision revision) override;
  directory::Revision get_revision() const override { return revision_; }
  SummaryIndex* get_summary_index() override { return imported_summaries_ ? this : nullptr; }

  directory::Revision get_checkpoint_revision() const { return checkpoint_revision_; }
  const ReadCounts& get_read_counts() const { return read_counts_; }

  void write_checkpoint();
  /// A crash: loses everything after the last checkpoint.
  void revert_to_checkpoint();

 private:
  /// The key's bytes, zeros and then its size, which sorts as the keys do.
  using PaddedKey = ByteArray<16>;
  class ValuePool;

  struct UndoEntry {
    PaddedKey key;
    /// Absent if `writes_` had no entry.
    std::optional<absl::Cord> value;
  };

  static PaddedKey pad_key(ByteView key);
  void write_value(ByteView key, ByteView value);
  void fill_summaries(UserId reader, std::span<directory::ListPage::Entry> entries) override;

  ImportedValueSource get_imported_value_;
  std::shared_ptr<SummaryIndex> imported_summaries_;
  std::shared_ptr<ValuePool> value_pool_;
  /// An empty value hides an imported one.
  absl::btree_map<PaddedKey, absl::Cord> writes_;
  /// The accounts that may differ from their imported values.
  absl::flat_hash_set<UserId> written_accounts_;
  std::vector<UndoEntry> undo_log_;
  directory::Revision revision_{};
  directory::Revision checkpoint_revision_{};
  ReadCounts read_counts_;
};

}  // namespace cedarline::harness
