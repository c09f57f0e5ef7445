#pragma once

#include <atomic>
#include <memory>

#include "directory/etcd/member_client.hpp"
#include "directory/rpc/control.pb.h"
#include "directory/supervisor/guarded.hpp"

namespace cedarline::directory {

/// How often a thread that waits for another one checks the shared state.
inline constexpr Duration state_poll_interval = 10ms;

/// A log summary has 4 bytes for each entry. Its timeout doubles after each expiry, up to this,
/// for which the call can delay a shutdown.
inline constexpr Duration log_summary_timeout_max = 80s;

/// The local etcd member, while it is a voter.
struct VotingMember {
  std::shared_ptr<etcd::MemberClient> client;
  recovery::Generation generation;
  /// Set by a reader that found a corrupt entry. The member is then replaced.
  std::atomic<bool> is_damaged = false;
};

/// Since the start of the process.
struct IntegrityCounters {
  std::atomic<std::uint64_t> log_damage_count = 0;
  std::atomic<std::uint64_t> store_damage_count = 0;
  // Scrubs that found no damage.
  std::atomic<std::uint64_t> log_scrub_count = 0;
  std::atomic<std::uint64_t> store_scrub_count = 0;
  std::atomic<std::uint64_t> digest_confirmation_count = 0;
  std::atomic<std::uint64_t> digest_mismatch_count = 0;
};

/// What the threads of the recovery protocol share. They do I/O only through this class, MemberIo
/// and StoreIo, so that a test can run them in simulated time.
class SupervisorState {
 public:
  virtual ~SupervisorState() = default;

  virtual TimePoint read_clock() const = 0;
  /// Returns false, at once, if a stop is requested.
  virtual bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) = 0;
  /// While no voter has a leader, the other replicas are polled much more often.
  virtual void set_polling_urgent(bool is_urgent) = 0;

  /// Durably sets ReplicaStatus::used_address_count.
  virtual void store_used_address_count(std::uint32_t count) = 0;

  /// It claims no leader unless MemberSupervisor has lately confirmed that.
  recovery::ReplicaStatus get_own_status() const;
  recovery::ClusterView get_view() const;
  rpc::StatusRequest make_status_request(std::uint32_t own_index) const;
  /// Throws rpc::RpcError while peer_addresses lacks the caller and that keeps this replica from
  /// any formation, so that the caller takes it for absent.
  recovery::ReplicaStatus answer_status_request(const rpc::StatusRequest& request);

  /// Runs `task` again whenever it ends, until a stop is requested. Only InputError propagates.
  void repeat_task(const char* failure_event,
                   const std::function<void(const std::stop_token&)>& task,
                   const std::stop_token& stop_token);

  void report_log_damage(std::string_view cause);

  /// Call it before the own status shows `configuration` as that of a running member.
  void update_used_address_count(const recovery::Configuration& configuration);

  /// Whether the disk or MemberSupervisor has been blocked for so long that the replica would never
  /// offer its log. It then answers no status request, so that the others remove it.
  bool is_blocked() const;

  IntegrityCounters integrity_counters;
  /// Set before any thread starts.
  std::uint64_t network_id = 0;

  // Written by MemberSupervisor.
  Guarded<recovery::MemberStatus> member_status;
  /// When it last began a check of its running member.
  std::atomic<TimePoint> member_check_time;
  Guarded<std::shared_ptr<VotingMember>> voting_member;
  Guarded<rpc::Manifest> seed_manifest;
  /// Of the offered log. It has no revisions if the offer has no log.
  Guarded<recovery::LogSummary> log_summary;

  /// Written by the owner of the store.
  Guarded<recovery::StoreStatus> store_status;
  /// Reported while store_status has no keys, which only the client service sets.
  Guarded<recovery::KeyStatus> loaded_key_status;

  /// Written by PeerForwarder. See ReplicaStatus::silent_raft_links.
  std::atomic<std::uint32_t> silent_raft_links = 0;

  /// Copied from the HistoryFence.
  Guarded<std::string> signed_history;
  std::atomic<bool> is_fenced = false;

  /// Set by the operator's command, and cleared when there is a leader.
  Guarded<std::optional<recovery::Override>> operator_override;
  /// The number of peer addresses, or less while the operator removes replicas.
  std::atomic<std::uint32_t> target_replica_count = 0;
  /// Raise it with LogRules::latest.
  std::uint32_t state_machine_version = 4;
  /// As replica.toml spells them.
  Guarded<std::vector<std::string>> peer_address_texts;
  /// Written by store_used_address_count.
  std::atomic<std::uint32_t> used_address_count = 0;

 private:
  /// Returns for how long a write to the disk has been waiting.
  virtual Duration get_disk_wait_duration() const = 0;
  virtual Duration get_sync_duration() const { return {}; }
  /// Returns the view without the own status.
  virtual recovery::ClusterView get_peer_view() const = 0;

  /// They outlast their senders' reachability, because what they prove remains true.
  Guarded<std::map<std::uint32_t, recovery::ReplicaStatus>> unlisted_statuses_;
  std::atomic<TimePoint> request_expiry_time_ = TimePoint::min();
};

}  // namespace cedarline::directory
