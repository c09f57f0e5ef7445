#include "supernode/index/feed.hpp"

namespace cedarline::presence {
namespace {

/// A member expects one stream for each group, and a supernode one for each client.
constexpr std::size_t streams_max = 16'384;
static_assert(2 * streams_max <= UINT16_MAX);
/// Thirty times the mean, in about 4 MiB.
constexpr std::size_t subscriptions_max = 300'000;
constexpr Duration stream_idle_timeout = 3 * poll_cycle_max;
/// With more closed streams, their memory is worth a scan of all subscriptions.
constexpr std::size_t open_streams_per_closed_min = 8;
/// A shorter queue costs less to send than a new subscription, so it is no backlog.
constexpr std::size_t backlog_size_min = 8;
constexpr std::size_t subscribed_users_per_update = 16;

}  // namespace

pb::Response Feed::handle_subscribe(TimePoint now, link::LinkId link, const pb::Subscribe& request,
                                    UserId client) {
  const StreamId stream{request.stream_id()};
  if (request.sequence() == 0 && stream != StreamId{} && !indexes_.contains(stream) &&
      indexes_.size() < streams_max) {
    open_stream(now, stream);
  }
  const auto entry = indexes_.find(stream);
  const bool is_new_request =
      entry != indexes_.end() && request.sequence() == subscribers_[entry->second]->next_sequence;
  if (entry == indexes_.end() || !apply_changes(now, entry->second, request)) {
    close_stream(stream);
    return make_refusal();
  }
  Subscriber& subscriber = *subscribers_[entry->second];
  subscriber.link = link;
  subscriber.request_time = now;
  subscriber.updates.set_client(client);
  subscriber.is_leaving = false;
  subscriber.is_request_repeated = !is_new_request;
  pb::Response response;
  if (is_new_request) {
    if (!subscriber.is_released ||
        subscriber.updates.get_pending_count() <
            std::max(backlog_size_min, subscriber.user_count / subscribed_users_per_update)) {
      subscriber.backlog_start_time = now;
    }
    if (std::exchange(subscriber.returned_updates, nullptr)) {
      subscriber.updates.acknowledge_batch();
    }
    if (!owner_.is_incomplete()) {
      subscriber.updates.queue_unreported_absences();
    }
    if (pb::Updates updates; options_.is_polled && subscriber.updates.has_only_small_batch() &&
                             take_updates(subscriber, updates)) {
      subscriber.returned_updates = std::make_unique<ReturnedUpdates>(updates, owner_);
      *response.mutable_updates() = std::move(updates);
    }
    subscriber.is_released = !subscriber.updates.is_empty();
    schedule_subscriber(entry->second);
  } else if (subscriber.returned_updates) {
    *response.mutable_updates() = subscriber.returned_updates->build_message(stream);
  }
  return response;
}

bool Feed::take_updates(Subscriber& subscriber, pb::Updates& updates) {
  const Bytes batch = subscriber.updates.take_batch(owner_);
  updates.set_stream_id(to_underlying(subscriber.stream));
  updates.set_round(subscriber.updates.get_round());
  updates.mutable_batch()->assign(as_string_view(batch));
  return !batch.empty();
}

void Feed::open_stream(TimePoint now, StreamId stream) {
  if (closed_indexes_.size() >= streams_max) {
    collect_garbage(now);
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<SubscriberIndex>(subscribers_.size()));
    subscribers_.emplace_back();
  }
  indexes_[stream] = free_indexes_.back();
  subscribers_[free_indexes_.back()] =
      std::make_unique<Subscriber>(Subscriber{.stream = stream, .generation = ++last_generation_});
  free_indexes_.pop_back();
}

bool Feed::apply_changes(TimePoint now, SubscriberIndex index, const pb::Subscribe& request) {
  Subscriber& subscriber = *subscribers_[index];
  if (request.sequence() != subscriber.next_sequence) {
    return request.sequence() < subscriber.next_sequence;  // A retransmission.
  }
  ++subscriber.next_sequence;
  const auto is_own = [index](const SubscriptionEntry& entry) { return entry.subscriber == index; };
  for (const std::uint64_t field : request.removed()) {
    const UserId user{field};
    if (subscriptions_.erase_entry(user, is_own)) {
      --subscriber.user_count;
      subscriber.updates.erase_user(user);
      if (!has_subscriber(user)) {
        owner_.handle_user_removed(now, user);
      }
    }
  }
  const std::vector<UserVersion> added = read_versions(request.added());
  std::vector<UserId> added_users(added.size());
  std::ranges::transform(added, added_users.begin(), &UserVersion::user);
  subscriptions_.prefetch_entries(added_users);
  owner_.prefetch_records(added_users);
  for (const auto& [user, version] : added) {
    if (subscriber.user_count >= options_.stream_users_max ||
        subscriptions_.size() >= subscriptions_max) {
      return false;
    }
    const auto entries = subscriptions_.find_entries(user);
    const bool is_new_user = entries.empty();
    if (std::ranges::none_of(entries, is_own)) {
      subscriptions_.insert_entry({user, index});
      ++subscriber.user_count;
    }
    if (is_new_user) {
      owner_.handle_user_added(now, user);
    }
    const bool is_current = get_version(owner_.find_record(user)) == version;
    if (!is_current) {
      owner_.prepare_record(now, user);
    }
    subscriber.updates.erase_user(user);
    if (!is_current) {
      subscriber.updates.mark_changed(user, version);
    }
  }
  return true;
}

