// Decides what one user may learn of another's session. An epoch, a location hint and a takeover
// notice each show that the user has signed in, so all three need the same permission.
#pragma once

#include "directory/core/account.hpp"
#include "directory/core/session_table.hpp"
#include "protocol/directory/caller_proof.hpp"
#include "protocol/directory/messages.pb.h"

namespace cedarline::directory {

inline bool is_invisible(const SessionRow& row) {
  return row.chosen_presence == to_underlying(Presence::invisible);
}

/// Returns whether `row` is of an invisible user of whom `reader` is not a mutual contact.
inline bool is_invisible_to(const AccountStore& accounts, const SessionRow& row, UserId reader) {
  return is_invisible(row) && row.user != reader &&
         !(accounts.grants_access(row.user, reader) && accounts.grants_access(reader, row.user));
}

/// Returns whether the session of `row` has dialled `reader`.
inline bool has_dialled(const SessionRow& row, UserId reader, const proto::PermitRequest& request) {
  return row.session_id != 0 &&
         request.caller_proof() == compute_caller_proof(row.session_id, reader);
}

}  // namespace cedarline::directory
