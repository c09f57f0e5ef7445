#pragma once

#include "overlay/services.hpp"
#include "protocol/directory/messages.pb.h"

namespace cedarline::peer {

using DirectoryResponseCallback = overlay::Callback<directory::proto::Response>;

/// Sends requests under the current session.
class SessionChannel {
 public:
  virtual ~SessionChannel() = default;

  /// Returns whether no session has been granted yet, but a sign-in is in progress.
  virtual bool is_session_pending() const = 0;
  /// Returns whether a delayed copy of one of the session's writes can still be applied.
  virtual bool has_unsettled_write() const = 0;
  /// Returns whether the last reply came through a supernode's tunnel.
  virtual bool is_tunnelled() const = 0;

  /// Numbers the request if it is a write. `callback` is called once, by `deadline`, and not from
  /// within this call.
  virtual void send_request(TimePoint now, directory::proto::SessionRequest request,
                            TimePoint deadline, DirectoryResponseCallback callback) = 0;
};

}  // namespace cedarline::peer
