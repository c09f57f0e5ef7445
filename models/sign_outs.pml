/*
 * How a device revokes its login, for a sign-out or for another user's sign-in (docs/sessions.md).
 * Its disk ends writes in order, or fails them; a full one can still erase. The process may be
 * killed at any step. A copy of the state directory may resume, which changes the session id.
 *   - After the reply `ok`, the login is revoked, or the disk holds its pending revocation.
 *
 * Each of these variants must fail:
 *   ACKNOWLEDGED_ERASURE  the erasure of the record suffices for `ok`
 *   SEPARATE_WRITE        the revocation is stored after the write that replaces the record
 *   UNCHECKED_REPLY       a replica confirms a revocation that has named an outdated session id
 */

mtype = { SESSION, REVOCATION, NOTHING };

mtype disk = SESSION;
bool is_login_valid = true, is_acknowledged, is_confirmed;
/* The process holds the revocation in memory. */
bool is_pending;
byte session_id;

active proctype run_copy() {
end:
  do
  :: d_step { is_login_valid && session_id < 2 -> session_id++ }
  od
}

/* A replica proposes the sign-out of the session that its store shows, which may be outdated. */
active proctype run_replica() {
  byte proposed_id;
end:
  do
  :: d_step { is_pending -> proposed_id = session_id };
     d_step { is_login_valid = is_login_valid && proposed_id != session_id };
     if
#ifdef UNCHECKED_REPLY
     :: is_confirmed = true
#else
     :: !is_login_valid -> is_confirmed = true
#endif
     :: skip /* The reply is lost. */
     fi
  od
}

active proctype run_device() {
  is_pending = true;
  if
#ifdef SEPARATE_WRITE
  :: disk = NOTHING; is_acknowledged = true; disk = REVOCATION
#endif
  :: disk = REVOCATION; is_acknowledged = true
  :: disk = NOTHING; /* The disk is full. */
#ifdef ACKNOWLEDGED_ERASURE
     is_acknowledged = true
#endif
  :: skip /* The disk is read-only. */
  fi;
end:
  do
  :: d_step { is_pending && !is_confirmed -> disk = REVOCATION }
  :: d_step { is_pending && is_confirmed -> is_acknowledged = true; disk = NOTHING }
  :: d_step { is_pending = disk == REVOCATION; is_confirmed = false } /* A restart. */
  od
}

active proctype check_reply() {
  assert(!is_acknowledged || !is_login_valid || disk == REVOCATION)
}
