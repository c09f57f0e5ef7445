#include "peer/session/request_queue.hpp"

#include "base/backoff.hpp"
#include "peer/session/errors.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

constexpr Backoff settlement_backoff{.initial = 1s, .maximum = 16s};
/// How long a background read of the lists may delay a command.
constexpr Duration read_time_slice = 1s;

}  // namespace

void RequestQueue::add_request(TimePoint now, proto::SessionRequest request, TimePoint deadline,
                               DirectoryResponseCallback callback) {
  add_entry(now, {std::move(request), {}, deadline, std::move(callback)});
}

void RequestQueue::add_task(TimePoint now, Task task, TimePoint deadline,
                            DirectoryResponseCallback callback) {
  add_entry(now, {{}, std::move(task), deadline, std::move(callback)});
}

void RequestQueue::add_entry(TimePoint now, Entry entry) {
  if (waiting_.size() >= waiting_commands_max) {
    timers_.schedule_failure(now, std::move(entry.callback), make_queue_full_error());
    return;
  }
  earliest_deadline_ =
      std::min(waiting_.empty() ? no_deadline : earliest_deadline_, entry.deadline);
  entry.hold_count = hold_count_;
  waiting_.push_back(std::move(entry));
  settlement_time_ = no_deadline;
  send_next_request(now);
}

std::function<void(TimePoint now)> RequestQueue::hold_requests() {
  return [this, count = ++hold_count_](TimePoint now) {
    released_count_ = std::max(released_count_, count);
    send_next_request(now);
  };
}

void RequestQueue::discard_requests(TimePoint now, ErrorCode cause) {
  if (is_reading_list()) {
    waiting_.splice(waiting_.begin(), batch_);
  }
  for (Entry& entry : waiting_) {
    timers_.schedule_failure(now, std::move(entry.callback), make_directory_error(cause));
  }
  waiting_.clear();
  list_reader_.reset();
  preemption_time_ = settlement_time_ = no_deadline;
  has_free_list_slots_ = false;
}

void RequestQueue::handle_timeout(TimePoint now) {
  if (poll_timeout() > now) {
    return;
  }
  if (settlement_time_ <= now) {
    settlement_time_ = no_deadline;
  }
  if (preemption_time_ <= now) {
    preemption_time_ = no_deadline;
    list_reader_->cancel_read();
    earliest_deadline_ = std::min(earliest_deadline_, batch_.front().deadline);
    waiting_.splice(waiting_.end(), batch_);
  }
  expire_entries(now);
  send_next_request(now);
}

void RequestQueue::expire_entries(TimePoint now) {
  std::list<Entry> expired;
  earliest_deadline_ = no_deadline;
  for (auto entry = waiting_.begin(); entry != waiting_.end();) {
    if (entry->deadline <= now) {
      expired.splice(expired.end(), waiting_, entry++);
    } else {
      earliest_deadline_ = std::min(earliest_deadline_, entry++->deadline);
    }
  }
  const char* cause = channel_.is_session_pending() ? "the sign-in" : "earlier commands";
  for (const Entry& entry : expired) {
    entry.callback(now, make_wait_timeout_error(cause));
  }
}

bool RequestQueue::is_reading_list() const {
  return !batch_.empty() && batch_.front().request.has_get_page();
}

// The directory derives each change's result from the state after the whole batch. That does not
// show whether a user who is removed again was refused by a full list.
bool RequestQueue::can_join_batch(const proto::SessionRequest& request) const {
  const auto is_compatible = [&](const Entry& entry) {
    return entry.request.has_change_lists() &&
           (has_free_list_slots_ || entry.request.change_lists().changes(0).user_name() !=
                                        request.change_lists().changes(0).user_name());
  };
  return batch_.empty() ||
         (batch_.size() < directory::changes_per_write_max && request.has_change_lists() &&
          std::ranges::all_of(batch_, is_compatible));
}

void RequestQueue::send_next_request(TimePoint now) {
  if (!batch_.empty() || is_settling_ || channel_.is_session_pending()) {
    return;
  }
  if (channel_.has_unsettled_write()) {
    if (settlement_time_ == no_deadline) {
      send_empty_write(now);
    }
    return;
  }
  while (!waiting_.empty() && waiting_.front().deadline > now &&
         waiting_.front().hold_count <= released_count_ &&
         can_join_batch(waiting_.front().request)) {
    batch_.splice(batch_.end(), waiting_, waiting_.begin());
  }
  if (!batch_.empty()) {
    send_batch(now);
  }
}

void RequestQueue::send_batch(TimePoint now) {
  const Entry& first = batch_.front();
  auto callback = std::bind_front(&RequestQueue::complete_request, this);
  if (first.task) {
    first.task(now);
  } else if (is_reading_list()) {
    if (!list_reader_) {
      list_reader_ = std::make_unique<ListReader>(channel_, timers_);
    }
    preemption_time_ = first.deadline > now + command_timeout ? now + read_time_slice : no_deadline;
    list_reader_->start_read(now, first.deadline, callback);
  } else {
    channel_.send_request(now, merge_batch(), first.deadline, callback);
  }
}

proto::SessionRequest RequestQueue::merge_batch() const {
  proto::SessionRequest request;
  for (const Entry& entry : batch_) {
    request.MergeFrom(entry.request);
  }
  return request;
}

void RequestQueue::send_empty_write(TimePoint now) {
  proto::SessionRequest request;
  request.mutable_change_lists();
  is_settling_ = true;
  channel_.send_request(now, std::move(request), now + command_timeout,
                        [this](TimePoint now, const Result<proto::Response>& result) {
                          is_settling_ = false;
                          if (result || !channel_.has_unsettled_write()) {
                            settlement_failure_count_ = 0;
                            send_next_request(now);
                            return;
                          }
                          settlement_time_ = now + result.error().retry_after;
                          if (waiting_.empty()) {
                            settlement_time_ +=
                                settlement_backoff.draw_delay(random_, settlement_failure_count_++);
                          }
                        });
}

void RequestQueue::complete_request(TimePoint now, const Result<proto::Response>& result) {
  if (is_reading_list() && result) {
    list_reader_.reset();
  }
  preemption_time_ = no_deadline;
  if (batch_.front().request.has_change_lists()) {
    has_free_list_slots_ =
        result && result->contact_count() + directory::changes_per_write_max <= contacts_max &&
        result->blocked_count() + directory::changes_per_write_max <= blocked_users_max;
    if (list_reader_ && (result || result.error().code == ErrorCode::outcome_unknown)) {
      list_reader_->handle_changes(merge_batch().change_lists(), result ? &*result : nullptr);
    }
  }
  // Marks the request as outstanding while the callbacks run, so that they start no other.
  const std::list<Entry> batch = std::exchange(batch_, std::list<Entry>(1));
  int index = 0;
  for (const Entry& entry : batch) {
    if (result && entry.request.has_change_lists() && index < result->contacts_size()) {
      proto::Response response;
      response.set_epoch_floor(result->epoch_floor());
      response.set_log_position(result->log_position());
      *response.mutable_own_access() = result->own_access();
      *response.add_contacts() = result->contacts(index++);
      entry.callback(now, std::move(response));
    } else {
      entry.callback(now, result);
    }
  }
  batch_.clear();
  send_next_request(now);
}

}  // namespace cedarline::peer
