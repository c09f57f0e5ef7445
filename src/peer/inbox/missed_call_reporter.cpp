#include "peer/inbox/missed_call_reporter.hpp"

#include "crypto/user_name.hpp"
#include "peer/inbox/retry_delay.hpp"
#include "peer/inbox/stored_reports.pb.h"
#include "protocol/directory/inbox.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;
using State = overlay::MissedDial::State;

constexpr std::uint32_t format_version = 1;
/// While reports are queued. A power loss this soon after a step of the wall clock misdates them.
constexpr Duration clock_check_interval = 5s;
/// The stored times are whole seconds.
constexpr Duration clock_step_min = 2s;

static_assert(to_underlying(MissedCallReason::offline) == proto::CALLEE_OFFLINE &&
              to_underlying(MissedCallReason::busy) == proto::CALLEE_BUSY &&
              to_underlying(MissedCallReason::no_answer) == proto::NO_ANSWER);

std::int64_t to_unix_time(const overlay::Context& context, TimePoint time) {
  return (time.time_since_epoch() + context.observer.read_wall_clock_offset()) / 1s;
}

}  // namespace

// The wall clock may have been stepped, so it dates a stored report only after a reboot.
void MissedCallReporter::load_queue(TimePoint now) {
  const auto record = context_.state_store.load_record(overlay::StateKey::missed_calls);
  const auto stored = record ? wire::parse_message<pb::StoredReports>(*record) : std::nullopt;
  if (!stored || stored->format_version() != format_version) {
    return;
  }
  const bool is_same_boot =
      stored->boot_clock_id() != 0 && stored->boot_clock_id() == context_.config.boot_clock_id;
  const std::int64_t current_time = stored->has_wall_clock_times() && !is_same_boot
                                        ? to_unix_time(context_, now)
                                        : now.time_since_epoch() / 1s;
  for (const pb::StoredReports::Report& report : stored->reports()) {
    const std::chrono::seconds age(
        current_time - std::clamp(is_same_boot ? report.boot_time() : report.unix_time(),
                                  current_time - directory::report_age_max.count(), current_time));
    if (report.reason() <= to_underlying(MissedCallReason::no_answer) &&
        report.reporter() != report.other_user() && queue_.size() < queue_size_max) {
      queue_.push_back(
          {UserId{report.reporter()},
           {UserId{report.other_user()}, report.is_incoming(), report.is_handled(),
            report.dial_id(), static_cast<MissedCallReason>(report.reason()), now - age}});
      stored_clock_offset_ = is_same_boot ? (report.unix_time() - report.boot_time()) * 1s
                                          : context_.observer.read_wall_clock_offset();
      clock_check_time_ = now;
    }
  }
  schedule_request(now);
}

Bytes MissedCallReporter::encode_queue() const {
  pb::StoredReports stored;
  stored.set_format_version(format_version);
  stored.set_has_wall_clock_times(true);
  stored.set_boot_clock_id(context_.config.boot_clock_id);
  for (const auto& [reporter, dial] : queue_) {
    pb::StoredReports::Report& report = *stored.add_reports();
    report.set_reporter(to_underlying(reporter));
    report.set_other_user(to_underlying(dial.other_user));
    report.set_is_incoming(dial.is_incoming);
    report.set_is_handled(dial.is_handled);
    report.set_dial_id(dial.dial_id);
    report.set_reason(to_underlying(dial.reason));
    report.set_unix_time(to_unix_time(context_, dial.time));
    report.set_boot_time(dial.time.time_since_epoch() / 1s);
  }
  return queue_.empty() ? Bytes() : wire::serialize_message(stored);
}

void MissedCallReporter::store_queue() {
  queue_.shrink_to_fit();
  context_.state_store.queue_record(overlay::StateKey::missed_calls, encode_queue());
}

void MissedCallReporter::commit_queue(TimePoint now) {
  if (queue_.empty()) {
    return;
  }
  stored_clock_offset_ = context_.observer.read_wall_clock_offset();
  clock_check_time_ = now + clock_check_interval;
  ++open_write_count_;
  context_.state_store.commit_record(now, overlay::StateKey::missed_calls, encode_queue(),
                                     now + command_timeout,
                                     [this](TimePoint, const Result<>&) { --open_write_count_; });
}

