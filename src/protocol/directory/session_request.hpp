#pragma once

#include <cstddef>

#include "base/ids.hpp"
#include "protocol/directory/messages.pb.h"

namespace cedarline::directory {

/// Returns whether the request changes the account, and so takes a write sequence number.
bool is_write(const proto::SessionRequest& request);
/// Returns whether `request` normally becomes a log command.
bool needs_request_id(const proto::SessionRequest& request);

/// Returns a bound on the plaintext of the reply.
std::size_t get_reply_size_max(const proto::SessionRequest& request);

/// Checks the sizes and ranges that the schema cannot express.
bool is_session_request_valid(UserId user, const proto::SessionRequest& request);

/// Returns whether the directory serves `request` before the session's grant. Those are what calls
/// and the pool need, the extension of the certificate, and the sign-out.
bool is_served_before_grant(const proto::SessionRequest& request);

}  // namespace cedarline::directory
