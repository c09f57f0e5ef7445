#pragma once

#include <deque>

#include "base/time.hpp"
#include "overlay/trace.hpp"

namespace cedarline::client {

/// Such a `call` command has not become a call, and its call_id may be that of another.
inline bool is_dial_refusal(const Error& error) {
  return error.code == ErrorCode::invalid_argument || error.code == ErrorCode::limit_exceeded;
}

/// Builds the reports of the latest calls from a peer's replies, events and traces. A report exists
/// from the reply to the dial, or from the ring, so a caller that never rings leaves none. All
/// reports are those of one user, the owner.
class CallRecorder {
 public:
  static constexpr std::size_t reports_max = 20;
  /// Of the steps, and of the paths. Past it, each new entry replaces the last.
  static constexpr std::size_t entries_max = 32;

  /// What a report takes from the client at its start.
  struct Origin {
    /// The device's user, who becomes the owner, or "" if it has none.
    std::string local_user;
    /// The wall clock minus the boot clock.
    Duration wall_clock_offset{};
  };

  /// Erases the reports if `user` is not their owner. Does nothing for "".
  void set_owner(const std::string& user);

  /// `dial` is a `call` command with a call_id.
  void handle_dial_reply(TimePoint now, const Command& dial, TimePoint dial_time,
                         const Reply& reply, const Origin& origin);
  void handle_ring(const Event& event, const Origin& origin);
  /// Takes every other event.
  void handle_event(const Event& event);
  void handle_trace(TimePoint now, const overlay::Trace& trace);
  /// `step` is a string literal.
  void handle_step(TimePoint now, CallId call_id, std::string_view step);
  void handle_final_quality(CallId call_id, const CallQuality& quality);
  void handle_audio(TimePoint now, CallId call_id);
  /// Of the calls that started before `time`.
  void erase_reports(TimePoint time = no_deadline) {
    std::erase_if(records_, [time](const Record& record) { return record.start_time < time; });
  }

  /// `status` is the client's current one.
  Reply get_report(CallId call_id, const Status& status) const;

 private:
  struct Record {
    CallReport report;
    /// It differs from the report's id if two users have dialled each other.
    CallId dialled_id{};
    TimePoint start_time;
    bool has_audio = false;

    bool is_open() const { return !report.error && !report.end_reason; }
    void add_step(TimePoint now, std::string_view name);
  };

  struct DialStep {
    TimePoint time;
    CallId call_id{};
    std::string_view name;
  };

  Record& add_record(CallId call_id, std::string user, TimePoint start_time, const Origin& origin);
  Record* find_open_record(CallId call_id);

  /// It outlasts a takeover, whose effect on a call the user may want to look up.
  std::string owner_;
  /// The newest is first.
  std::deque<Record> records_;
  /// Of the dial that has no reply yet.
  std::vector<DialStep> dial_steps_;
};

}  // namespace cedarline::client
