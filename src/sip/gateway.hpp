// Connects SIP phones and trunks to a Cedarline network (docs/sip-gateway.md).
#pragma once

#include "runtime/termination_signal.hpp"
#include "sip/gateway_config.hpp"

namespace cedarline::sip {

/// Serves until `signal`, and then ends every call. Throws InputError if it cannot start.
void run_gateway(const GatewayConfig& config, const runtime::TerminationSignal& signal);

}  // namespace cedarline::sip
