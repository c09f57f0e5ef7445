#pragma once

#include <vector>

#include "peer/inbox/deletion_checker.hpp"

namespace cedarline::peer {

/// Reports missed calls to the directory, each until it is acknowledged. The queue is in the state
/// directory, so it outlasts an outage and a restart. A report waits for a session of its own user.
class MissedCallReporter : public DeletionChecker::Owner {
 public:
  static constexpr std::size_t queue_size_max = 200;

  MissedCallReporter(overlay::Context& context, Session& session)
      : context_(context), session_(session) {}

  void load_queue(TimePoint now);
  /// Stores the queued reports, if any, dated by the present wall clock.
  void commit_queue(TimePoint now);
  /// Replaces the open report of `dial`. Adds none without a session.
  void add_dial(TimePoint now, const overlay::MissedDial& dial);
  /// Erases those of the dials up to `time`.
  void erase_reports(UserId reporter, TimePoint time = no_deadline);
  /// The reporters other than the device's user.
  std::map<UserId, TimePoint> list_former_users() const override;
  void handle_deletion(UserId user, TimePoint data_time) override {
    erase_reports(user, data_time);
  }
  /// Ends the back-off, after a sign that the directory may answer.
  void schedule_request(TimePoint now);

  /// Returns whether a queued report may remove an entry from the inbox of `reporter`.
  bool has_handled_dial(UserId reporter) const;
  /// Returns whether the queue is being stored, or a first attempt is open.
  bool is_busy() const { return open_write_count_ > 0 || (is_sending_ && failure_count_ == 0); }
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return std::min(is_sending_ ? no_deadline : send_time_, clock_check_time_);
  }

 private:
  struct Report {
    UserId reporter{};
    overlay::MissedDial dial;

    bool operator==(const Report&) const = default;
  };

  Bytes encode_queue() const;
  /// Stores the queue again after a step of the wall clock.
  void check_wall_clock(TimePoint now);
  void send_reports(TimePoint now);
  /// For a removal, whose loss only repeats a report.
  void store_queue();
  void handle_acknowledgement(TimePoint now, const std::vector<Report>& reports);

  overlay::Context& context_;
  Session& session_;
  /// The oldest first.
  std::vector<Report> queue_;
  TimePoint send_time_ = no_deadline;
  TimePoint clock_check_time_ = no_deadline;
  /// The wall clock's offset by which the stored reports are dated.
  Duration stored_clock_offset_{};
  std::uint32_t failure_count_ = 0;
  std::uint16_t open_write_count_ = 0;
  bool is_sending_ = false;
};

}  // namespace cedarline::peer
