// A replica's log: one JSON object per line on standard error.
#pragma once

#include <string_view>

#include <spdlog/fwd.h>
#include <nlohmann/json.hpp>

#include "base/time.hpp"

namespace cedarline::directory {

spdlog::logger& get_event_logger();

void log_event(std::string_view event, const nlohmann::ordered_json& fields = {});
void log_failure(std::string_view event, std::string_view cause);

/// By default, gRPC and protobuf write to standard error themselves, and block while it is full.
void redirect_library_logs();

/// Returns for how long a line has been waiting, as for a file on a disk that hangs.
Duration get_log_wait_duration();

}  // namespace cedarline::directory