void MissedCallReporter::add_dial(TimePoint now, const overlay::MissedDial& dial) {
  const bool was_open =
      std::erase_if(queue_, [&](const Report& report) {
        return report.dial.state == State::open && report.dial.dial_id == dial.dial_id;
      }) > 0;
  const overlay::SessionInfo* session = session_.get_session();
  if (dial.state == State::withdrawn || session == nullptr ||
      dial.other_user == session->ticket.claims.user) {
    if (was_open) {
      store_queue();
    }
    return;
  }
  queue_.push_back({session->ticket.claims.user, dial});
  if (queue_.size() > queue_size_max) {
    queue_.erase(directory::select_evicted_call(
        queue_, [](const Report& report) { return to_underlying(report.dial.other_user); }));
  }
  commit_queue(now);
  if (dial.state == State::final && (failure_count_ == 0 || send_time_ == no_deadline)) {
    send_time_ = now;
    // At once, so that it precedes a list_missed_calls or a sign_out that follows the call.
    handle_timeout(now);
  }
}

void MissedCallReporter::erase_reports(UserId reporter, TimePoint time) {
  if (std::erase_if(queue_, [&](const Report& report) {
        return report.reporter == reporter && report.dial.time <= time;
      }) > 0) {
    store_queue();
  }
}

std::map<UserId, TimePoint> MissedCallReporter::list_former_users() const {
  std::map<UserId, TimePoint> users;
  for (const Report& report : queue_) {
    TimePoint& time = users.try_emplace(report.reporter, report.dial.time).first->second;
    time = std::max(time, report.dial.time);
  }
  if (!users.empty()) {
    users.erase(crypto::derive_user_id(session_.get_user_name()));
  }
  return users;
}

bool MissedCallReporter::has_handled_dial(UserId reporter) const {
  return std::ranges::any_of(queue_, [&](const Report& report) {
    return report.reporter == reporter && report.dial.is_handled;
  });
}

void MissedCallReporter::schedule_request(TimePoint now) {
  failure_count_ = 0;
  send_time_ = queue_.empty() ? no_deadline : now;
}

void MissedCallReporter::check_wall_clock(TimePoint now) {
  clock_check_time_ = queue_.empty() ? no_deadline : now + clock_check_interval;
  if (std::chrono::abs(context_.observer.read_wall_clock_offset() - stored_clock_offset_) >=
      clock_step_min) {
    commit_queue(now);
  }
}

void MissedCallReporter::handle_timeout(TimePoint now) {
  if (clock_check_time_ <= now) {
    check_wall_clock(now);
  }
  if (!is_sending_ && send_time_ <= now) {
    send_reports(now);
  }
}

void MissedCallReporter::send_reports(TimePoint now) {
  send_time_ = no_deadline;
  const overlay::SessionInfo* session = session_.get_session();
  proto::SessionRequest request;
  std::vector<Report> reports;
  for (const Report& queued : queue_) {
    if (session == nullptr || queued.reporter != session->ticket.claims.user ||
        queued.dial.state == State::open ||
        std::ssize(reports) == directory::reports_per_request_max) {
      continue;
    }
    reports.push_back(queued);
    proto::MissedCallReport& report = *request.mutable_report_missed_calls()->add_reports();
    report.set_other_user(to_underlying(queued.dial.other_user));
    report.set_is_incoming(queued.dial.is_incoming);
    report.set_is_handled(queued.dial.is_handled);
    report.set_dial_id(queued.dial.dial_id);
    report.set_reason(static_cast<proto::InboxEntryKind>(queued.dial.reason));
    report.set_age_seconds(std::min<Duration>(now - queued.dial.time, directory::report_age_max) /
                           1s);
  }
  if (reports.empty()) {
    return;
  }
  is_sending_ = true;
  session_.get_channel().send_request(
      now, std::move(request), now + command_timeout,
      [this, reports](TimePoint time, const Result<proto::Response>& result) {
        is_sending_ = false;
        if (result) {
          handle_acknowledgement(time, reports);
        } else {
          send_time_ =
              time + draw_retry_delay(context_.random, session_, result.error(), failure_count_++);
        }
      });
}

void MissedCallReporter::handle_acknowledgement(TimePoint now, const std::vector<Report>& reports) {
  std::erase_if(queue_,
                [&](const Report& queued) { return std::ranges::count(reports, queued) > 0; });
  store_queue();
  schedule_request(now);
  for (const Report& report : reports) {
    if (!report.dial.is_incoming) {
      context_.broadcast.handle_inbox_written(now, report.dial.other_user);
    } else if (!report.dial.is_handled) {
      context_.broadcast.handle_inbox_changed(now);
    }
  }
}

}  // namespace cedarline::peer
