// What SessionService does for the requests of inbox.proto.
#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Returns whether no user waits for `request`, and its client repeats it until it is served.
bool is_deferrable(const proto::SessionRequest& request);
/// Admits a deferrable request only while neither sign-ins nor log commands wait.
bool has_idle_capacity(TimePoint now, const Admission& admission, const Proposer& proposer);

/// Sets the operation of `command`, if `request` changes an inbox.
void build_inbox_command(const proto::SessionRequest& request, const HostServices& host,
                         proto::Command& command);

/// The caller of these holds the state's lock for reading.
proto::Response answer_inbox_query(const ReplicatedState& state, UserId user,
                                   const proto::InboxQuery& query);
proto::Response answer_display_name_query(const AccountStore& accounts, UserId reader,
                                          const proto::DisplayNameQuery& query);

}  // namespace cedarline::directory
