#pragma once

#include "peer/session/session_channel.hpp"

namespace cedarline::peer {

/// See DirectoryService::fetch_display_names.
void read_display_names(TimePoint now, SessionChannel& channel, const std::vector<UserId>& users,
                        TimePoint deadline, overlay::DisplayNameCallback callback);

}  // namespace cedarline::peer
