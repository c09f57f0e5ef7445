/*
 * How a device stores a password sign-in of a new user (docs/sessions.md), on a disk that ends its
 * writes in order, at any time or never. The process may be killed at any step.
 *   - A start never resumes a sign-in that was refused or cancelled.
 *   - After the reply `ok`, a start never resumes the previous user.
 *   - A start resumes a sign-in whose `ok` did not have to precede the disk.
 *
 * Each of these variants must fail:
 *   SINGLE_WRITE        the first write is already a record that can resume
 *   LATE_CANCELLATION   the sign-in can still be cancelled during the second write
 *   UNAWAITED_FIRST     the sign-in becomes final before the provisional record is durable
 *   UNAWAITED_SECOND    `ok` does not wait for the second write
 */

mtype = { PREVIOUS_USER, PROVISIONAL, NEW_USER };

chan pending_writes = [3] of { mtype };
mtype disk = PREVIOUS_USER;
bool is_refused, is_acknowledged, has_deadline_passed;

active proctype run_disk() {
end:
  do
  :: pending_writes ? disk
  od
}

active proctype run_timer() { has_deadline_passed = true }

inline refuse_sign_in() {
  is_refused = true;
  pending_writes ! PREVIOUS_USER;
  goto done
}

active proctype run_sign_in() {
#ifdef SINGLE_WRITE
  pending_writes ! NEW_USER;
#else
  pending_writes ! PROVISIONAL;
#endif
  if
#ifdef UNAWAITED_FIRST
  :: skip
#endif
  :: empty(pending_writes)
  :: refuse_sign_in()
  fi;
  pending_writes ! NEW_USER;
  if
#ifdef UNAWAITED_SECOND
  :: skip
#endif
#ifdef LATE_CANCELLATION
  :: refuse_sign_in()
#endif
  :: empty(pending_writes)
  :: has_deadline_passed
  fi;
  is_acknowledged = true;
done:
  skip
}

/* What the next start finds, after a kill at this moment. */
active proctype run_next_start() {
  d_step {
    assert(!is_refused || disk != NEW_USER);
    assert(!is_acknowledged || disk != PREVIOUS_USER);
    assert(!is_acknowledged || has_deadline_passed || disk == NEW_USER)
  }
}
