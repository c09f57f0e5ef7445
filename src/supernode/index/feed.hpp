#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>

#include "protocol/presence/unaligned.hpp"
#include "supernode/index/messenger.hpp"
#include "supernode/index/returned_updates.hpp"
#include "supernode/index/user_table.hpp"

namespace cedarline::presence {

/// The serving end of subscriptions: a group member's to supernodes, or a supernode's to clients.
class Feed {
 public:
  class Owner : public RecordSource {
   public:
    /// `user` has gained its first subscriber, or lost its last.
    virtual void handle_user_added(TimePoint /*now*/, UserId /*user*/) {}
    virtual void handle_user_removed(TimePoint /*now*/, UserId /*user*/) {}
    virtual void prefetch_records(std::span<const UserId> /*users*/) const {}
    /// The record of `user` is about to be queued for a new subscriber.
    virtual void prepare_record(TimePoint /*now*/, UserId /*user*/) {}
    /// The subscriber did not accept its updates, and its stream has been closed.
    virtual void handle_stream_failed(TimePoint /*now*/, StreamId /*stream*/) {}
  };

  struct Options {
    link::Channel destination{};
    /// If set, updates wait for the subscriber's next request.
    bool is_polled = false;
    std::size_t stream_users_max = 0;
  };

  Feed(Messenger& messenger, Owner& owner, const Options& options)
      : messenger_(messenger), owner_(owner), options_(options) {}

  /// `client` is the subscribing user, or 0 for a supernode.
  pb::Response handle_subscribe(TimePoint now, link::LinkId link, const pb::Subscribe& request,
                                UserId client = {});
  void set_link(StreamId stream, link::LinkId link);
  void close_stream(StreamId stream);
  /// The subscriber will send no new request, so `stream` expires once its updates are sent.
  void mark_leaving(StreamId stream);
  /// These two count a closed stream until collect_garbage.
  bool has_subscriber(UserId user) const { return subscriptions_.find_entry(user) != nullptr; }
  std::vector<UserId> list_users(Group group) const { return subscriptions_.list_users(group); }
  std::size_t get_stream_count() const { return indexes_.size(); }
  std::size_t count_streams_active_since(TimePoint time) const;
  /// Returns how long the released updates of `stream` have been backlogged.
  Duration get_backlog_duration(StreamId stream) const;

  /// Queues an update for each subscriber of `user`.
  void mark_changed(UserId user, const Version& previous_version);

  /// Serves the next subscriber in turn with one batch. Returns false if none is ready.
  bool send_next(TimePoint now);

  /// Closes expired streams. If many are closed, it also calls collect_garbage.
  void expire_streams(TimePoint now);
  /// Erases the subscriptions of closed streams, in time proportional to all subscriptions.
  void collect_garbage(TimePoint now);

 private:
  /// Into subscribers_.
  using SubscriberIndex = std::uint16_t;

  /// Identifies a subscriber even after its index has been reused.
  struct SubscriberId {
    SubscriberIndex index = 0;
    std::uint32_t generation = 0;
  };

  struct SubscriptionEntry {
    Unaligned<UserId> user;
    Unaligned<SubscriberIndex> subscriber;
  };

  struct Subscriber {
    StreamId stream{};
    std::uint32_t generation = 0;
    link::LinkId link{};
    std::uint32_t next_sequence = 0;
    std::uint32_t user_count : 28 = 0;
    bool is_leaving : 1 = false;
    bool is_request_repeated : 1 = false;
    bool is_released : 1 = false;
    bool is_queued : 1 = false;
    TimePoint request_time;
    /// Of the last request that found no backlog.
    TimePoint backlog_start_time;
    UpdateStream updates;
    /// Those in the response to the last poll, which may be repeated.
    std::unique_ptr<ReturnedUpdates> returned_updates;
  };

  static_assert(sizeof(Subscriber) <= 80);

  Subscriber* find_subscriber(SubscriberId id);
  bool apply_changes(TimePoint now, SubscriberIndex index, const pb::Subscribe& request);
  /// Returns false if the queued updates were obsolete.
  bool take_updates(Subscriber& subscriber, pb::Updates& updates);
  void schedule_subscriber(SubscriberIndex index);
  void open_stream(TimePoint now, StreamId stream);
  void handle_batch_response(TimePoint now, SubscriberId id, const pb::Response* response);

  Messenger& messenger_;
  Owner& owner_;
  Options options_;
  /// Null once closed.
  std::vector<std::unique_ptr<Subscriber>> subscribers_;
  std::uint32_t last_generation_ = 0;
  absl::flat_hash_map<StreamId, SubscriberIndex> indexes_;
  /// A closed index becomes free once its subscriptions have been erased.
  std::vector<SubscriberIndex> closed_indexes_;
  std::vector<SubscriberIndex> free_indexes_;
  UserTable<SubscriptionEntry> subscriptions_;
  std::deque<SubscriberId> ready_subscribers_;
};

}  // namespace cedarline::presence