void Feed::set_link(StreamId stream, link::LinkId link) {
  if (const auto entry = indexes_.find(stream); entry != indexes_.end()) {
    subscribers_[entry->second]->link = link;
  }
}

void Feed::mark_leaving(StreamId stream) {
  if (const auto entry = indexes_.find(stream); entry != indexes_.end()) {
    // The subscriber may have acted on another response to a repeated request.
    Subscriber& subscriber = *subscribers_[entry->second];
    subscriber.is_leaving = !subscriber.is_request_repeated;
  }
}

void Feed::close_stream(StreamId stream) {
  if (const auto entry = indexes_.extract(stream)) {
    subscribers_[entry.mapped()].reset();
    closed_indexes_.push_back(entry.mapped());
  }
}

std::size_t Feed::count_streams_active_since(TimePoint time) const {
  return std::ranges::count_if(subscribers_, [time](const auto& subscriber) {
    return subscriber && subscriber->request_time >= time;
  });
}

Duration Feed::get_backlog_duration(StreamId stream) const {
  const auto entry = indexes_.find(stream);
  if (entry == indexes_.end()) {
    return {};
  }
  const Subscriber& subscriber = *subscribers_[entry->second];
  return subscriber.request_time - subscriber.backlog_start_time;
}

void Feed::mark_changed(UserId user, const Version& previous_version) {
  const auto entries = subscriptions_.find_entries(user);
  for (const SubscriptionEntry& entry : entries) {
    prefetch_object(subscribers_[entry.subscriber].get());
  }
  for (const SubscriptionEntry& entry : entries) {
    if (const auto& subscriber = subscribers_[entry.subscriber]) {
      subscriber->updates.mark_changed(user, previous_version);
      schedule_subscriber(entry.subscriber);
    }
  }
}

Feed::Subscriber* Feed::find_subscriber(SubscriberId id) {
  Subscriber* subscriber = subscribers_[id.index].get();
  return subscriber != nullptr && subscriber->generation == id.generation ? subscriber : nullptr;
}

void Feed::schedule_subscriber(SubscriberIndex index) {
  Subscriber& subscriber = *subscribers_[index];
  if (!subscriber.is_queued && (subscriber.is_released || !options_.is_polled) &&
      subscriber.updates.can_send()) {
    subscriber.is_queued = true;
    ready_subscribers_.push_back({index, subscriber.generation});
  }
}

bool Feed::send_next(TimePoint now) {
  if (ready_subscribers_.empty()) {
    return false;
  }
  const SubscriberId id = ready_subscribers_.front();
  ready_subscribers_.pop_front();
  Subscriber* subscriber = find_subscriber(id);
  if (subscriber == nullptr) {
    return true;
  }
  subscriber->is_queued = false;
  if (pb::Request request;
      subscriber->updates.can_send() && take_updates(*subscriber, *request.mutable_updates())) {
    messenger_.send_request(now, subscriber->link, options_.destination, request,
                            [this, id](TimePoint time, const pb::Response* response) {
                              handle_batch_response(time, id, response);
                            });
  }
  subscriber->is_released = !subscriber->updates.is_empty();
  schedule_subscriber(id.index);
  return true;
}

void Feed::handle_batch_response(TimePoint now, SubscriberId id, const pb::Response* response) {
  Subscriber* subscriber = find_subscriber(id);
  if (subscriber == nullptr) {
    return;
  }
  if (response == nullptr || response->is_refused()) {
    const StreamId stream = subscriber->stream;
    close_stream(stream);
    owner_.handle_stream_failed(now, stream);
    return;
  }
  subscriber->updates.acknowledge_batch();
  schedule_subscriber(id.index);
}

void Feed::expire_streams(TimePoint now) {
  for (const auto& subscriber : subscribers_) {
    if (!subscriber) {
      continue;
    }
    // A retransmission of the last request can arrive for request_timeout.
    const bool is_finished = subscriber->is_leaving && !subscriber->is_released;
    if (now - subscriber->request_time > (is_finished ? request_timeout : stream_idle_timeout)) {
      close_stream(subscriber->stream);
    }
  }
  if (closed_indexes_.size() * open_streams_per_closed_min > indexes_.size()) {
    collect_garbage(now);
  }
}

void Feed::collect_garbage(TimePoint now) {
  if (closed_indexes_.empty()) {
    return;
  }
  indexes_.rehash(0);
  std::vector<bool> is_closed(subscribers_.size());
  for (const SubscriberIndex index : std::exchange(closed_indexes_, {})) {
    is_closed[index] = true;
    free_indexes_.push_back(index);
  }
  std::vector<UserId> users;
  subscriptions_.erase_entries_if([&](const SubscriptionEntry& entry) -> bool {
    if (is_closed[entry.subscriber] && (users.empty() || users.back() != entry.user)) {
      users.push_back(entry.user);
    }
    return is_closed[entry.subscriber];
  });
  for (const UserId user : users) {
    if (!has_subscriber(user)) {
      owner_.handle_user_removed(now, user);
    }
  }
}

}  // namespace cedarline::presence
