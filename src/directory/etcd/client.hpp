#pragma once

#include <functional>
#include <ostream>
#include <stop_token>

#include "base/bytes.hpp"
#include "directory/recovery/admission.hpp"
#include "directory/rpc/channel.hpp"

namespace cedarline::directory::etcd {

inline constexpr std::uint64_t quota_size = std::uint64_t{8} << 30;
/// Appends are dropped above this size, because reaching the quota raises a permanent alarm.
inline constexpr std::uint64_t log_size_max = quota_size / 2;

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

/// The entries up to `last_revision`. A revision that holds a removal claim has no entry.
struct EntryBatch {
  std::vector<Entry> entries;
  std::uint64_t last_revision = 0;
};

struct RemovalClaim {
  std::uint64_t member_id = 0;
  std::uint64_t revision = 0;
};

/// The revision of an etcd cluster before its first write.
inline constexpr std::uint64_t empty_revision = 1;

/// A thread-safe connection to the local member. Each method but append_entry blocks, and throws
/// rpc::RpcError. Reading a corrupt entry throws DamagedLogError.
class Client {
 public:
  explicit Client(const std::shared_ptr<grpc::Channel>& channel);
  ~Client();

  /// Returns nothing if the member does not answer within `timeout`. A member first answers when
  /// it has applied an entry that it proposed itself, and so every entry from before its start.
  std::optional<Status> query_status(Duration timeout);

  void append_entry(ByteView entry);
  /// Appends an entry of only `loss_time`, which means that entries before it may have been lost.
  void append_loss_marker(std::uint32_t loss_time);
  /// Linearizable.
  std::uint64_t read_last_revision();
  /// Returns the lowest revision, from `lower_bound` on, whose successors can all be read.
  std::uint64_t find_trimmed_revision(std::uint64_t lower_bound);
  /// Returns the first entries in (`after_revision`, `last_revision`], or nothing if trimmed.
  std::optional<EntryBatch> read_entries(std::uint64_t after_revision, std::uint64_t last_revision);
  /// Delivers consecutive batches until `stop_token` is set or the stream ends.
  void watch_entries(std::uint64_t after_revision, const std::stop_token& stop_token,
                     const std::function<void(EntryBatch)>& deliver_batch);
  void trim_log(std::uint64_t revision);
  /// Writes the database, followed by its SHA-256 hash.
  void write_snapshot(std::ostream& output, Duration timeout);

  /// Linearizable, so a later list_members shows every change from before this call.
  RemovalClaim read_removal_claim();
  /// Does nothing if the claim has changed since `previous` was read.
  void claim_removal(const RemovalClaim& previous, std::uint64_t member_id);
  std::vector<recovery::Member> list_members();
  /// Returns the members, the learner among them.
  std::vector<recovery::Member> add_learner(const recovery::MemberAddress& address);
  void promote_learner(std::uint64_t member_id);
  void remove_member(std::uint64_t member_id);

 private:
  struct State;

  bool is_trimmed(std::uint64_t revision);

  std::unique_ptr<State> state_;
};

}  // namespace cedarline::directory::etcd
