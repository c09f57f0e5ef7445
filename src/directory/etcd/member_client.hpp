#pragma once

#include <functional>
#include <stop_token>

#include "base/bytes.hpp"
#include "directory/recovery/admission.hpp"
#include "directory/rpc/channel.hpp"

namespace cedarline::directory::etcd {

struct Status {
  std::uint64_t member_id = 0;
  std::uint64_t leader_id = 0;
  std::uint64_t log_size = 0;
  bool is_learner = false;
};

/// Revisions in this file are etcd's. The log is the history of one key, so compaction trims it.
struct Entry {
  std::uint64_t revision = 0;
  std::string data;

  /// Returns nothing unless the entry is a loss marker.
  std::optional<std::uint32_t> get_loss_time() const;
};

/// The entries up to `last_revision`. A revision that holds a configuration has no entry.
struct EntryBatch {
  std::vector<Entry> entries;
  std::uint64_t last_revision = 0;
};

struct ConfigurationRecord {
  /// 0 if none was ever written.
  std::uint64_t revision = 0;
  /// Absent if its checksum is wrong.
  std::optional<recovery::Configuration> configuration;
};

/// A serializable read needs no quorum, and may be stale.
enum class Consistency : std::uint8_t { linearizable, serializable };

/// The revision of an etcd cluster before its first write.
inline constexpr std::uint64_t empty_revision = 1;
inline constexpr std::uint64_t quota_size = std::uint64_t{8} << 30;
/// Appends are dropped above this size, because reaching the quota raises a permanent alarm.
inline constexpr std::uint64_t log_size_max = quota_size / 2;
/// A watch that is behind makes etcd read the whole backlog again for every 1,000 revisions.
inline constexpr std::uint64_t watch_backlog_max = 500;

/// A thread-safe connection to the local member. Each method but append_entry blocks, and throws
/// rpc::RpcError. Reading a corrupt entry throws DamagedLogError.
class MemberClient {
 public:
  virtual ~MemberClient() = default;

  /// Returns nothing if the member does not answer within `timeout`. A member first answers when
  /// it has applied an entry that it proposed itself, and so every entry from before its start.
  virtual std::optional<Status> query_status(Duration timeout) = 0;

  virtual void append_entry(ByteView entry) = 0;
  /// Linearizable.
  virtual std::uint64_t read_last_revision() = 0;
  /// Returns the lowest revision, from `lower_bound` on, whose successors can all be read.
  virtual std::uint64_t find_trimmed_revision(std::uint64_t lower_bound) = 0;
  /// Returns the first entries in (`after_revision`, `last_revision`], or nothing if trimmed.
  virtual std::optional<EntryBatch> read_entries(std::uint64_t after_revision,
                                                 std::uint64_t last_revision) = 0;
  /// Delivers consecutive batches until `stop_token` is set, the stream ends, or more than
  /// watch_backlog_max revisions follow a batch.
  virtual void watch_entries(std::uint64_t after_revision, const std::stop_token& stop_token,
                             const std::function<void(EntryBatch)>& deliver_batch) = 0;
  virtual void trim_log(std::uint64_t revision) = 0;
  /// Delivers a consistent copy of the database file, followed by its SHA-256 hash.
  virtual void read_database(Duration timeout, const std::stop_token& stop_token,
                             const std::function<void(std::string_view)>& deliver_chunk) = 0;

  /// A later list_members is at least as current.
  virtual ConfigurationRecord read_configuration(Consistency consistency) = 0;
  /// Does nothing unless the record's revision is `expected_revision`.
  virtual void write_configuration(std::uint64_t expected_revision,
                                   const recovery::Configuration& configuration) = 0;
  virtual std::vector<recovery::Member> list_members() = 0;
  /// Returns the members, the new one among them.
  virtual std::vector<recovery::Member> add_member(const recovery::MemberAddress& address,
                                                   bool is_learner) = 0;
  virtual void promote_learner(std::uint64_t member_id) = 0;
  virtual void remove_member(std::uint64_t member_id) = 0;
  /// The local member must be the leader. The transfer may continue after `timeout`.
  virtual void transfer_leadership(std::uint64_t member_id, Duration timeout) = 0;
};

std::shared_ptr<MemberClient> connect_to_member(const std::string& socket_path);

}  // namespace cedarline::directory::etcd
