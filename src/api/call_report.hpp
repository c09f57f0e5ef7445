// The JSON fields and the console's text of the reply to get_call_report.
#pragma once

#include "api/command_table.hpp"

namespace cedarline::api {

Json describe_call_report(const Reply& reply);
std::string format_call_report(const Reply& reply);

}  // namespace cedarline::api
