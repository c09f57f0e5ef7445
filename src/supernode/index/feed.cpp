#include "supernode/index/feed.hpp"

namespace cedarline::presence {
namespace {

/// A member expects one stream for each group, and a supernode one for each client.
constexpr std::size_t streams_max = 16'384;
/// Thirty times the mean, in about 6 MiB.
constexpr std::size_t subscriptions_max = 300'000;
constexpr Duration stream_idle_timeout = 3 * poll_cycle_max;

}  // namespace

pb::Response Feed::handle_subscribe(TimePoint now, link::LinkId link,
                                    const pb::Subscribe& request) {
  const StreamId stream{request.stream_id()};
  if (request.sequence() == 0 && stream != StreamId{} && !subscriber_ids_.contains(stream) &&
      subscribers_.size() < streams_max) {
    subscriber_ids_[stream] = ++last_subscriber_id_;
    subscribers_[last_subscriber_id_].stream = stream;
  }
  const auto entry = subscriber_ids_.find(stream);
  if (entry == subscriber_ids_.end() || !apply_changes(now, entry->second, request)) {
    close_stream(stream);
    return make_refusal();
  }
  Subscriber& subscriber = subscribers_.at(entry->second);
  subscriber.link = link;
  subscriber.request_time = now;
  subscriber.is_released = !subscriber.updates.is_empty();
  schedule_subscriber(entry->second, subscriber);
  return {};
}

bool Feed::apply_changes(TimePoint now, SubscriberId id, const pb::Subscribe& request) {
  Subscriber& subscriber = subscribers_.at(id);
  if (request.sequence() != subscriber.next_sequence) {
    return request.sequence() < subscriber.next_sequence;  // A retransmission.
  }
  ++subscriber.next_sequence;
  for (const std::uint64_t user : request.removed()) {
    subscriber.user_count -= subscriptions_.erase({UserId{user}, id});
    subscriber.updates.erase_user(UserId{user});
  }
  for (const auto& [user, version] : read_versions(request.added())) {
    if (subscriber.user_count >= options_.stream_users_max ||
        subscriptions_.size() >= subscriptions_max) {
      return false;
    }
    subscriber.user_count += subscriptions_.emplace(user, id).second ? 1 : 0;
    owner_.handle_user_subscribed(now, user);
    subscriber.updates.erase_user(user);
    if (get_version(owner_.find_record(user)) != version) {
      subscriber.updates.mark_changed(user, version);
    }
  }
  return true;
}

void Feed::set_link(StreamId stream, link::LinkId link) {
  if (const auto entry = subscriber_ids_.find(stream); entry != subscriber_ids_.end()) {
    subscribers_.at(entry->second).link = link;
  }
}

void Feed::close_stream(StreamId stream) {
  if (const auto entry = subscriber_ids_.extract(stream)) {
    subscribers_.erase(entry.mapped());
    has_closed_streams_ = true;
  }
}

bool Feed::has_subscriber(UserId user) const {
  const auto entry = subscriptions_.lower_bound({user, 0});
  return entry != subscriptions_.end() && entry->first == user;
}

void Feed::mark_changed(UserId user, const Version& previous_version) {
  for (auto entry = subscriptions_.lower_bound({user, 0});
       entry != subscriptions_.end() && entry->first == user; ++entry) {
    if (Subscriber* subscriber = find_subscriber(entry->second)) {
      subscriber->updates.mark_changed(user, previous_version);
      schedule_subscriber(entry->second, *subscriber);
    }
  }
}

Feed::Subscriber* Feed::find_subscriber(SubscriberId id) {
  const auto entry = subscribers_.find(id);
  return entry == subscribers_.end() ? nullptr : &entry->second;
}

void Feed::schedule_subscriber(SubscriberId id, Subscriber& subscriber) {
  if (!subscriber.is_queued && (subscriber.is_released || !options_.is_polled) &&
      subscriber.updates.can_send()) {
    subscriber.is_queued = true;
    ready_subscribers_.push_back(id);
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
  const Bytes batch =
      subscriber->updates.can_send() ? subscriber->updates.take_batch(owner_) : Bytes{};
  if (!batch.empty()) {
    pb::Request request;
    request.mutable_updates()->set_stream_id(to_underlying(subscriber->stream));
    request.mutable_updates()->set_round(subscriber->updates.get_round());
    request.mutable_updates()->set_batch(batch.data(), batch.size());
    messenger_.send_request(now, subscriber->link, options_.destination, request,
                            [this, id](TimePoint time, const pb::Response* response) {
                              handle_batch_response(time, id, response);
                            });
  }
  subscriber->is_released = !subscriber->updates.is_empty();
  schedule_subscriber(id, *subscriber);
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
  schedule_subscriber(id, *subscriber);
}

void Feed::collect_garbage(TimePoint now) {
  std::vector<StreamId> expired_streams;
  for (const auto& [id, subscriber] : subscribers_) {
    if (options_.is_polled && now - subscriber.request_time > stream_idle_timeout) {
      expired_streams.push_back(subscriber.stream);
    }
  }
  for (const StreamId stream : expired_streams) {
    close_stream(stream);
  }
  if (std::exchange(has_closed_streams_, false)) {
    absl::erase_if(subscriptions_,
                   [this](const auto& entry) { return !subscribers_.contains(entry.second); });
  }
}

}  // namespace cedarline::presence
