// Carries an operator's request to suspend or resume the service from a control call to the log.
#pragma once

#include "directory/replica/service_state.hpp"

namespace cedarline::directory {

/// Blocks until this replica has applied a log entry of this very request, so that a stale replica
/// confirms nothing. Throws rpc::RpcError after a timeout, when the outcome is unknown.
void commit_suspension(ServiceState& service, bool is_suspended);

}  // namespace cedarline::directory
