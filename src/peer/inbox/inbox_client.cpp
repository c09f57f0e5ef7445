#include "peer/inbox/inbox_client.hpp"

#include <ranges>

#include "crypto/user_name.hpp"
#include "peer/inbox/retry_delay.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;
using Query = proto::InboxQuery;

/// Bounds the directory load that other peers' notices, which anyone can send, cause.
constexpr Rate read_rate{.units_per_second = 0.2, .burst_units = 20};
constexpr Duration limited_read_delay = 1s;
constexpr Duration exit_delay_max = 1s;

MissedCall convert_missed_call(const proto::InboxEntry& entry) {
  return {entry.user_name(), std::chrono::sys_seconds(std::chrono::seconds(entry.unix_time())),
          static_cast<MissedCallReason>(entry.kind())};
}

ContactRequest convert_request(const proto::InboxEntry& entry, const overlay::DisplayNames& names) {
  return {entry.user_name(), names.at(crypto::derive_user_id(entry.user_name()))};
}

/// The latest entry comes first.
Reply build_list_reply(const proto::InboxPage& page, const overlay::DisplayNames& names) {
  Reply reply;
  for (const proto::InboxEntry& entry : page.entries() | std::views::reverse) {
    if (entry.kind() == proto::CONTACT_REQUEST) {
      reply.requests.push_back(convert_request(entry, names));
    } else {
      reply.missed_calls.push_back(convert_missed_call(entry));
    }
  }
  // A queued report arrives after later ones.
  std::ranges::stable_sort(reply.missed_calls, std::greater(), &MissedCall::time);
  return reply;
}

}  // namespace

void InboxClient::handle_command(TimePoint now, CommandId id, const Command& command) {
  proto::SessionRequest request;
  switch (command.kind) {
    case CommandKind::list_missed_calls:
      list_entries(now, id, Query::MISSED_CALLS);
      return;
    case CommandKind::list_contact_requests:
      list_entries(now, id, Query::CONTACT_REQUESTS);
      return;
    case CommandKind::clear_missed_calls:
      request.mutable_clear_missed_calls();
      break;
    default:
      CEDARLINE_CHECK(command.kind == CommandKind::reject_contact_request);
      request.set_reject_request(to_underlying(crypto::derive_user_id(command.user)));
  }
  session_.get_queue().add_request(
      now, std::move(request), context_.get_command_deadline(now),
      [this, id](TimePoint /*now*/, const Result<proto::Response>& result) {
        context_.observer.handle_reply(id, result ? Reply{} : Reply{.error = result.error()});
      });
}

void InboxClient::list_entries(TimePoint now, CommandId id, Query::Filter filter) {
  const TimePoint deadline = context_.get_command_deadline(now);
  Query query;
  query.set_filter(filter);
  const auto send_reply = [this, id](TimePoint /*now*/, const Result<Page>& page,
                                     const overlay::DisplayNames& names) {
    context_.observer.handle_reply(
        id, page ? build_list_reply(*page, names) : Reply{.error = page.error()});
  };
  session_.get_queue().add_task(
      now, [=, this](TimePoint time) { read_pages(time, deadline, query, {}); }, deadline,
      add_display_names(deadline, send_reply));
}

void InboxClient::read_pages(TimePoint now, TimePoint deadline, const Query& query,
                             proto::Response merged) {
  proto::SessionRequest request;
  *request.mutable_read_inbox() = query;
  session_.get_channel().send_request(
      now, std::move(request), deadline,
      [this, deadline, next_query = query, merged = std::move(merged)](
          TimePoint time, const Result<proto::Response>& result) mutable {
        if (!result) {
          session_.get_queue().complete_request(time, result);
          return;
        }
        merged.MergeFrom(*result);
        next_query.set_after_number(result->inbox().next_number());
        if (next_query.after_number() == 0) {
          session_.get_queue().complete_request(time, merged);
        } else {
          read_pages(time, deadline, next_query, std::move(merged));
        }
      });
}

