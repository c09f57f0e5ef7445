#pragma once

#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory {

enum class DownloadResult : std::uint8_t {
  /// The log was trimmed past the checkpoint. The next download keeps its files.
  outdated,
  installed,
  /// Each file is verified, but the keys and values have yet to be compared with the digest.
  installed_before_scan,
};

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
  /// `archives_store`, the previous one is moved aside, so the disk needs room for both. It
  /// sets StoreStatus::download_revision. After an rpc::RpcError, the next call keeps the files.
  virtual DownloadResult download_store(std::uint32_t source_index, bool archives_store,
                                        const std::stop_token& stop_token) = 0;
  /// Returns how many bytes of files all downloads have completed.
  virtual std::uint64_t get_downloaded_size() const = 0;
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
  /// Returns nothing while the previous source is worth waiting for.
  std::optional<std::uint32_t> choose_source(const std::vector<std::uint32_t>& sources,
                                             std::uint32_t own_index);
  DownloadResult download_from_source(std::uint32_t source_index, bool archives_store,
                                      const std::stop_token& stop_token);
  void report_open_store(const recovery::StorePosition& position);
  void report_no_store();

  SupervisorState& state_;
  StoreIo& io_;
  /// Set if the store was downloaded, and has not been opened since.
  std::optional<DownloadResult> new_checkpoint_;
  /// Such a store is kept, because its checksums hold and the cause is unknown.
  bool is_uncertified_ = false;
  /// no_deadline for a corrupt or foreign store.
  TimePoint earliest_open_time_ = TimePoint::min();
  /// Of the store on the disk, when it was last open.
  std::optional<recovery::StorePosition> closed_position_;
  /// As in StoreStatus.
  bool has_open_failed_ = false;

  /// Each replica has table files of its own, so a change of the source loses most of a download.
  struct Source {
    std::uint32_t index = 0;
    /// Of the downloads from it that made progress, since the last installation.
    Duration download_duration{};
    /// Until then, it is kept although it fails or is absent.
    TimePoint deadline = TimePoint::min();
  };
  std::optional<Source> source_;
  std::uint32_t source_change_count_ = 0;
};

}  // namespace cedarline::directory
