#pragma once

#include <optional>
#include <string>

#include "harness/workload/platform.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

struct AddressedMessage {
  DeviceIndex receiver = no_device;
  HostMessage message;
};

std::string encode_host_message(std::uint64_t run_id, const AddressedMessage& addressed);

/// Returns nothing for a datagram that is malformed, is from another run, or names a host or event
/// that `workload` does not have.
std::optional<AddressedMessage> decode_host_message(std::uint64_t run_id, const Workload& workload,
                                                    ByteView datagram);

}  // namespace cedarline::harness
