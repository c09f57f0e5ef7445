#pragma once

#include "base/rate_limiter.hpp"
#include "peer/inbox/missed_call_reporter.hpp"

namespace cedarline::peer {

/// The signed-in user's missed calls and contact requests (docs/contacts.md). Every event comes
/// from a read of the directory, so a list that follows it has its entry. That read needs a cause:
/// a grant, a validation, this peer's own report, or another peer's notice.
class InboxClient final : public overlay::Component {
 public:
  InboxClient(overlay::Context& context, Session& session)
      : context_(context),
        session_(session),
        reporter_(context, session),
        deletion_checker_(context, session, reporter_) {}

  /// Takes list_missed_calls, clear_missed_calls, list_contact_requests and
  /// reject_contact_request. `command.user` is normalized.
  void handle_command(TimePoint now, CommandId id, const Command& command);
  /// For the account that this device has deleted.
  void erase_reports() { reporter_.erase_reports(user_); }

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_missed_dial(TimePoint now, const overlay::MissedDial& dial) override {
    reporter_.add_dial(now, dial);
  }
  void handle_inbox_changed(TimePoint read_time) override {
    read_time_ = std::min(read_time_, read_time);
  }
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;
  bool is_ready_to_exit() const override {
    return exit_deadline_ == no_deadline ||
           !(reporter_.is_busy() || deletion_checker_.is_busy() || is_reading_);
  }

 private:
  using Page = directory::proto::InboxPage;
  /// `names` has the sender of each contact request.
  using NamedPageCallback = std::function<void(TimePoint now, const Result<Page>& page,
                                               const overlay::DisplayNames& names)>;

  void list_entries(TimePoint now, CommandId id, directory::proto::InboxQuery::Filter filter);
  /// Appends the remaining pages to `merged`, and then completes the queue's task.
  void read_pages(TimePoint now, TimePoint deadline, const directory::proto::InboxQuery& query,
                  directory::proto::Response merged);
  /// Returns a callback that fetches the display names of a page's contact requests.
  DirectoryResponseCallback add_display_names(TimePoint deadline, NamedPageCallback callback);
  TimePoint get_read_time() const;
  void read_unread_entries(TimePoint now);
  void emit_events(TimePoint now, const Page& page, const overlay::DisplayNames& names) const;

  overlay::Context& context_;
  Session& session_;
  MissedCallReporter reporter_;
  DeletionChecker deletion_checker_;
  /// Of the latest session.
  UserId user_{};
  TimePoint read_time_ = no_deadline;
  TimePoint retry_time_ = TimePoint::min();
  /// Set from a shutdown until the peer stops waiting for this component.
  TimePoint exit_deadline_ = no_deadline;
  RateLimiter read_limiter_;
  /// The entries up to it have been reported, but are not marked as read yet; otherwise 0.
  std::uint64_t reported_number_ = 0;
  std::uint32_t failure_count_ = 0;
  std::uint32_t session_count_ = 0;
  bool is_reading_ = false;
  /// Unread entries then wait for the next start, at which the application can show their events.
  bool is_shutting_down_ = false;
};

}  // namespace cedarline::peer
