// The JSON fields (describe_*) and the console's text (format_*) of errors and of the replies that
// are too long for a row of the command table.
#pragma once

#include "api/command_table.hpp"

namespace cedarline::api {

Json describe_error(const Error& error);
std::string format_error(const Error& error);

Json describe_status(const Reply& reply);
std::string format_status(const Reply& reply);

Json describe_contacts(const Reply& reply);
std::string format_contacts(const Reply& reply);

/// Of any command, whether it has succeeded or failed.
std::string format_text_reply(CommandKind kind, const Reply& reply);

}  // namespace cedarline::api
