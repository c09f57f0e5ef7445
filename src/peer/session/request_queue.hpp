#pragma once

#include <list>

#include "directory/protocol/messages.pb.h"
#include "peer/session/timer_queue.hpp"

namespace cedarline::peer {

using DirectoryResponseCallback = overlay::Callback<directory::proto::Response>;

/// Sends requests under the current session.
class SessionChannel {
 public:
  virtual ~SessionChannel() = default;

  /// Returns whether there is no session yet, but a sign-in is in progress.
  virtual bool is_session_pending() const = 0;

  /// Numbers the request if it is a write. `callback` is called once, by `deadline`, and not from
  /// within this call.
  virtual void send_request(TimePoint now, directory::proto::SessionRequest request,
                            TimePoint deadline, DirectoryResponseCallback callback) = 0;
};

/// Runs the user's writes and reads of their account one after another, in the order given. With
/// one write outstanding, the directory detects duplicates by one sequence number. Consecutive list
/// changes share a request, and everything waits for a sign-in in progress.
class RequestQueue {
 public:
  RequestQueue(SessionChannel& channel, TimerQueue& timers) : channel_(channel), timers_(timers) {}

  /// A change_lists request has one change. A get_page request yields all pages of both lists,
  /// merged. No callback is called from within this call.
  void add_request(TimePoint now, directory::proto::SessionRequest request, TimePoint deadline,
                   DirectoryResponseCallback callback);

  /// Call when SessionChannel::is_session_pending has become false.
  void send_next_request(TimePoint now);

  /// Fails the unsent requests, so that no other user's session gets them.
  void discard_requests(TimePoint now);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return waiting_.empty() ? no_deadline : earliest_deadline_; }

 private:
  struct Entry {
    directory::proto::SessionRequest request;
    TimePoint deadline;
    DirectoryResponseCallback callback;
  };

  /// Removes the entries that the next request carries.
  std::list<Entry> take_batch(TimePoint now);
  void complete_batch(TimePoint now, const std::list<Entry>& batch,
                      const Result<directory::proto::Response>& result);

  SessionChannel& channel_;
  TimerQueue& timers_;
  std::list<Entry> waiting_;
  /// A lower bound.
  TimePoint earliest_deadline_ = no_deadline;
  bool has_outstanding_request_ = false;
};

}  // namespace cedarline::peer
