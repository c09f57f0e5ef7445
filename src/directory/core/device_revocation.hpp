#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// Signs the user out if the device owns the login, and replies once the log shows that it does
/// not. Returns false for a malformed request. `context` must outlive the reply.
bool propose_device_revocation(TimePoint now, const ServiceContext& context,
                               const Requester& requester, const crypto::PublicKey& request_key,
                               const proto::DeviceRevocation& request);

}  // namespace cedarline::directory
