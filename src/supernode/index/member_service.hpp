#pragma once

#include "supernode/index/anti_entropy.hpp"
#include "supernode/index/broadcast_repair.hpp"
#include "supernode/index/revocation_table.hpp"
#include "supernode/index/session_auditor.hpp"

namespace cedarline::presence {

/// This supernode as a member of its group. It broadcasts the publications that it accepts to the
/// other members, and serves the group's records to pollers and lookups.
class MemberService final : private Feed::Owner {
 public:
  MemberService(overlay::Context& context, Messenger& messenger, Membership& membership);

  /// Returns the response, or nothing if `request` has none or is malformed.
  std::optional<pb::Response> handle_request(TimePoint now, const Sender& sender,
                                             const pb::Request& request);
  void run_maintenance(TimePoint now, bool is_sweep_due);

  /// Requests a missed broadcast, or sends the current one to the next member. Returns false if
  /// neither is due.
  bool send_broadcast(TimePoint now);
  /// Returns about how many bytes wait for the uplink.
  std::size_t estimate_backlog() const;

  /// See PresenceIndex.
  std::vector<link::SessionId> select_session_queries() {
    return auditor_.select_queries(get_records());
  }
  void handle_session_answer(TimePoint now, const std::string& signed_notice);

  Feed& get_feed() { return feed_; }
  RevocationTable& get_revocations() { return revocations_; }
  AntiEntropy& get_anti_entropy() { return anti_entropy_; }
  const RecordTable& get_records() const override { return store_.get_records(); }
  /// Returns the attachments of `user` if it is invisible, and otherwise none.
  overlay::AddressList find_invisible_attachments(UserId user);
  /// Returns the live supernodes among the last attachments of a visible user that has stopped.
  overlay::AddressList find_former_attachments(UserId user) const;

 private:
  /// What other members are sent: invisible records too.
  struct BroadcastSource final : RecordSource {
    explicit BroadcastSource(const MemberService& service) : service(service) {}
    const RecordTable& get_records() const override { return service.get_records(); }
    bool is_absence_known(UserId user) const override { return service.is_absence_known(user); }

    const MemberService& service;
  };

  const RecordEntry* find_entry(UserId user) const override {
    return store_.find_visible_entry(user);
  }
  bool is_absence_known(UserId user) const override;
  void handle_user_added(TimePoint /*now*/, UserId user) override {
    store_.find_verified_entry(user);
  }
  Duration complete_check(TimePoint now, SubscriberKey key, pb::Check& check) override;
  std::size_t get_account_streams_max() const override;
  std::size_t get_ip_streams_max() const override;

  std::optional<pb::Response> handle_publication(TimePoint now, const Sender& sender,
                                                 ByteView batch);
  /// Returns 0 unless a server must repeat its reports to another member.
  Duration get_broadcast_delay() const;
  /// For a publication that has been stored. `replaced` may be null.
  void queue_broadcast(TimePoint now, const Update& update, const Record* replaced);
  void toggle_publication_digest(const Record& record);
  /// Returns whether `sender` can know that the session of `record` has ended.
  bool may_detach(TimePoint now, const Address& sender, const Record& record) const;
  void send_newer_ticket(TimePoint now, const Address& supernode, const crypto::Ticket& ticket);
  pb::Response list_publications(TimePoint now, const Sender& sender, Range range);
  pb::Response handle_lookup(UserId user);
  /// Returns false until servers have had time to publish the records of a group that has started
  /// empty, merged with this one, or fallen to it.
  bool is_settled(Position position) const;
  bool is_backlogged() const;
  /// A member with a backlog sends one copy to a member without, which broadcasts it.
  void queue_or_delegate_batch(TimePoint now, std::string batch);
  /// Queues the whole records of the users in `batch` for another broadcast.
  void requeue_users(ByteView batch);
  std::size_t count_hosted_groups() const;
  /// Returns the number of pollers as a multiple of an even share.
  double compute_poller_load() const;

  overlay::Context& context_;
  Messenger& messenger_;
  Membership& membership_;
  Feed feed_;
  ReplicaStore store_;
  AntiEntropy anti_entropy_;
  BroadcastRepair broadcast_repair_;
  RevocationTable revocations_{context_, messenger_, membership_};
  SessionAuditor auditor_{context_.random()};
  UpdateStream broadcasts_{Granularity::leases};
  std::deque<std::string> queued_batches_;
  std::size_t open_delegation_count_ = 0;
  pb::Request broadcast_;
  TimePoint heartbeat_time_ = TimePoint::min();
  /// The members that broadcast_ has yet to be sent to.
  std::vector<Lease> recipients_;
  /// The users that were broadcast while this member was joining, with the group size known then.
  absl::btree_map<UserId, std::size_t> early_broadcasts_;
  /// For each poller at the last sweep, the digest of the live records whose server it is.
  absl::flat_hash_map<SubscriberKey, Digest> publication_digests_;
  /// The hosted range at the last sweeps.
  std::array<Range, 3> recent_ranges_;
  SharedRateLimiter scan_limiter_;
};

}  // namespace cedarline::presence
