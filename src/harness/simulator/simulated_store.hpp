#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "directory/core/storage.hpp"

namespace cedarline::harness {

/// A replica's disk: its writes, over imported values that all replicas share.
/// Copying it copies the disk.
class SimulatedStore final : public directory::KeyValueStore {
 public:
  using ImportedValueSource = std::function<std::optional<Bytes>(ByteView key)>;

  explicit SimulatedStore(ImportedValueSource get_imported_value)
      : get_imported_value_(std::move(get_imported_value)) {}

  std::optional<Bytes> get_value(ByteView key) override;
  void put_value(ByteView key, ByteView value) override { write_value(key, to_bytes(value)); }
  void erase_value(ByteView key) override { write_value(key, std::nullopt); }
  /// Does not visit imported values.
  void scan_prefix(ByteView prefix, const Visitor& visitor) override;
  void commit_revision(directory::Revision revision) override;
  directory::Revision get_revision() const override { return revision_; }

  /// A crash: loses everything after the last checkpoint.
  void revert_to_checkpoint();

 private:
  struct UndoEntry {
    std::string key;
    bool was_written = false;
    std::optional<Bytes> value;
  };

  void write_value(ByteView key, std::optional<Bytes> value);

  ImportedValueSource get_imported_value_;
  /// An absent value hides an imported one.
  absl::btree_map<std::string, std::optional<Bytes>> writes_;
  std::vector<UndoEntry> undo_log_;
  directory::Revision revision_{};
  directory::Revision checkpoint_revision_{};
};

}  // namespace cedarline::harness
