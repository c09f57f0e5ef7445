#pragma once

#include <vector>

#include "base/node.hpp"
#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory {

/// Answers the clients of a replica that is not serving with the index of one that is, which saves
/// them a retransmission timeout. It is silent if no replica serves.
class Redirector {
 public:
  Redirector(const SupervisorState& state, Transport& transport)
      : state_(state), transport_(transport) {}

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);

 private:
  void refresh_targets(TimePoint now);

  const SupervisorState& state_;
  Transport& transport_;
  std::vector<std::uint8_t> targets_;
  TimePoint next_refresh_time_ = TimePoint::min();
  std::size_t redirect_count_ = 0;
};

}  // namespace cedarline::directory
