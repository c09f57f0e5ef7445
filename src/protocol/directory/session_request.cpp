#include "protocol/directory/session_request.hpp"

#include <functional>

#include "crypto/user_name.hpp"
#include "protocol/directory/evidence.hpp"
#include "protocol/directory/inbox.hpp"
#include "protocol/directory/password.hpp"
#include "protocol/directory/plaintext.hpp"
#include "protocol/directory/takeover_notice.hpp"
#include "protocol/directory/telemetry.hpp"

namespace cedarline::directory {
namespace {

using Request = proto::SessionRequest;

/// An encoded proto::Access without a name.
constexpr std::size_t access_size_max = 34;
/// Two varints with their tags.
constexpr std::size_t loss_cut_size_max = 12;
/// The own list version and invisibility version.
constexpr std::size_t own_versions_size_max = 18;
/// Holds a display name with a permit, or two samples of addresses.
constexpr std::size_t medium_reply_size_max = 168;
/// An audit order, the listings, the eviction and the count of primary clients.
constexpr std::size_t evidence_size_max = 32 + listing_queries_max;

bool is_list_change_valid(UserId user, const proto::ListChange& change) {
  return (change.is_block_list() && change.user_name() == strangers_name) ||
         (crypto::normalize_user_name(change.user_name()) == change.user_name() &&
          crypto::derive_user_id(change.user_name()) != user);
}

bool is_report_valid(UserId user, const proto::MissedCallReport& report) {
  return UserId{report.other_user()} != user && report.reason() >= proto::CALLEE_OFFLINE &&
         report.reason() <= proto::NO_ANSWER && report.age_seconds() <= report_age_max.count();
}

}  // namespace

bool is_write(const Request& request) {
  return request.has_change_lists() || request.has_update_profile() ||
         request.has_change_password() || request.has_replace_presence_key() ||
         request.has_delete_account() || request.has_clear_missed_calls() ||
         request.has_reject_request();
}

bool needs_request_id(const Request& request) {
  return is_write(request) || request.has_get_permit() || request.validate_session() != 0 ||
         request.has_get_supernodes() || request.has_report_role() || request.has_sign_out() ||
         request.has_store_presence() || request.has_extend_certificate() ||
         request.has_report_missed_calls();
}

bool is_served_before_grant(const Request& request) {
  return request.has_get_permit() || request.has_get_location() || request.has_get_supernodes() ||
         request.has_report_role() || request.has_validate_session() || request.has_get_access() ||
         request.has_sign_out() || request.has_report_missed_calls() ||
         request.has_extend_certificate() ||
         // A call can postpone the resume for its whole duration.
         request.has_store_presence();
}

std::size_t get_reply_size_max(const Request& request) {
  switch (request.operation_case()) {
    case Request::kGetPage:
    case Request::kReadInbox:
    case Request::kGetDisplayNames:
      return reply_plaintext_size_max;
    case Request::kGetPermit:
      return request.get_permit().needs_display_name() ? medium_reply_size_max
                                                       : short_reply_size_max;
    case Request::kChangeLists:
      return short_reply_size_max + access_size_max * request.change_lists().changes_size();
    case Request::kValidateSession:
      // Each element of the field takes a tag and a length.
      return short_reply_size_max + (request.has_restored_session() ? own_versions_size_max : 0) +
             (request.needs_notices() ? polled_notices_max * (single_notice_size + 3) : 0);
    case Request::kGetProfile:
    case Request::kGetSupernodes:
      return medium_reply_size_max;
    case Request::kReportRole:
      return medium_reply_size_max + evidence_size_max + loss_cut_size_max +
             (request.report_role().queried_users().empty() ? 0 : single_notice_size + 3);
    default:
      return short_reply_size_max;
  }
}

bool is_session_request_valid(UserId user, const Request& request) {
  if (request.chosen_presence() > to_underlying(Presence::invisible)) {
    return false;
  }
  switch (request.operation_case()) {
    case Request::kChangeLists:
      return std::cmp_less_equal(request.change_lists().changes_size(), changes_per_write_max) &&
             std::ranges::all_of(request.change_lists().changes(),
                                 std::bind_front(is_list_change_valid, user));
    case Request::kReportMissedCalls:
      return request.report_missed_calls().reports_size() <= reports_per_request_max &&
             std::ranges::all_of(request.report_missed_calls().reports(),
                                 std::bind_front(is_report_valid, user));
    case Request::kGetDisplayNames:
      return request.get_display_names().users_size() <= display_names_per_query_max;
    case Request::kUpdateProfile:
      return request.update_profile().size() <= display_name_size_max;
    case Request::kChangePassword:
      return request.change_password().old_proof().size() == sizeof(PasswordProof) &&
             request.change_password().new_proof().size() == sizeof(PasswordProof);
    case Request::kDeleteAccount:
      return request.delete_account().size() == sizeof(PasswordProof);
    case Request::kGetSupernodes:
      return std::cmp_less_equal(request.get_supernodes().attachments_size(), attachments_max);
    case Request::kReportRole:
      return request.report_role().role() <= to_underlying(Role::draining) &&
             request.report_role().audit().outcome() <= to_underlying(AuditOutcome::silent) &&
             std::cmp_less_equal(request.report_role().listing_queries_size(),
                                 listing_queries_max) &&
             std::cmp_less_equal(request.report_role().queried_users_size(), session_queries_max) &&
             request.report_role().queried_users_size() ==
                 request.report_role().queried_login_epochs_size();
    case Request::kReportTelemetry:
      return request.report_telemetry().calls_size() <= calls_per_report_max;
    default:
      return request.operation_case() != Request::OPERATION_NOT_SET;
  }
}

}  // namespace cedarline::directory
