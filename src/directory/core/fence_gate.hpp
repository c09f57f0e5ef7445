// How a request waits for its user's fence, and how it is refused meanwhile.
#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// A request whose fence takes longer is refused, and its client repeats it.
inline constexpr Duration fence_hold_max = 2500ms;
/// The last acknowledgement may arrive at any front end.
inline constexpr Duration fence_poll_interval = 4ms;

/// `remaining_time` is that of FenceStatus or RosterService::find_blocked_time.
inline Duration draw_fence_retry_after(const ServiceContext& context, Duration remaining_time) {
  // A wait for a lease usually ends long before, when the absent members return.
  return remaining_time <= witness::witness_wait ? std::max<Duration>(remaining_time, 500ms)
                                                 : context.sampling_random.draw_duration(1s, 3s);
}

inline void refuse_until_fenced(const ServiceContext& context, const Requester& requester,
                                Duration remaining_time) {
  ++context.statistics.fence_refusal_count;
  context.sender.send_failure(
      requester, {ErrorCode::unavailable, draw_fence_retry_after(context, remaining_time)});
}

/// Passes on a sign-in's statement that the user's witness key is lost. A login since its challenge
/// voids it, because that session may have offered another key.
inline void report_erasure(TimePoint now, const ServiceContext& context, UserId user,
                           const proto::PasswordSignIn& request) {
  const auto lock = context.state.lock_for_reading();
  if (const SessionRow* row = context.state.get_sessions().find_row(user);
      row != nullptr && row->generation == request.challenge().generation()) {
    context.rosters.handle_erasure(now, user, request.erased_location());
  }
}

/// Refuses a rise of the user's login epoch if its fence would be blocked, which spares the current
/// session. The caller does not hold the state's lock.
inline bool try_refuse_replacement(TimePoint now, const ServiceContext& context,
                                   const Requester& requester, UserId user) {
  const auto lock = context.state.lock_for_reading();
  const bool is_first_login = context.state.get_sessions().find_row(user) == nullptr;
  const auto blocked_time = context.rosters.find_blocked_time(now, user, is_first_login);
  if (blocked_time) {
    refuse_until_fenced(context, requester, *blocked_time);
  }
  return blocked_time.has_value();
}

}  // namespace cedarline::directory
