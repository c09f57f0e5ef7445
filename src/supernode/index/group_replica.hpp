#pragma once

#include "supernode/index/feed.hpp"
#include "supernode/index/gossip.hpp"

namespace cedarline::presence {

/// This supernode as a member of its group: it stores the group's verified records, and serves
/// them to its neighbors, to polling supernodes and to lookups.
class GroupReplica final : private Feed::Owner {
 public:
  GroupReplica(overlay::Context& context, Messenger& messenger, Membership& membership);

  pb::Response handle_offer(TimePoint now, const Address& sender, const pb::VersionList& offer);
  /// Returns false if the batch must not be acknowledged.
  bool handle_batch(TimePoint now, const Address& sender, ByteView batch, bool is_publication);
  void handle_detachments(TimePoint now, const Address& sender, const pb::VersionList& sessions);
  pb::Response handle_lookup(UserId user) const;
  void collect_garbage(TimePoint now);

  Feed& get_feed() { return feed_; }
  Gossip& get_gossip() { return gossip_; }
  std::size_t get_record_count() const { return records_.get_users().size(); }

 private:
  struct RequestedRecord {
    Version version;
    Address sender;
    TimePoint expiry;
  };

  const Record* find_record(UserId user) const override { return records_.find_record(user); }
  void store_record(TimePoint now, const Record& record, const Address& source);
  void notify_replaced_session(TimePoint now, const Record& replaced, const crypto::Ticket& ticket);

  overlay::Context& context_;
  Messenger& messenger_;
  Membership& membership_;
  RecordTable records_;
  Gossip gossip_;
  Feed feed_;
  /// Keeps a record from being requested of several neighbors at once.
  absl::flat_hash_map<UserId, RequestedRecord> requested_records_;
  RateLimiter verification_limiter_;
};

}  // namespace cedarline::presence
