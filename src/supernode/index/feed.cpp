#include "supernode/index/feed.hpp"

namespace cedarline::presence {
namespace {

/// A member expects one stream for each group, and a server one for each client.
constexpr std::size_t streams_max = 16'384;
static_assert(2 * streams_max <= UINT16_MAX);
/// Thirty times the mean, in about 4 MiB.
constexpr std::size_t subscriptions_max = 300'000;
/// Making room reads the whole table, so it must free at least this many subscriptions.
constexpr std::size_t eviction_count_min = subscriptions_max / 32;
static_assert(client_subscriptions_max < eviction_count_min);

/// Returns the most batches of one turn. On a scarce uplink, a subscriber that loads a long list,
/// perhaps again and again, delays the others by at most maintenance_interval in each pass.
std::uint16_t count_turn_batches(const UplinkBudget& budget) {
  return static_cast<std::uint16_t>(std::clamp<double>(
      budget.get_rate_max() * to_seconds(maintenance_interval) / batch_size_max, 1, UINT16_MAX));
}

/// Returns the most subscriptions of any key but 0, and that key.
template <typename UsageMap>
auto find_largest_usage(const UsageMap& usages) {
  using Key = typename UsageMap::key_type;
  std::pair<std::uint32_t, Key> largest{};
  for (const auto& [key, usage] : usages) {
    if (key != Key{}) {
      largest = std::max(largest, std::pair(usage.user_count, key));
    }
  }
  return largest;
}

}  // namespace

bool Feed::Subscriber::try_accept_sequence(std::uint32_t sequence) {
  if (sequence >= next_sequence) {
    const std::uint32_t distance = sequence - std::exchange(next_sequence, sequence + 1);
    applied_requests = distance < 31 ? applied_requests << (distance + 1) : 0;
  }
  const std::uint32_t age = next_sequence - 1 - sequence;
  const std::uint32_t bit = age < 32 ? 1U << age : 0;
  return (std::exchange(applied_requests, applied_requests | bit) & bit) == 0;
}

pb::Response Feed::handle_subscribe(TimePoint now, SubscriberKey key, const Sender& sender,
                                    const pb::Subscribe& request) {
  const StreamId stream{request.stream_id()};
  if (request.sequence() == 0 && stream != StreamId{} && stream != get_stream(key)) {
    open_stream(now, key, sender, stream);
  }
  Subscriber* subscriber = find_subscriber(key);
  if (subscriber == nullptr || subscriber->stream != stream) {
    return make_refusal();
  }
  if (subscriber->try_accept_sequence(request.sequence()) &&
      !apply_changes(now, *subscriber, request)) {
    close_stream(key);
    pb::Response refusal = make_refusal();
    refusal.set_is_over_quota(true);
    return refusal;
  }
  subscriber->link = sender.link;
  subscriber->request_time = now;
  pb::Response response;
  for (int index = 0; index < request.added().users_size(); ++index) {
    if (is_awaited(UserId{request.added().users(index)})) {
      response.add_awaited(index);
    }
  }
  // A server may not have the records of added users yet. A member has queued them as awaited.
  if (request.added().users().empty() || destination_ == link::Channel::presence_index) {
    subscriber->update_drain_time(now);
  }
  write_check(now, *subscriber, *response.mutable_check());
  return response;
}

Feed::Usage Feed::get_usage(UserId account) const {
  const auto entry = usage_by_account_.find(account);
  return entry != usage_by_account_.end() ? entry->second : Usage{};
}

Feed::Usage Feed::get_ip_usage(std::uint32_t ip) const {
  const auto entry = usage_by_ip_.find(ip);
  return entry != usage_by_ip_.end() ? entry->second : Usage{};
}

void Feed::add_usage(const Subscriber& subscriber, int stream_count, int user_count) {
  const auto add_to = [&](auto& usages, auto key) {
    Usage& usage = usages[key];
    usage.user_count += user_count;
    usage.stream_count += stream_count;
    if (usage.stream_count == 0) {
      usages.erase(key);
    }
  };
  add_to(usage_by_account_, subscriber.account);
  add_to(usage_by_ip_, subscriber.ip);
}

// Accounts are free, so across IP addresses a requester counts with all accounts of its own.
void Feed::evict_largest_subscriber(const Subscriber& requester) {
  const auto exceeds = [](std::uint32_t user_count, const Usage& usage) {
    return user_count >= eviction_count_min && user_count > 2 * usage.user_count;
  };
  // This supernode's own poller cannot move to another member.
  const Usage ip_usage = requester.account != UserId{} ? get_ip_usage(requester.ip) : Usage{};
  if (const auto [user_count, ip] = find_largest_usage(usage_by_ip_);
      exceeds(user_count, ip_usage)) {
    // The largest first, which spares the ordinary users of a shared address.
    std::vector<std::pair<std::uint32_t, SubscriberKey>> streams;
    for (const Subscriber& subscriber : subscribers_) {
      if (subscriber.ip == ip) {
        streams.emplace_back(subscriber.user_count, subscriber.key);
      }
    }
    std::ranges::sort(streams);
    for (; !streams.empty() && closed_user_count_ < eviction_count_min; streams.pop_back()) {
      close_stream(streams.back().second);
    }
    return;
  }
  const auto [user_count, account] = find_largest_usage(usage_by_account_);
  if (!exceeds(user_count, get_usage(requester.account))) {
    return;
  }
  for (const Subscriber& subscriber : subscribers_) {
    if (subscriber.account == account &&
        (subscriber.ip == requester.ip || exceeds(user_count, ip_usage))) {
      close_stream(subscriber.key);
    }
  }
}

bool Feed::try_admit_subscription(TimePoint now, const Subscriber& subscriber, UserId user) {
  if (subscriber.account != UserId{} &&
      get_usage(subscriber.account).user_count >= account_users_max_) {
    return false;
  }
  // Each iteration erases at least eviction_count_min subscriptions.
  while (subscriptions_.size() >= subscriptions_max ||
         (!owner_.has_room_for_user(user) && !has_subscriber(user))) {
    if (closed_user_count_ < eviction_count_min) {
      evict_largest_subscriber(subscriber);
    }
    if (closed_user_count_ < eviction_count_min) {
      return false;
    }
    erase_closed_subscriptions(now, {});
  }
  return true;
}

void Feed::open_stream(TimePoint now, SubscriberKey key, const Sender& sender, StreamId stream) {
  const UserId account = sender.account;
  close_stream(key);
  if (indexes_.size() >= streams_max ||
      (account != UserId{} &&
       (get_usage(account).stream_count >= owner_.get_account_streams_max() ||
        get_ip_usage(sender.address.ip).stream_count >= owner_.get_ip_streams_max()))) {
    return;
  }
  if (subscribers_.size() >= 2 * streams_max) {
    erase_closed_subscriptions(now, {});
  }
  auto subscriber = std::ranges::find_if(subscribers_, [](const Subscriber& candidate) {
    return candidate.stream == StreamId{} && candidate.user_count == 0;
  });
  if (subscriber == subscribers_.end()) {
    reserve_next_element(subscribers_);
    subscriber = subscribers_.insert(subscribers_.end(), Subscriber{});
  }
  *subscriber = {.key = key,
                 .account = account,
                 .ip = sender.get_charged_ip(),
                 .stream = stream,
                 .generation = subscriber->generation,
                 .is_queued = subscriber->is_queued};
  indexes_[key] = get_index(*subscriber);
  add_usage(*subscriber, 1, 0);
}

bool Feed::apply_changes(TimePoint now, Subscriber& subscriber, const pb::Subscribe& request) {
  const SubscriberIndex index = get_index(subscriber);
  const auto is_own = [index](const SubscriptionEntry& entry) { return entry.subscriber == index; };
  for (const std::uint64_t field : request.removed()) {
    const UserId user{field};
    if (subscriptions_.erase_entry(user, is_own)) {
      --subscriber.user_count;
      add_usage(subscriber, 0, -1);
      subscriber.digest ^= compute_entry_digest(user);
      subscriber.updates.erase_user(user);
      if (!has_subscriber(user)) {
        owner_.handle_user_removed(now, user);
      }
    }
  }
  for (const auto& [user, version] : read_versions(request.added())) {
    if (!try_admit_subscription(now, subscriber, user)) {
      return false;
    }
    const auto entries = subscriptions_.find_entries(user);
    if (std::ranges::none_of(entries, is_own)) {
      if (entries.empty()) {
        owner_.handle_user_added(now, user);
      }
      subscriptions_.insert_entry({user, index});
      ++subscriber.user_count;
      add_usage(subscriber, 0, 1);
      subscriber.digest ^= compute_entry_digest(user);
    }
    subscriber.updates.erase_user(user);
    if (version == Version{} && is_awaited(user)) {
      subscriber.updates.mark_changed(user, awaited_version);
    } else if (!is_equivalent(get_state(owner_.find_entry(user)), version, Granularity::content)) {
      subscriber.updates.mark_changed(user, version);
    }
  }
  return true;
}

bool Feed::is_awaited(UserId user) const {
  if (destination_ != link::Channel::presence_index) {
    return false;
  }
  const RecordEntry* entry = owner_.find_entry(user);
  return entry != nullptr ? entry->get_state().is_live() : !owner_.is_absence_known(user);
}

Digest Feed::compute_entry_digest(UserId user) const {
  return compute_digest(user) ^
         compute_digest(user, get_state(owner_.find_entry(user)), Granularity::content);
}

Feed::Subscriber* Feed::find_subscriber(SubscriberKey key) {
  const auto entry = indexes_.find(key);
  return entry != indexes_.end() ? &subscribers_[entry->second] : nullptr;
}

void Feed::set_link(SubscriberKey key, link::LinkId link) {
  if (Subscriber* subscriber = find_subscriber(key)) {
    subscriber->link = link;
  }
}

StreamId Feed::get_stream(SubscriberKey key) {
  const Subscriber* subscriber = find_subscriber(key);
  return subscriber != nullptr ? subscriber->stream : StreamId{};
}

void Feed::close_stream(SubscriberKey key) {
  if (const auto entry = indexes_.extract(key)) {
    Subscriber& subscriber = subscribers_[entry.mapped()];
    check_times_.erase({subscriber.check_time, entry.mapped()});
    closed_user_count_ += subscriber.user_count;
    add_usage(subscriber, -1, -static_cast<int>(subscriber.user_count));
    subscriber = {.generation = subscriber.generation + 1,
                  .user_count = subscriber.user_count,
                  .is_queued = subscriber.is_queued};
  }
}

void Feed::request_check(TimePoint now, SubscriberKey key) {
  if (Subscriber* subscriber = find_subscriber(key)) {
    schedule_check(*subscriber, now);
  }
}

std::vector<SubscriberKey> Feed::list_subscribers() const {
  std::vector<SubscriberKey> keys;
  keys.reserve(indexes_.size());
  for (const auto& [key, index] : indexes_) {
    keys.push_back(key);
  }
  return keys;
}

std::size_t Feed::estimate_backlog() const {
  std::size_t update_count = 0;
  for (const Turn& turn : turns_) {
    const Subscriber& subscriber = subscribers_[turn.subscriber];
    update_count += subscriber.link != loopback_link ? subscriber.updates.get_pending_count() : 0;
  }
  return update_count * update_size_mean;
}

void Feed::mark_changed(UserId user, const Version& previous, const Version& current) {
  const Digest difference = compute_digest(user, previous, Granularity::content) ^
                            compute_digest(user, current, Granularity::content);
  for (const SubscriptionEntry& entry : subscriptions_.find_entries(user)) {
    Subscriber& subscriber = subscribers_[entry.subscriber];
    if (subscriber.stream == StreamId{}) {
      continue;
    }
    subscriber.digest ^= difference;
    if (is_equivalent(previous, current, Granularity::content)) {
      subscriber.updates.resume_user(user);
    } else {
      subscriber.updates.mark_changed(user, previous);
    }
    schedule_updates(subscriber);
  }
}

void Feed::schedule_updates(Subscriber& subscriber) {
  if (subscriber.updates.can_send() && !std::exchange(subscriber.is_queued, true)) {
    changed_subscribers_.push_back(get_index(subscriber));
  }
}

void Feed::queue_turn(TimePoint now, Subscriber& subscriber) {
  if (!subscriber.updates.can_send() || std::exchange(subscriber.is_queued, true)) {
    return;
  }
  if (subscriber.turn_batch_count > 0) {
    turns_.push_front({get_index(subscriber), now - get_wait_duration(now)});
  } else {
    turns_.push_back({get_index(subscriber), now});
  }
}

void Feed::release_updates(TimePoint now) {
  for (const SubscriberIndex index : std::exchange(changed_subscribers_, {})) {
    turns_.push_back({index, now});
  }
}

void Feed::schedule_check(Subscriber& subscriber, TimePoint time) {
  check_times_.erase({std::exchange(subscriber.check_time, time), get_index(subscriber)});
  check_times_.emplace(time, get_index(subscriber));
}

void Feed::write_check(TimePoint now, Subscriber& subscriber, pb::Check& check) {
  UpdateStream& updates = subscriber.updates;
  check.set_stream_id(to_underlying(subscriber.stream));
  check.set_next_sequence(subscriber.next_sequence);
  check.set_round(updates.get_round());
  check.set_is_incomplete(!updates.is_empty());
  raise_age(check, subscriber.drain_time != TimePoint::min() ? now - subscriber.drain_time
                                                             : Duration::max());
  subscriber.is_digest_due = updates.is_round_open();
  if (!subscriber.is_digest_due) {
    check.set_digest(subscriber.digest ^ updates.compute_unsent_digest(owner_));
  }
  schedule_check(subscriber, round_down_to_maintenance(
                                 now + owner_.complete_check(now, subscriber.key, check)));
  if (check.delay_ms() * 1ms < queue_deadline) {
    check.clear_delay_ms();  // Nobody acts on it, and Checks are a third of the traffic.
  }
  updates.resume_users();
  schedule_updates(subscriber);
}

bool Feed::send_check(TimePoint now) {
  if (check_times_.empty() || check_times_.begin()->first > now) {
    return false;
  }
  Subscriber& subscriber = subscribers_[check_times_.begin()->second];
  pb::Request request;
  subscriber.update_drain_time(now);
  write_check(now, subscriber, *request.mutable_check());
  messenger_.send_on_link(now, subscriber.link, destination_, request);
  return true;
}

bool Feed::send_updates(TimePoint now) {
  if (turns_.empty()) {
    return false;
  }
  const auto [index, release_time] = turns_.front();
  turns_.pop_front();
  Subscriber& subscriber = subscribers_[index];
  subscriber.is_queued = false;
  if (subscriber.turn_batch_count == 0) {
    subscriber.turn_batch_count = count_turn_batches(messenger_.get_budget());
  }
  // In a storm the queue may never be empty, although no update waits for long.
  if (subscriber.updates.can_send() && subscriber.updates.is_pass_start()) {
    subscriber.drain_time =
        std::max(subscriber.drain_time, std::exchange(subscriber.pass_time, now));
  }
  if (const Bytes batch =
          subscriber.updates.can_send() ? subscriber.updates.take_batch(owner_) : Bytes{};
      !batch.empty()) {
    pb::Request request;
    pb::Updates& updates = *request.mutable_updates();
    updates.set_stream_id(to_underlying(subscriber.stream));
    updates.set_round(subscriber.updates.get_round());
    updates.set_batch(batch.data(), batch.size());
    messenger_.send_on_link(now, subscriber.link, destination_, request,
                            [this, index, generation = subscriber.generation](
                                TimePoint time, const pb::Response* response) {
                              if (subscribers_[index].generation == generation) {
                                handle_batch_response(time, subscribers_[index], response);
                              }
                            });
  }
  if (--subscriber.turn_batch_count == 0 || subscriber.updates.is_pass_complete()) {
    subscriber.turn_batch_count = 0;
    queue_turn(now, subscriber);
  } else if (subscriber.updates.can_send()) {
    subscriber.is_queued = true;
    turns_.push_front({index, release_time});
  }
  return true;
}

void Feed::handle_batch_response(TimePoint now, Subscriber& subscriber,
                                 const pb::Response* response) {
  if (response == nullptr || response->is_refused()) {
    close_stream(subscriber.key);
    return;
  }
  subscriber.updates.acknowledge_batch();
  subscriber.update_drain_time(now);
  const bool is_round_open = subscriber.updates.is_round_open();
  if (!is_round_open && subscriber.is_digest_due) {
    schedule_check(subscriber, now);
  }
  if (is_round_open || subscriber.turn_batch_count > 0) {
    queue_turn(now, subscriber);
  } else {
    schedule_updates(subscriber);
  }
}

void Feed::close_idle_streams(TimePoint request_time_min) {
  for (const Subscriber& subscriber : subscribers_) {
    if (subscriber.stream != StreamId{} && subscriber.request_time < request_time_min) {
      close_stream(subscriber.key);
    }
  }
}

void Feed::erase_closed_subscriptions(TimePoint now, Range range) {
  std::vector<UserId> users;
  subscriptions_.erase_entries_if(range, [&](const SubscriptionEntry& entry) {
    Subscriber& subscriber = subscribers_[entry.subscriber];
    if (subscriber.stream != StreamId{} || !range.contains(get_position(UserId(entry.user)))) {
      return false;
    }
    --subscriber.user_count;
    --closed_user_count_;
    if (users.empty() || users.back() != entry.user) {
      users.push_back(entry.user);
    }
    return true;
  });
  for (const UserId user : users) {
    if (!has_subscriber(user)) {
      owner_.handle_user_removed(now, user);
    }
  }
}

void Feed::recompute_digests() {
  for (Subscriber& subscriber : subscribers_) {
    subscriber.digest = 0;
    subscriber.user_count = 0;
  }
  subscriptions_.visit_entries({}, [this](const SubscriptionEntry& entry) {
    Subscriber& subscriber = subscribers_[entry.subscriber];
    subscriber.digest ^= compute_entry_digest(entry.user);
    ++subscriber.user_count;
    return true;
  });
  indexes_.rehash(0);
  usage_by_account_.rehash(0);
  usage_by_ip_.rehash(0);
}

}  // namespace cedarline::presence
