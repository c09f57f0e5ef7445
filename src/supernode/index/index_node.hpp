#pragma once

#include "supernode/index/client_service.hpp"
#include "supernode/index/member_service.hpp"

namespace cedarline::presence {

/// The parts of a serving supernode's index. It dispatches their requests, runs their timers and
/// divides the uplink among them.
struct IndexNode final : Messenger::Owner {
  IndexNode(TimePoint now, overlay::Context& context, overlay::SupernodeHost& host);

  std::optional<pb::Response> handle_supernode_request(TimePoint now, const Sender& sender,
                                                       const pb::Request& request) override;
  std::optional<pb::Response> handle_client_request(TimePoint now, const link::Message& message,
                                                    const pb::Request& request) override;
  void send_pending(TimePoint now) override;
  /// Returns false if nothing is due.
  bool send_next(TimePoint now);
  void run_maintenance(TimePoint now);
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() {
    return std::min({maintenance_time, send_time, clients.get_lookups().poll_timeout()});
  }

  overlay::Context& context;
  overlay::SupernodeHost& host;
  TimePoint maintenance_time;
  TimePoint sweep_time;
  TimePoint send_time = no_deadline;
  std::uint32_t sweep_count = 0;
  std::uint32_t turn = 0;
  Messenger messenger;
  Membership membership;
  MemberService member;
  ClientService clients;
};

}  // namespace cedarline::presence
