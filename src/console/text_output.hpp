// What the interactive peer prints.
#pragma once

#include "cedarline/types.hpp"

namespace cedarline::console {

std::string format_help();
std::string format_text_error(const Error& error);
std::string format_text_reply(CommandKind kind, const Reply& reply);
std::string format_text_event(const Event& event);

}  // namespace cedarline::console
