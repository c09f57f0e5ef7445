// The JSON fields (describe_*) and the console's text (format_*) of errors and of the replies that
// are too long for a row of the command table.
#pragma once

#include "api/command_table.hpp"

namespace cedarline::api {

Json describe_error(const Error& error);
std::string format_error(const Error& error);

/// Each is null if it has not been measured.
Json describe_loss_rate(const std::optional<CallQuality>& quality);
Json describe_round_trip(const std::optional<CallQuality>& quality);
std::string format_call_quality(const CallQuality& quality);

Json describe_status(const Reply& reply);
std::string format_status(const Reply& reply);

Json describe_contacts(const Reply& reply);
std::string format_contacts(const Reply& reply);

/// Of any command, whether it has succeeded or failed.
std::string format_text_reply(CommandKind kind, const Reply& reply);

}  // namespace cedarline::api
