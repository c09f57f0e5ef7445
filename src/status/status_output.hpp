#pragma once

#include "status/status_query.hpp"

namespace cedarline::status {

std::string format_status_json(const NetworkStatus& status);
std::string format_status_text(const NetworkStatus& status);

}  // namespace cedarline::status
