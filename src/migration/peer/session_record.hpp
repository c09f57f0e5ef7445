#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/random.hpp"

namespace cedarline::migration {

/// Returns a `session` record of format 1 to 4 in format 5, with the installation id 0. Returns
/// nothing for any other record.
std::optional<Bytes> convert_session_record(ByteView record, Random& random);

/// Returns a record of format 5 in format 6, without a network id or revocations. Returns any other
/// record unchanged.
Bytes add_session_record_header(Bytes record);

}  // namespace cedarline::migration
