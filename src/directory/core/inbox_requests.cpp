#include "directory/core/inbox_requests.hpp"

#include "protocol/directory/envelope.hpp"

namespace cedarline::directory {
namespace {

using Request = proto::SessionRequest;

constexpr Duration log_queue_delay_max = 50ms;
/// The reply's status, and the tag and the size of its field.
constexpr std::size_t reply_header_size = 5;

}  // namespace

bool is_deferrable(const Request& request) {
  return request.has_report_missed_calls() ||
         (request.has_read_inbox() && request.read_inbox().filter() == proto::InboxQuery::UNREAD);
}

bool has_idle_capacity(TimePoint now, const Admission& admission, const Proposer& proposer) {
  return !admission.is_saturated(now) && proposer.get_queue_delay(now) <= log_queue_delay_max;
}

void build_inbox_command(const Request& request, const HostServices& host,
                         proto::Command& command) {
  switch (request.operation_case()) {
    case Request::kChangeLists:
      break;
    case Request::kReportMissedCalls:
      for (const proto::MissedCallReport& report : request.report_missed_calls().reports()) {
        proto::MissedCallReport& copy = *command.mutable_report_missed_calls()->add_reports();
        copy.set_other_user(report.other_user());
        copy.set_is_incoming(report.is_incoming());
        copy.set_is_handled(report.is_handled());
        copy.set_dial_id(report.dial_id());
        copy.set_reason(report.reason());
        copy.set_age_seconds(report.age_seconds());
      }
      break;
    case Request::kReadInbox:
      if (is_deferrable(request) && request.read_inbox().after_number() != 0) {
        command.set_mark_inbox_read(request.read_inbox().after_number());
      }
      return;
    case Request::kClearMissedCalls:
      command.mutable_clear_missed_calls();
      return;
    case Request::kRejectRequest:
      command.set_reject_request(request.reject_request());
      break;
    default:
      return;
  }
  command.set_unix_time(host.read_unix_time());
}

proto::Response answer_inbox_query(const ReplicatedState& state, UserId user,
                                   const proto::InboxQuery& query) {
  proto::Response response;
  *response.mutable_inbox() =
      state.get_inboxes().read_page(user, query, reply_plaintext_size_max - reply_header_size);
  return response;
}

proto::Response answer_display_name_query(const AccountStore& accounts, UserId reader,
                                          const proto::DisplayNameQuery& query) {
  proto::Response response;
  for (const std::uint64_t user : query.users()) {
    response.add_display_names(accounts.find_display_name(UserId{user}, reader));
    if (response.ByteSizeLong() >= reply_plaintext_size_max) {
      response.mutable_display_names()->RemoveLast();
      break;
    }
  }
  return response;
}

}  // namespace cedarline::directory
