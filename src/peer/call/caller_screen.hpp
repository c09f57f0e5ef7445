#pragma once

#include <map>

#include "base/lazy.hpp"
#include "peer/call/call_context.hpp"

namespace cedarline::peer {

/// Decides whose invites get a reply and a ring, which would reveal an invisible user. The cached
/// list cannot tell a deleted contact from the next account of its name, so the directory confirms
/// such a caller.
class CallerScreen {
 public:
  /// What an invite says of its sender.
  struct Caller {
    explicit Caller(const call::Invite& invite);

    UserId user;
    std::uint32_t login_epoch;
    bool is_name_reused;
    bool is_stranger;
  };

  explicit CallerScreen(CallContext& context) : context_(context) {}

  /// A caller that is refused for lack of a confirmation passes with a later copy of its invite.
  bool try_admit_caller(TimePoint now, const Caller& caller);

 private:
  struct Confirmation {
    /// The local session that asked.
    link::SessionId session;
    std::uint32_t login_epoch = 0;
    TimePoint request_time = TimePoint::min();
    bool is_contact = false;
  };

  CallContext& context_;
  /// Only of cached contacts whose name has been reused.
  Lazy<std::map<UserId, Confirmation>> confirmations_;
};

}  // namespace cedarline::peer
