// The JSON fields (describe_*) and the console's text (format_*) of missed calls and contact
// requests.
#pragma once

#include "api/command_table.hpp"

namespace cedarline::api {

/// The user name comes first, because a display name can imitate another user.
std::string format_user(const std::string& user, const std::string& display_name);

Json describe_missed_call(const MissedCall& call);
std::string format_missed_call(const MissedCall& call);
Json describe_missed_calls(const Reply& reply);
std::string format_missed_calls(const Reply& reply);

Json describe_requests(const Reply& reply);
std::string format_requests(const Reply& reply);

Json describe_added_contact(const Reply& reply);
std::string format_added_contact(const Reply& reply);

}  // namespace cedarline::api
