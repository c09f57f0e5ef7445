#pragma once

#include <list>
#include <memory>

#include "peer/session/list_reader.hpp"

namespace cedarline::peer {

/// Runs the user's writes and reads of their account one after another, in the order given. With
/// one write outstanding, the directory detects duplicates by one sequence number. Consecutive list
/// changes share a request. Everything waits for a sign-in in progress, and until an empty write
/// has used up the number of a write whose outcome is unknown.
class RequestQueue {
 public:
  /// Sends its requests itself, and ends with a later call of complete_request.
  using Task = std::function<void(TimePoint now)>;

  RequestQueue(SessionChannel& channel, TimerQueue& timers, Random& random)
      : channel_(channel), timers_(timers), random_(random) {}

  /// A change_lists request has one change. A get_page request yields all pages of both lists,
  /// merged; if it may outlast command_timeout, it lets later requests pass. No callback is called
  /// from within these calls.
  void add_request(TimePoint now, directory::proto::SessionRequest request, TimePoint deadline,
                   DirectoryResponseCallback callback);
  void add_task(TimePoint now, Task task, TimePoint deadline, DirectoryResponseCallback callback);
  void complete_request(TimePoint now, const Result<directory::proto::Response>& result);

  /// See DirectoryService::hold_requests.
  std::function<void(TimePoint now)> hold_requests();

  /// Call when SessionChannel::is_session_pending has become false.
  void send_next_request(TimePoint now);

  bool is_idle() const { return waiting_.empty() && batch_.empty() && !is_settling_; }

  /// Fails the unsent requests and an open list read, so that no other user's session gets them.
  void discard_requests(TimePoint now, ErrorCode cause = ErrorCode::not_signed_in);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return waiting_.empty() ? settlement_time_
                            : std::min({earliest_deadline_, settlement_time_, preemption_time_});
  }

 private:
  struct Entry {
    directory::proto::SessionRequest request;
    Task task;
    TimePoint deadline;
    DirectoryResponseCallback callback;
    /// The number of holds that precede it.
    std::uint32_t hold_count = 0;
  };

  void add_entry(TimePoint now, Entry entry);
  bool can_join_batch(const directory::proto::SessionRequest& request) const;
  bool is_reading_list() const;
  void send_batch(TimePoint now);
  directory::proto::SessionRequest merge_batch() const;
  void send_empty_write(TimePoint now);
  void expire_entries(TimePoint now);

  SessionChannel& channel_;
  TimerQueue& timers_;
  Random& random_;
  std::list<Entry> waiting_;
  /// The entries of the outstanding request.
  std::list<Entry> batch_;
  /// Null unless a read of the lists is open or has failed.
  std::unique_ptr<ListReader> list_reader_;
  /// A lower bound.
  TimePoint earliest_deadline_ = no_deadline;
  /// From this time, the open list read yields to a waiting entry.
  TimePoint preemption_time_ = no_deadline;
  /// Of the next empty write, after one has failed.
  TimePoint settlement_time_ = no_deadline;
  std::uint32_t settlement_failure_count_ = 0;
  std::uint32_t hold_count_ = 0;
  /// A release also ends the earlier holds.
  std::uint32_t released_count_ = 0;
  bool is_settling_ = false;
  /// The latest list change has shown that no batch can reach the limit of a list.
  bool has_free_list_slots_ = false;
};

}  // namespace cedarline::peer
