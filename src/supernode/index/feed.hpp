#pragma once

#include <deque>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/presence/unaligned.hpp"
#include "supernode/index/messenger.hpp"
#include "supernode/index/update_stream.hpp"

namespace cedarline::presence {

/// The quota of a poller's account at a member.
inline constexpr std::size_t poller_subscriptions_max = 100'000;

/// Identifies a client, or a supernode and a group. It has at most one stream.
enum class SubscriberKey : std::uint64_t {};

/// The providing end of subscriptions: a member's to supernodes, or a server's to clients. It
/// pushes each change, and periodically sends a Check with the digest of what the subscriber should
/// hold.
///
/// Subscribers take turns in the order of their first queued change. A turn sends all of the
/// subscriber's queued users, so one with many waits for no more turns than one with few.
class Feed {
 public:
  class Owner : public RecordSource {
   public:
    /// `user` has gained its first subscriber, or lost its last.
    virtual void handle_user_added(TimePoint now, UserId user) = 0;
    virtual void handle_user_removed(TimePoint /*now*/, UserId /*user*/) {}
    /// Returns whether `user` may gain a first subscriber. If not, the table counts as full.
    virtual bool has_room_for_user(UserId /*user*/) const { return true; }
    /// Sets the fields that do not concern the stream. Returns the time until the next Check.
    virtual Duration complete_check(TimePoint now, SubscriberKey key, pb::Check& check) = 0;
    virtual std::size_t get_account_streams_max() const { return 1; }
    virtual std::size_t get_ip_streams_max() const { return SIZE_MAX; }
  };

  Feed(Messenger& messenger, Owner& owner, link::Channel destination, std::size_t account_users_max)
      : messenger_(messenger),
        owner_(owner),
        destination_(destination),
        account_users_max_(account_users_max) {}

  /// The account and the IP address of `sender` are charged for the stream. Account 0 has no quota.
  pb::Response handle_subscribe(TimePoint now, SubscriberKey key, const Sender& sender,
                                const pb::Subscribe& request);
  void set_link(SubscriberKey key, link::LinkId link);
  /// Returns 0 if `key` has no stream.
  StreamId get_stream(SubscriberKey key);
  void close_stream(SubscriberKey key);
  void request_check(TimePoint now, SubscriberKey key);

  /// These two count a closed stream until erase_closed_subscriptions.
  bool has_subscriber(UserId user) const { return subscriptions_.find_entry(user) != nullptr; }
  std::vector<UserId> list_users(Range range) const { return subscriptions_.list_users(range); }
  std::vector<SubscriberKey> list_subscribers() const;
  std::size_t get_stream_count() const { return indexes_.size(); }
  /// Returns about how many bytes wait for the uplink.
  std::size_t estimate_backlog() const;
  /// Returns how long the first subscriber has waited for its turn.
  Duration get_wait_duration(TimePoint now) const {
    return turns_.empty() ? Duration{} : now - turns_.front().release_time;
  }

  /// Call it whenever the owner's state of `user` has changed, or its absence has become known.
  void mark_changed(UserId user, const Version& previous, const Version& current);

  /// Lets the changes since the last call be sent, so that they share datagrams.
  void release_updates(TimePoint now);
  /// Each sends one message, or returns false if none is due.
  bool send_check(TimePoint now);
  bool send_updates(TimePoint now);

  void close_idle_streams(TimePoint request_time_min);
  void erase_closed_subscriptions(TimePoint now, Range range);
  /// Computes every digest from the owner's records, so that a missed mark_changed is noticed.
  void recompute_digests();

 private:
  /// Into subscribers_.
  using SubscriberIndex = std::uint16_t;

  struct SubscriptionEntry {
    Unaligned<UserId> user;
    Unaligned<SubscriberIndex> subscriber;
  };

