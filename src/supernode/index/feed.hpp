#pragma once

#include <deque>

#include <absl/container/btree_set.h>

#include "supernode/index/messenger.hpp"
#include "supernode/index/update_stream.hpp"

namespace cedarline::presence {

/// The serving end of subscriptions: a group member's to supernodes, or a supernode's to clients.
class Feed {
 public:
  class Owner : public RecordSource {
   public:
    /// Called before find_record for each user that a subscriber adds.
    virtual void handle_user_subscribed(TimePoint /*now*/, UserId /*user*/) {}
    /// The subscriber did not accept its updates, and its stream has been closed.
    virtual void handle_stream_failed(TimePoint /*now*/, StreamId /*stream*/) {}
  };

  struct Options {
    link::Channel destination{};
    /// If set, updates wait for the subscriber's next request, and a silent subscriber expires.
    bool is_polled = false;
    std::size_t stream_users_max = 0;
  };

  Feed(Messenger& messenger, Owner& owner, const Options& options)
      : messenger_(messenger), owner_(owner), options_(options) {}

  pb::Response handle_subscribe(TimePoint now, link::LinkId link, const pb::Subscribe& request);
  void set_link(StreamId stream, link::LinkId link);
  void close_stream(StreamId stream);
  bool has_subscriber(UserId user) const;
  std::size_t get_stream_count() const { return subscribers_.size(); }

  /// Queues an update for each subscriber of `user`.
  void mark_changed(UserId user, const Version& previous_version);

  /// Serves the next subscriber in turn with one batch. Returns false if none is ready.
  bool send_next(TimePoint now);

  /// Closes expired streams, and erases the subscriptions of closed ones.
  void collect_garbage(TimePoint now);

 private:
  /// Never reused, unlike a StreamId, which the subscriber chooses.
  using SubscriberId = std::uint32_t;

  struct Subscriber {
    StreamId stream{};
    link::LinkId link{};
    std::uint32_t next_sequence = 0;
    std::uint32_t user_count = 0;
    bool is_released = false;
    bool is_queued = false;
    TimePoint request_time;
    UpdateStream updates;
  };

  Subscriber* find_subscriber(SubscriberId id);
  bool apply_changes(TimePoint now, SubscriberId id, const pb::Subscribe& request);
  void schedule_subscriber(SubscriberId id, Subscriber& subscriber);
  void handle_batch_response(TimePoint now, SubscriberId id, const pb::Response* response);

  Messenger& messenger_;
  Owner& owner_;
  Options options_;
  absl::flat_hash_map<SubscriberId, Subscriber> subscribers_;
  absl::flat_hash_map<StreamId, SubscriberId> subscriber_ids_;
  absl::btree_set<std::pair<UserId, SubscriberId>> subscriptions_;
  std::deque<SubscriberId> ready_subscribers_;
  SubscriberId last_subscriber_id_ = 0;
  bool has_closed_streams_ = false;
};

}  // namespace cedarline::presence
