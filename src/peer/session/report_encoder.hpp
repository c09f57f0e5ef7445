#pragma once

#include <functional>

#include "protocol/directory/inbox.hpp"
#include "protocol/directory/messages.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::peer {

/// The directory dates a missed call by its age, which `request` states as of `start_time`. The
/// result encodes each transmission with the age that it has then. It is empty for any other
/// request.
inline std::function<Bytes(TimePoint now)> create_report_encoder(
    TimePoint start_time, const directory::proto::SessionRequest& request) {
  if (!request.has_report_missed_calls()) {
    return nullptr;
  }
  return [start_time, request](TimePoint now) {
    directory::proto::SessionRequest copy = request;
    for (auto& report : *copy.mutable_report_missed_calls()->mutable_reports()) {
      const auto age = std::chrono::seconds(report.age_seconds()) + (now - start_time);
      report.set_age_seconds(std::min<Duration>(age, directory::report_age_max) / 1s);
    }
    return wire::serialize_message(copy);
  };
}

}  // namespace cedarline::peer
