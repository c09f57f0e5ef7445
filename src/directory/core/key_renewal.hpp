// A renewal gives a device, and its session if it has one, secrets and a ticket of another key
// generation. It is authenticated by the device key, which no key file reveals, so it works however
// long ago the device's generation was retired. It changes no epoch.
#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// `device_key` has authenticated the request. Returns false if that is malformed.
bool propose_renewal(TimePoint now, const ServiceContext& context, const Requester& requester,
                     UserId user, const crypto::PublicKey& device_key,
                     const proto::Renewal& request);

void answer_renewal(TimePoint now, const ServiceContext& context, const Requester& requester,
                    const PendingRenewal& renewal);

}  // namespace cedarline::directory
