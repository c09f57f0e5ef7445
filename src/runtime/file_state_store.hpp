#pragma once

#include <array>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "overlay/environment.hpp"
#include "runtime/files.hpp"

namespace cedarline::runtime {

/// A peer's state directory, with one checksummed file per record. It holds the directory's lock.
/// A thread of its own writes the files, so that a stalled disk cannot hold the peer past a
/// deadline. The destructor waits for the outstanding writes.
class FileStateStore final : public overlay::StateStore {
 public:
  using WarningCallback = std::function<void(const std::string&)>;
  using DeadlineCallback = std::function<TimePoint()>;

  explicit FileStateStore(const std::filesystem::path& directory, WarningCallback on_warning = {},
                          DeadlineCallback get_deadline = {});

  /// A corrupt record is absent, with a warning if it is the session. A corrupt or unreadable
  /// presence is returned as an invalid record, because an absent one means `online`. Throws
  /// std::system_error if another file cannot be read.
  std::optional<Bytes> load_record(overlay::StateKey key) override;

  /// Waits for a durable record until `get_deadline()`, and at most command_timeout. A session
  /// record is still written after that, so that a retry succeeds however slow the disk is. For a
  /// cache, returns at once, with the result of its previous write.
  bool store_record(overlay::StateKey key, ByteView record) override;
  void queue_record(overlay::StateKey key, ByteView record) override;

 private:
  struct Slot {
    /// Set from the request until the end of the write; of the session, until a write fails.
    std::optional<Bytes> record;
    std::uint64_t requested_count = 0;
    std::uint64_t finished_count = 0;
    bool has_failed = false;

    bool is_pending() const { return finished_count < requested_count; }
  };

  void queue_write(Slot& slot, ByteView record);
  void write_pending_records(const std::stop_token& stop_token);
  bool write_record(overlay::StateKey key, ByteView record) const;

  std::filesystem::path directory_;
  DirectoryLock lock_;
  WarningCallback on_warning_;
  DeadlineCallback get_deadline_;
  /// The last presence that was loaded or confirmed.
  Bytes confirmed_presence_;
  std::mutex mutex_;
  std::condition_variable_any slot_changed_;
  std::array<Slot, overlay::state_key_count> slots_;
  std::jthread writer_;
};

}  // namespace cedarline::runtime
