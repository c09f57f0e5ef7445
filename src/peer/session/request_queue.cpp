#include "peer/session/request_queue.hpp"

#include <fmt/core.h>

#include "directory/protocol/plaintext.hpp"
#include "peer/session/errors.hpp"
#include "peer/session/list_reader.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

constexpr std::size_t waiting_count_max = contacts_max + blocked_users_max;

}  // namespace

void RequestQueue::add_request(TimePoint now, proto::SessionRequest request, TimePoint deadline,
                               DirectoryResponseCallback callback) {
  if (waiting_.size() >= waiting_count_max) {
    timers_.schedule_failure(
        now, std::move(callback),
        make_error(ErrorCode::limit_exceeded,
                   fmt::format("{} commands are waiting for the directory, which is the limit",
                               waiting_count_max)));
    return;
  }
  earliest_deadline_ = std::min(poll_timeout(), deadline);
  waiting_.push_back({std::move(request), deadline, std::move(callback)});
  send_next_request(now);
}

void RequestQueue::discard_requests(TimePoint now) {
  for (Entry& entry : waiting_) {
    timers_.schedule_failure(now, std::move(entry.callback),
                             make_directory_error(ErrorCode::not_signed_in));
  }
  waiting_.clear();
}

void RequestQueue::handle_timeout(TimePoint now) {
  if (poll_timeout() > now) {
    return;
  }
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
    entry.callback(
        now, make_error(ErrorCode::unavailable,
                        fmt::format("the command was not sent: it waited for {} until its deadline",
                                    cause),
                        default_retry_after));
  }
  send_next_request(now);
}

std::list<RequestQueue::Entry> RequestQueue::take_batch(TimePoint now) {
  std::list<Entry> batch;
  const auto can_join_batch = [&](const proto::SessionRequest& request) {
    return batch.empty() ||
           (batch.size() < directory::changes_per_write_max && request.has_change_lists() &&
            batch.front().request.has_change_lists());
  };
  while (!waiting_.empty() && waiting_.front().deadline > now &&
         can_join_batch(waiting_.front().request)) {
    batch.splice(batch.end(), waiting_, waiting_.begin());
  }
  return batch;
}

void RequestQueue::send_next_request(TimePoint now) {
  if (has_outstanding_request_ || channel_.is_session_pending()) {
    return;
  }
  std::list<Entry> batch = take_batch(now);
  if (batch.empty()) {
    return;
  }
  proto::SessionRequest request;
  for (const Entry& entry : batch) {
    request.MergeFrom(entry.request);
  }
  has_outstanding_request_ = true;
  const TimePoint deadline = batch.front().deadline;
  auto callback = [this, batch = std::move(batch)](TimePoint now,
                                                   const Result<proto::Response>& result) {
    complete_batch(now, batch, result);
  };
  if (request.has_get_page()) {
    read_lists(now, channel_, deadline, std::move(callback));
  } else {
    channel_.send_request(now, std::move(request), deadline, std::move(callback));
  }
}

void RequestQueue::complete_batch(TimePoint now, const std::list<Entry>& batch,
                                  const Result<proto::Response>& result) {
  int index = 0;
  for (const Entry& entry : batch) {
    if (result && entry.request.has_change_lists() && index < result->contacts_size()) {
      proto::Response response;
      *response.mutable_own_access() = result->own_access();
      response.set_epoch_floor(result->epoch_floor());
      *response.add_contacts() = result->contacts(index++);
      entry.callback(now, std::move(response));
    } else {
      entry.callback(now, result);
    }
  }
  has_outstanding_request_ = false;
  send_next_request(now);
}

}  // namespace cedarline::peer
