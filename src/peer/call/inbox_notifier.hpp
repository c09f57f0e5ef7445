#pragma once

#include <array>
#include <list>

#include "peer/call/signal_sender.hpp"

namespace cedarline::peer {

/// Tells a user, through call routers, that its inbox at the directory has changed. A notice says
/// nothing else, so it needs no signature. It gets no reply, which would reveal an invisible user,
/// so it is sent a fixed number of times.
class InboxNotifier {
 public:
  explicit InboxNotifier(CallContext& context) : context_(context) {}

  /// At the limit of waiting notices, `user` learns of the change from its next validation.
  void add_notice(TimePoint now, UserId user);
  /// Takes a signal of SignalType::inbox_notice.
  void handle_notice(TimePoint now, ByteView payload);
  /// Returns false if the token is not that of a notice.
  bool handle_datagram(const Endpoint& source, const call::MediaDatagram& datagram);
  void update_notices(Schedule& schedule);

 private:
  struct Notice {
    Notice(CallContext& context, UserId user);

    UserId user;
    /// Equal in all copies.
    std::uint64_t id;
    SignalSender signals;
    CallbackScope callbacks;
    TimePoint round_time = never;
    int round_count = 0;
  };

  void start_round(TimePoint now, Notice& notice);

  CallContext& context_;
  std::vector<UserId> waiting_users_;
  std::list<Notice> notices_;
  RateLimiter start_limiter_;
  /// Of the latest notices that have arrived.
  std::array<std::uint64_t, 4> received_ids_{};
};

/// For a callee that replies `busy`. The caller reports the call, but may exit before its notice.
inline void expect_missed_call(const CallContext& context, TimePoint now) {
  context.peer.broadcast.handle_inbox_changed(now + 2s);
}

}  // namespace cedarline::peer