DirectoryResponseCallback InboxClient::add_display_names(TimePoint deadline,
                                                         NamedPageCallback callback) {
  return [this, deadline, callback = std::move(callback)](TimePoint now,
                                                          const Result<proto::Response>& result) {
    const Result<Page> page = result.map(&proto::Response::inbox);
    std::vector<UserId> senders;
    for (const proto::InboxEntry& entry : (page ? *page : Page::default_instance()).entries()) {
      if (entry.kind() == proto::CONTACT_REQUEST) {
        senders.push_back(crypto::derive_user_id(entry.user_name()));
      }
    }
    if (senders.empty()) {
      callback(now, page, {});
      return;
    }
    session_.fetch_display_names(
        now, senders, deadline,
        [page, callback](TimePoint time, const overlay::DisplayNames& names, const Result<>& end) {
          callback(time, end ? page : tl::unexpected(end.error()), names);
        });
  };
}

void InboxClient::handle_change(TimePoint now, overlay::Change change) {
  using enum overlay::Change;
  const overlay::SessionInfo* session = session_.get_session();
  if (change == started) {
    reporter_.load_queue(now);
  } else if (change == shutdown_requested) {
    is_shutting_down_ = true;
    reporter_.commit_queue(now);
    exit_deadline_ = now + exit_delay_max;
  } else if (change == route_changed) {
    reporter_.schedule_request(now);
  } else if ((change == signed_in || change == session_resumed) && session != nullptr) {
    ++session_count_;
    user_ = session->ticket.claims.user;
    reported_number_ = 0;
    failure_count_ = 0;
    is_reading_ = false;
    retry_time_ = TimePoint::min();
    read_time_ = session->has_unread_inbox ? now : read_time_;
    reporter_.schedule_request(now);
  }
  if (change == started || change == signed_in || change == signed_out || change == superseded) {
    deletion_checker_.start_round(now);
  }
}

void InboxClient::read_unread_entries(TimePoint now) {
  if (reported_number_ == 0 && !read_limiter_.try_consume(now, read_rate)) {
    retry_time_ = now + limited_read_delay;
    return;
  }
  read_time_ = no_deadline;
  is_reading_ = true;
  proto::SessionRequest request;
  request.mutable_read_inbox()->set_after_number(reported_number_);
  const auto handle_page = [this, session_count = session_count_](
                               TimePoint time, const Result<Page>& page,
                               const overlay::DisplayNames& names) {
    if (session_count != session_count_) {
      return;
    }
    is_reading_ = false;
    if (!page) {
      read_time_ = time;
      retry_time_ =
          time + draw_retry_delay(context_.random, session_, page.error(), failure_count_++);
      return;
    }
    failure_count_ = 0;
    reported_number_ = page->next_number();
    emit_events(time, *page, names);
    if (reported_number_ != 0) {
      read_unread_entries(time);
    }
  };
  session_.get_channel().send_request(now, std::move(request), now + command_timeout,
                                      add_display_names(now + 2 * command_timeout, handle_page));
}

void InboxClient::emit_events(TimePoint now, const Page& page,
                              const overlay::DisplayNames& names) const {
  for (const proto::InboxEntry& entry : page.entries()) {
    Event event{.user = entry.user_name()};
    if (entry.kind() == proto::CONTACT_REQUEST) {
      event.kind = EventKind::contact_request;
      event.display_name = convert_request(entry, names).display_name;
    } else {
      event.kind = EventKind::missed_call;
      event.missed_call = convert_missed_call(entry);
    }
    context_.emit_event(now, std::move(event));
  }
}

void InboxClient::handle_timeout(TimePoint now) {
  if (exit_deadline_ <= now) {
    exit_deadline_ = no_deadline;
  }
  reporter_.handle_timeout(now);
  deletion_checker_.handle_timeout(now);
  if (get_read_time() <= now) {
    read_unread_entries(now);
  }
}

TimePoint InboxClient::get_read_time() const {
  return read_time_ == no_deadline || is_reading_ || is_shutting_down_ || !session_.has_grant() ||
                 reporter_.has_handled_dial(user_)
             ? no_deadline
             : std::max(read_time_, retry_time_);
}

TimePoint InboxClient::poll_timeout() const {
  return std::min({reporter_.poll_timeout(), deletion_checker_.poll_timeout(), get_read_time(),
                   exit_deadline_});
}

}  // namespace cedarline::peer
