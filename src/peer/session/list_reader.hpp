#pragma once

#include "peer/session/request_queue.hpp"

namespace cedarline::peer {

/// Reads all pages of the contact and block lists at one list version, many at a time, and merges
/// them in order into one response.
void read_lists(TimePoint now, SessionChannel& channel, TimePoint deadline,
                DirectoryResponseCallback callback);

}  // namespace cedarline::peer
