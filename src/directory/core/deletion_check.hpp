#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Answers `check` after a linearizable read. `context` must outlive the request.
void propose_deletion_check(TimePoint now, const ServiceContext& context,
                            const Requester& requester, const proto::DeletionCheck& check);

}  // namespace cedarline::directory
