#pragma once

#include <array>
#include <condition_variable>
#include <exception>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "overlay/environment.hpp"
#include "runtime/files.hpp"

namespace cedarline::runtime {

/// A peer's state directory, with one checksummed file per record. It holds the directory's lock.
/// A thread of its own writes the files, so that a stalled disk cannot hold the peer past a
/// deadline. A failed write or erasure of a user's cache is reported once, and repeated until it
/// succeeds. The destructor waits for the outstanding writes, and repeats the failed ones once
/// more.
class FileStateStore final : public overlay::StateStore {
 public:
  using WarningCallback = std::function<void(const std::string&)>;

  struct Write {
    overlay::StateKey key{};
    std::uint64_t number = 0;
  };

  static constexpr Duration retry_interval = 2s;

  /// Removes the temporary files that a kill has left. The writer thread calls `on_progress` after
  /// each durable write, and may call `on_warning`.
  explicit FileStateStore(const std::filesystem::path& directory, WarningCallback on_warning = {},
                          std::function<void()> on_progress = {});

  /// Reads every file, and from then on keeps a copy of each, so that load_record never waits for
  /// the disk. Call it before the first write.
  void preload_records();

  /// A corrupt record is absent, with a warning if it is the session, and so is an unreadable
  /// cache. A corrupt or unreadable presence is returned as an invalid record, because an absent
  /// one means `online`; so is an unreadable witness record. Throws std::system_error if the
  /// session or the network cannot be read.
  std::optional<Bytes> load_record(overlay::StateKey key) override;
  overlay::StateIdentity get_identity() const override { return identity_; }

  /// Blocks for a session or presence record, for at most command_timeout. For a cache, returns at
  /// once, with the result of its previous write.
  bool store_record(overlay::StateKey key, ByteView record) override;
  void queue_record(overlay::StateKey key, ByteView record) override;

  /// The steps of StateStore::commit_record. Repeating the latest record repeats only what its
  /// write has left undone, so that a retry succeeds however slow the disk is.
  Write start_write(overlay::StateKey key, ByteView record, TimePoint deadline);
  /// Returns nothing while the write is in progress.
  std::optional<Result<>> poll_write(const Write& write);
  /// Returns the result that holds from now on, and withdraws a presence that is not yet renamed.
  Result<> end_write(const Write& write);

  /// Waits for the outstanding writes. If they outlast `deadline`, it returns false; no further
  /// write then starts, and `on_progress` is no longer called.
  bool finish_writes(TimePoint deadline);

 private:
  struct FileContents {
    std::optional<Bytes> record;
    /// load_record reports or throws these.
    std::string warning;
    std::exception_ptr error;
  };

  struct Slot {
    /// Set from preload_records on.
    std::optional<FileContents> file;
    /// Set from the request until the end of the write; of the session and the presence, until a
    /// write fails; of a user's cache, until one succeeds.
    std::optional<Bytes> record;
    std::uint64_t requested_count = 0;
    std::uint64_t renamed_count = 0;
    std::uint64_t finished_count = 0;
    /// Of the latest request. A presence is not renamed later.
    TimePoint deadline = no_deadline;
    bool is_durable = false;
    bool has_failed = false;
    /// An erasure is outstanding. It also precedes a later record, whose write may fail.
    bool needs_removal = false;

    bool is_pending() const { return finished_count < requested_count; }
    bool needs_retry() const { return has_failed && record && !is_pending(); }
  };

  std::filesystem::path get_path(overlay::StateKey key) const;
  FileContents read_record(overlay::StateKey key) const;
  void report_warning(const std::string& message) const;
  void queue_write(overlay::StateKey key, ByteView record, bool is_durable, TimePoint deadline);
  /// Requires `mutex_`.
  Result<> get_result(const Write& write) const;
  /// Requires `mutex_`.
  void queue_retries();
  /// Returns false when the writer is to stop.
  bool wait_for_pending_record(const std::stop_token& stop_token,
                               std::unique_lock<std::mutex>& lock);
  void write_pending_records(const std::stop_token& stop_token);
  /// Releases `lock` for each file operation. Returns whether the record was written.
  bool write_record(overlay::StateKey key, std::unique_lock<std::mutex>& lock);

  std::filesystem::path directory_;
  DirectoryLock lock_;
  overlay::StateIdentity identity_;
  WarningCallback on_warning_;
  std::function<void()> on_progress_;
  /// What the presence's temporary file holds durably. Only the writer uses it.
  std::optional<Bytes> staged_presence_;
  std::mutex mutex_;
  std::condition_variable_any slot_changed_;
  std::array<Slot, overlay::state_key_count> slots_;
  TimePoint retry_time_ = no_deadline;
  /// The last retries have been queued.
  bool is_finishing_ = false;
  bool is_abandoned_ = false;
  std::jthread writer_;
};

}  // namespace cedarline::runtime
