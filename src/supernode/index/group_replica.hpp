#pragma once

#include "supernode/index/feed.hpp"
#include "supernode/index/gossip.hpp"
#include "supernode/index/load_tracker.hpp"
#include "supernode/index/replica_store.hpp"

namespace cedarline::presence {

/// This supernode as a member of its group: it stores the group's records, and serves them to its
/// neighbors, to polling supernodes and to lookups. It passes gossip on unverified, and verifies a
/// record before any other use. A forgery makes the whole group verify everything for a while.
class GroupReplica final : private Feed::Owner {
 public:
  GroupReplica(TimePoint now, overlay::Context& context, Messenger& messenger,
               Membership& membership);

  pb::Response handle_poll(TimePoint now, link::LinkId link, const pb::Subscribe& request);
  pb::Response handle_offer(TimePoint now, const Address& sender, const pb::Request& message);
  /// Returns false if the batch must not be acknowledged.
  bool handle_batch(TimePoint now, const Address& sender, ByteView batch, bool is_publication);
  void handle_detachments(TimePoint now, const Address& sender, const pb::VersionList& sessions);
  pb::Response handle_lookup(TimePoint now, UserId user);
  void handle_forgery_alert(TimePoint now, const Address& sender, UserId user);
  /// Call it once in each expiry_interval.
  void expire_state(TimePoint now);
  /// Call it once in each garbage_collection_interval.
  void collect_garbage(TimePoint now);

  Feed& get_feed() { return feed_; }
  Gossip& get_gossip() { return gossip_; }
  std::size_t get_record_count() const { return store_.get_records().size(); }

 private:
  struct RequestedRecord {
    Version version;
    Address sender;
    TimePoint expiry;
    bool is_transferred = false;
  };

  void prefetch_records(std::span<const UserId> users) const override {
    store_.get_records().prefetch_entries(users);
  }
  const Record* find_record(UserId user) const override {
    return store_.get_records().find_record(user);
  }
  SharedRecord get_shared_record(UserId user) const override {
    return store_.get_records().find_entry(user)->record;
  }
  bool is_incomplete() const override { return load_.is_loading(last_poll_time_); }
  void prepare_record(TimePoint now, UserId user) override { find_verified_record(now, user); }

  bool should_shed_poller(TimePoint now);
  /// Verifies the held record, and discards it if it is forged.
  const Record* find_verified_record(TimePoint now, UserId user);
  /// Returns the held version, after verifying a record that would keep out `offered`.
  Version resolve_conflict(TimePoint now, const UserVersion& offered, const Version& held);
  bool may_defer_verification(TimePoint now, UserId user);
  void report_forgery(TimePoint now, UserId user);
  void store_entry(TimePoint now, RecordEntry entry, const Address& source);
  void notify_replaced_session(TimePoint now, const crypto::Ticket& ticket);
  /// Erases the unwatched records that a split has left behind, if they are many.
  void erase_foreign_records(TimePoint now);
  void erase_unused_records(TimePoint now, Duration sweep_interval);

  overlay::Context& context_;
  Messenger& messenger_;
  Membership& membership_;
  ReplicaStore store_;
  Gossip gossip_;
  Feed feed_;
  /// Keeps a record from being requested of several neighbors at once.
  absl::flat_hash_map<UserId, RequestedRecord> requested_records_;
  RateLimiter verification_limiter_;
  RateLimiter alert_limiter_;
  LoadTracker load_;
  /// Until then no verification is deferred.
  TimePoint alert_end_time_ = TimePoint::min();
  TimePoint sweep_time_;
  TimePoint foreign_sweep_time_ = TimePoint::min();
  TimePoint last_poll_time_;
  TimePoint poller_count_time_ = TimePoint::min();
  /// Until then, pollers have lately found no member that has loaded the group.
  TimePoint urgency_end_time_ = TimePoint::min();
  double shedding_probability_ = 0;
  bool needs_repair_pass_ = false;
};

}  // namespace cedarline::presence
