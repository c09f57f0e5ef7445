// Each conversion returns nothing for a record that is not of one of the formats that it names.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace cedarline::migration {

/// Returns a `contacts` record of format 3 or 4 in format 5. Format 3 has an unknown block list.
std::optional<Bytes> convert_contact_table(ByteView record);

/// Returns an `uptime_history` record of format 1 or 2 in format 3, with the public address 0.
std::optional<Bytes> convert_uptime_history(ByteView record);
/// Returns whether that 0 would stand for an unknown address.
bool lacks_public_address(ByteView uptime_history);

/// Returns a `network` record of format 1 in format 2, without a signed history.
std::optional<Bytes> convert_network_record(ByteView record);

}  // namespace cedarline::migration
