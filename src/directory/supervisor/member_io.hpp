#pragma once

#include "directory/etcd/wal.hpp"
#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory {

/// A new etcd member, whose files are in place.
struct MemberStart {
  recovery::Generation generation;
  std::vector<recovery::MemberAddress> members;
  std::uint32_t slot = 0;
  /// Absent for an initial voter of a generation.
  std::optional<std::uint64_t> learner_id;
  bool is_forced = false;
  /// Its election timeout follows their sum.
  Duration rtt_max{};
  Duration sync_delay{};
};

/// Destroying it kills the member.
class RunningMember {
 public:
  virtual ~RunningMember() = default;
  virtual std::shared_ptr<etcd::MemberClient> get_client() const = 0;
  virtual std::optional<int> wait_for_exit(Duration timeout) = 0;
  /// Keeps the member from running for `duration`.
  virtual void pause_for(Duration duration) = 0;
  /// Verifies the files of a learner that has caught up, which include a copy of the leader's
  /// database. Until then they count as no log. Throws etcd::DamagedLogError.
  virtual void verify_received_log() = 0;
  /// Called periodically. Verifies a snapshot that has arrived since the member started as a voter,
  /// or since verify_received_log. Until then the member is mute. Throws etcd::DamagedLogError.
  virtual void verify_received_snapshot() = 0;
  /// Returns how much of a snapshot has arrived, or 0 if none is on its way.
  virtual std::uint64_t measure_incoming_snapshot() const = 0;
  /// Whether a scrub has found damage. The member may work nevertheless.
  virtual bool has_damaged_files() const = 0;
};

/// The disk, processes and remote calls of MemberSupervisor. Each method blocks, and may throw.
class MemberIo {
 public:
  virtual ~MemberIo() = default;

  virtual std::uint64_t draw_nonce() = 0;
  virtual std::unique_ptr<RunningMember> start_member(const MemberStart& start) = 0;

  virtual bool is_disk_full() = 0;
  /// Returns nothing for an empty disk. Throws etcd::DamagedLogError.
  virtual std::optional<recovery::Generation> read_log_generation() = 0;
  /// Durable and atomic. The member may be running.
  virtual void write_log_generation(const recovery::Generation& generation) = 0;
  /// Returns nothing if there is no write-ahead log. Throws etcd::DamagedLogError.
  virtual std::optional<etcd::RaftPosition> read_log_position() = 0;
  /// Verifies the whole log. Returns nothing if there is none. Throws etcd::DamagedLogError.
  virtual std::optional<recovery::LogSummary> read_log_summary() = 0;
  /// Atomically replaces the log with that of a learner before its start.
  virtual void install_empty_log(const recovery::Generation& generation) = 0;

  /// Makes the seed from the own log, and returns that log's last etcd revision. A loss marker with
  /// `epoch_floor` follows that revision. Throws etcd::DamagedLogError.
  virtual std::uint64_t build_seed(const recovery::Offer& offer,
                                   std::optional<std::uint32_t> epoch_floor) = 0;
  /// The export outlasts discard_seed.
  virtual rpc::Manifest export_seed(std::uint64_t generation_id) = 0;
  virtual void download_seed(std::uint32_t source_index, const rpc::Manifest& manifest,
                             const std::stop_token& stop_token) = 0;
  /// Atomically replaces the log with the seed that was built or downloaded. Throws
  /// etcd::DamagedLogError unless the restored seed has every entry of `source_log`.
  virtual void install_seed(const MemberStart& start, const recovery::LogSummary& source_log) = 0;
  virtual void discard_seed() noexcept = 0;

  // Calls to another replica's control service.
  virtual recovery::LogSummary request_log_summary(std::uint32_t server_index,
                                                   const rpc::LogSummaryRequest& request,
                                                   Duration timeout) = 0;
  virtual rpc::Manifest request_seed(std::uint32_t source_index,
                                     const rpc::SeedRequest& request) = 0;
  virtual rpc::AdmitResponse request_admission(std::uint32_t voter_index,
                                               const rpc::AdmitRequest& request,
                                               Duration timeout) = 0;
  virtual void request_promotion(std::uint32_t voter_index, const rpc::PromoteRequest& request) = 0;
};

}  // namespace cedarline::directory
