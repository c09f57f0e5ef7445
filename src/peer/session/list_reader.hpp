#pragma once

#include <memory>

#include "base/rate_limiter.hpp"
#include "peer/session/session_channel.hpp"
#include "peer/session/timer_queue.hpp"

namespace cedarline::peer {

/// Reads all pages of the contact and block lists at one list version, many at a time, and merges
/// them in order into one response. A read continues with the pages of one that did not finish,
/// if it has been told of every change since.
class ListReader {
 public:
  ListReader(SessionChannel& channel, TimerQueue& timers) : channel_(channel), timers_(timers) {}

  /// One read is open at a time. `callback` may destroy the reader.
  void start_read(TimePoint now, TimePoint deadline, DirectoryResponseCallback callback);
  /// The same for a caller that has the first page. `callback` may be called from within this call.
  void continue_read(TimePoint now, directory::proto::Response first_page, TimePoint deadline,
                     DirectoryResponseCallback callback);
  /// Discards the callback, as the destructor does.
  void cancel_read() { read_.reset(); }
  /// For each write of the lists that was or may have been applied, between two reads. `result` is
  /// null if the outcome is unknown.
  void handle_changes(const directory::proto::ListChanges& changes,
                      const directory::proto::Response* result);

 private:
  struct Read;
  struct PageSet;

  void request_pages(TimePoint now);
  void request_page(TimePoint now, std::size_t index);
  void schedule_requests(TimePoint time);
  void handle_first_page(TimePoint now, directory::proto::Response response);
  void handle_page(TimePoint now, std::size_t index, Result<directory::proto::Response> result);
  void finish_read(TimePoint now, Result<directory::proto::Response> result);

  SessionChannel& channel_;
  TimerQueue& timers_;
  /// Both are shared only so that a callback can detect their replacement.
  std::shared_ptr<Read> read_;
  std::shared_ptr<PageSet> page_set_;
  RateLimiter tunnel_limiter_;
};

}  // namespace cedarline::peer
