#pragma once

#include <list>
#include <memory>

#include "runtime/event_loop.hpp"
#include "runtime/file_state_store.hpp"

namespace cedarline::runtime {

/// A FileStateStore whose commits complete on an event loop, and whose records are in memory, so
/// that the loop never waits for the disk.
class AsyncStateStore final : public overlay::StateStore {
 public:
  /// `after_callback` follows the callbacks of commits, which are inputs of the peer.
  AsyncStateStore(EventLoop& loop, const std::filesystem::path& directory,
                  FileStateStore::WarningCallback on_warning, std::function<void()> after_callback);
  /// Waits for the outstanding writes, at most until the shutdown deadline. The write in progress
  /// then ends in the background, and keeps the directory locked; the others are lost as in a kill.
  ~AsyncStateStore() override;

  void set_shutdown_deadline(TimePoint deadline) { shutdown_deadline_ = deadline; }

  std::optional<Bytes> load_record(overlay::StateKey key) override {
    return files_->load_record(key);
  }
  overlay::StateIdentity get_identity() const override { return files_->get_identity(); }
  bool store_record(overlay::StateKey key, ByteView record) override {
    return files_->store_record(key, record);
  }
  void queue_record(overlay::StateKey key, ByteView record) override {
    files_->queue_record(key, record);
  }
  void commit_record(TimePoint now, overlay::StateKey key, ByteView record, TimePoint deadline,
                     const CommitCallback& callback) override;
  void commit_shared_record(TimePoint now, overlay::StateKey key,
                            const std::shared_ptr<const overlay::EncodableRecord>& record,
                            TimePoint deadline, const CommitCallback& callback) override {
    commit_record(now, key, record->encode_record(), deadline, callback);
  }

 private:
  struct Commit {
    FileStateStore::Write write;
    TimePoint deadline;
    CommitCallback callback;
    TimePoint poll_time;
    bool was_paused = false;
    std::optional<Result<>> result;
  };

  void poll_commits(TimePoint now);

  std::function<void()> after_callback_;
  std::list<Commit> commits_;
  /// Shared only so that a posted callback can detect the destruction.
  std::shared_ptr<Timer> timer_;
  TimePoint shutdown_deadline_ = no_deadline;
  std::unique_ptr<FileStateStore> files_;
};

}  // namespace cedarline::runtime