  struct Subscriber {
    SubscriberKey key{};
    UserId account{};
    std::uint32_t ip = 0;  ///< 0 for account 0.
    StreamId stream{};     ///< 0 once closed.
    link::LinkId link{};
    std::uint32_t generation = 0;
    std::uint32_t next_sequence = 0;
    /// Bit i is set if the request `next_sequence - 1 - i` has been applied.
    std::uint32_t applied_requests = 0;
    Digest digest = 0;
    std::uint32_t user_count = 0;
    /// The batches that remain of its turn, or 0 between turns.
    std::uint16_t turn_batch_count = 0;
    bool is_queued = false;
    /// The last Check had no digest, so another follows the round.
    bool is_digest_due = false;
    TimePoint request_time;
    TimePoint check_time;
    /// It has acknowledged every update that was queued then.
    TimePoint drain_time = TimePoint::min();
    /// When the current pass over the queued users began.
    TimePoint pass_time = TimePoint::min();
    UpdateStream updates{Granularity::content};

    /// Returns false for a retransmission.
    bool try_accept_sequence(std::uint32_t sequence);
    void update_drain_time(TimePoint now) {
      drain_time = updates.get_pending_count() == 0 && !updates.is_round_open() ? now : drain_time;
    }
  };

  struct Turn {
    SubscriberIndex subscriber = 0;
    TimePoint release_time;
  };

  /// Of the open streams of one account or IP address.
  struct Usage {
    std::uint32_t stream_count = 0;
    std::uint32_t user_count = 0;
  };

  /// Returns whether a new subscriber must wait for an update to know if `user` has a live record.
  /// Only a supernode needs to know.
  bool is_awaited(UserId user) const;
  Subscriber* find_subscriber(SubscriberKey key);
  SubscriberIndex get_index(const Subscriber& subscriber) const {
    return static_cast<SubscriberIndex>(&subscriber - subscribers_.data());
  }
  void open_stream(TimePoint now, SubscriberKey key, const Sender& sender, StreamId stream);
  Usage get_usage(UserId account) const;
  Usage get_ip_usage(std::uint32_t ip) const;
  /// Adds to the usage of the subscriber's account and IP address.
  void add_usage(const Subscriber& subscriber, int stream_count, int user_count);
  /// Closes streams of the IP address or else the account with the most subscriptions, if those are
  /// a large share of the table and over twice those of `requester`. Account 0 counts as having
  /// none.
  void evict_largest_subscriber(const Subscriber& requester);
  /// Returns whether `subscriber` may subscribe to `user`, and makes room for it.
  bool try_admit_subscription(TimePoint now, const Subscriber& subscriber, UserId user);
  /// Returns false if a limit has been reached.
  bool apply_changes(TimePoint now, Subscriber& subscriber, const pb::Subscribe& request);
  Digest compute_entry_digest(UserId user) const;
  void write_check(TimePoint now, Subscriber& subscriber, pb::Check& check);
  void schedule_check(Subscriber& subscriber, TimePoint time);
  /// Each does nothing unless `subscriber` can send and is not queued. The first queues it for the
  /// next release_updates, and the second at once: at the front if its turn has begun.
  void schedule_updates(Subscriber& subscriber);
  void queue_turn(TimePoint now, Subscriber& subscriber);
  void handle_batch_response(TimePoint now, Subscriber& subscriber, const pb::Response* response);

  Messenger& messenger_;
  Owner& owner_;
  link::Channel destination_;
  std::size_t account_users_max_;
  /// A closed element is reused once its subscriptions have been erased.
  std::vector<Subscriber> subscribers_;
  absl::flat_hash_map<SubscriberKey, SubscriberIndex> indexes_;
  absl::flat_hash_map<UserId, Usage> usage_by_account_;
  absl::flat_hash_map<std::uint32_t, Usage> usage_by_ip_;
  /// The subscriptions of closed streams that have yet to be erased.
  std::size_t closed_user_count_ = 0;
  UserTable<SubscriptionEntry> subscriptions_;
  absl::btree_set<std::pair<TimePoint, SubscriberIndex>> check_times_;
  std::vector<SubscriberIndex> changed_subscribers_;
  std::deque<Turn> turns_;
};

}  // namespace cedarline::presence
