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
    bool is_contact;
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
    /// Of the first request since the last answer.
    TimePoint unanswered_since = no_deadline;
  };

  /// Asks the directory, unless it has confirmed `caller` already or was just asked.
  const Confirmation& update_confirmation(TimePoint now, const Caller& caller);

  CallContext& context_;
  /// Only of cached contacts whose name has been reused, or who are pending.
  Lazy<std::map<UserId, Confirmation>> confirmations_;
};

}  // namespace cedarline::peer
