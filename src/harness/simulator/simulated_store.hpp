#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/strings/cord.h>

#include "directory/core/storage.hpp"

namespace cedarline::harness {

/// A replica's disk: its writes, over imported values that all replicas share. Copying it copies
/// the disk. Copies may be used on different threads, and share the memory of equal values.
/// A key has at most 15 bytes, and a value at least one.
class SimulatedStore final : public directory::KeyValueStore {
 public:
  /// Thread-safe.
  using ImportedValueSource = std::function<std::optional<Bytes>(ByteView key)>;

  explicit SimulatedStore(ImportedValueSource get_imported_value);

  std::optional<Bytes> get_value(ByteView key) override;
  void put_value(ByteView key, ByteView value) override;
  void erase_value(ByteView key) override { write_value(key, {}); }
  /// Does not visit imported values.
  void scan_prefix(ByteView prefix, const Visitor& visitor) override;
  void commit_revision(directory::Revision revision) override;
  directory::Revision get_revision() const override { return revision_; }

  directory::Revision get_checkpoint_revision() const { return checkpoint_revision_; }
  std::uint64_t get_read_count() const { return read_count_; }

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

  ImportedValueSource get_imported_value_;
  std::shared_ptr<ValuePool> value_pool_;
  /// An empty value hides an imported one.
  absl::btree_map<PaddedKey, absl::Cord> writes_;
  std::vector<UndoEntry> undo_log_;
  directory::Revision revision_{};
  directory::Revision checkpoint_revision_{};
  std::uint64_t read_count_ = 0;
};

}  // namespace cedarline::harness
