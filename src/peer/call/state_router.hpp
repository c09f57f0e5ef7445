#pragma once

#include "peer/call/signal_sender.hpp"
#include "peer/call/state_sender.hpp"

namespace cedarline::peer {

/// Sends this end's state through the other end's call routers while no media path carries it.
class StateRouter {
 public:
  StateRouter(CallContext& context, UserId remote_user, PathSet& paths, const CallState& state,
              StateSender& sender)
      : context_(context),
        paths_(paths),
        state_(state),
        sender_(sender),
        signals_(context, remote_user) {}

  /// `is_isolated` says that no media path is expected to work.
  void route_state(Schedule& schedule, bool is_isolated);

  SignalSender& get_signals() { return signals_; }

 private:
  CallContext& context_;
  PathSet& paths_;
  const CallState& state_;
  StateSender& sender_;
  SignalSender signals_;
  /// Set while the state is being routed.
  std::optional<TimePoint> start_time_;
  TimePoint send_time_ = never;
  std::uint32_t routed_version_ = 0;
};

}  // namespace cedarline::peer
