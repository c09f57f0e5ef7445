// What a permit or a validation shows of the other end of a call. Any client can name any user in
// them, so an invisible user appears as signed out, except to those that it has let know.
#pragma once

#include "directory/core/rate_limits.hpp"
#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Returns whether `row` is of an invisible user of whom `reader` is not a mutual contact.
bool is_invisible_to(const AccountStore& accounts, const SessionRow& row, UserId reader);

/// Returns whether `party` is invisible to `reader`. It takes the state's lock.
bool is_party_hidden(const ReplicatedState& state, UserId party, UserId reader);

/// Sets PendingSessionRequest::hidden_party_epoch, and clears the call party of `command` unless
/// the requester may get that party's takeover notices. It takes the state's lock.
void screen_call_party(TimePoint now, const ServiceContext& context, SessionLimiters& limiters,
                       PendingSessionRequest& pending, proto::Command& command);

/// Returns the row of `party` as the requester may see it. The caller holds the state's lock.
SessionRow build_party_row(const ReplicatedState& state, const PendingSessionRequest& pending,
                           UserId party);

}  // namespace cedarline::directory
