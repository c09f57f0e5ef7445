#pragma once

#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory {

/// The disk and remote calls of StoreSupervisor. Each method blocks, and may throw.
class StoreIo {
 public:
  /// Takes the durable position of the store that was opened.
  using OpenCallback = std::function<void(const recovery::StorePosition&)>;

  virtual ~StoreIo() = default;
  /// Throws StoreMediaError.
  virtual bool has_store() = 0;
  /// Opens the store, and serves clients until its LogFollower returns. Throws CorruptStoreError.
  virtual void serve_from_store(const OpenCallback& report_open,
                                const std::stop_token& stop_token) = 0;
  /// Answers clients without a store, until the next serve_from_store. It does not block.
  virtual void redirect_clients() = 0;
  /// Atomically replaces the store with a verified checkpoint of replica `source_index`. With
  /// `archives_store`, the previous one is moved aside, so the disk needs room for both.
  virtual void download_store(std::uint32_t source_index, bool archives_store,
                              const std::stop_token& stop_token) = 0;
};

/// Keeps a store that can follow the log, and serves clients from it, on the calling thread.
class StoreSupervisor {
 public:
  StoreSupervisor(SupervisorState& state, StoreIo& io) : state_(state), io_(io) {}

  /// Serves from the store for as long as possible, then replaces it. Throws if a step fails.
  void run_store(const std::stop_token& stop_token);

 private:
  void report_damage(const std::exception& error, TimePoint earliest_open_time);
  void replace_store(const std::stop_token& stop_token);
  void report_open_store(const recovery::StorePosition& position);
  void report_no_store();

  SupervisorState& state_;
  StoreIo& io_;
  /// The store was downloaded, and thus verified, and has not been opened since.
  bool is_new_checkpoint_ = false;
  /// Such a store is kept, because its checksums hold and the cause is unknown.
  bool is_uncertified_ = false;
  /// no_deadline for a corrupt or foreign store.
  TimePoint earliest_open_time_ = TimePoint::min();
  /// Of the store on the disk, when it was last open.
  std::optional<recovery::StorePosition> closed_position_;
  /// As in StoreStatus.
  bool has_open_failed_ = false;
  std::uint32_t download_count_ = 0;
};

}  // namespace cedarline::directory
