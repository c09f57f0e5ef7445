#pragma once

#include "directory/core/replicated_state.hpp"

namespace cedarline::directory {

/// Returns whether the requests of a process with `session_epoch` are served before its resume.
/// They are also after the expiry of its certificate, because the owner can still resume.
inline bool is_restored_session_served(const ReplicatedState& state, const SessionRow& row,
                                       std::uint64_t owner_id, Epoch session_epoch) {
  if (row.session_id != 0) {
    return row.awaits_resume(owner_id, session_epoch);
  }
  return state.get_replacements().has_user(row.user) && owner_id != 0 && owner_id == row.owner_id &&
         session_epoch > row.get_epoch() &&
         get_login_epoch(session_epoch) == get_login_epoch(row.get_epoch());
}

}  // namespace cedarline::directory
