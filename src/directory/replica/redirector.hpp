#pragma once

#include <vector>

#include "base/node.hpp"
#include "directory/replica/service_state.hpp"
#include "directory/supervisor/supervisor_state.hpp"
#include "protocol/directory/status.hpp"

namespace cedarline::directory {

/// Answers the clients of a replica that is not serving with the index of one that is, which saves
/// them a retransmission timeout. If no replica serves, it answers only requests for its status or
/// the signed network configuration.
class Redirector {
 public:
  Redirector(const SupervisorState& state, const ServiceState& service, Transport& transport)
      : state_(state), service_(service), transport_(transport) {}

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);
  /// Whether `datagram` is a status request, and its reply would carry a RecoveryAdvice.
  bool has_recovery_advice_for(TimePoint now, ByteView datagram);

 private:
  void refresh_view(TimePoint now);

  const SupervisorState& state_;
  const ServiceState& service_;
  Transport& transport_;
  std::vector<std::uint8_t> targets_;
  ReplicaStatus status_;
  TimePoint next_refresh_time_ = TimePoint::min();
  std::size_t redirect_count_ = 0;
};

}  // namespace cedarline::directory
