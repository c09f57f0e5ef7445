/*
 * The replacement of a certificate after a password change ends no call (docs/sessions.md).
 *
 * The device first asks for the certificate's revocation, which ends no call. It sends the
 * replacement only after the answer, without a call, and then starts no further call. Either
 * request may commit at any later time, also after a restart of the device. A permit of the
 * directory is a log entry, so it follows the replacement of an earlier process, or that is lost.
 *
 * Each of these variants must fail:
 *   CONTINUED_RINGS the session still rings while its replacement is unanswered
 *   UNCHECKED_CALL  the replacement follows the answer although a call has begun
 *   EARLY_ANSWER    the revocation is answered before its fence has finished
 */

bool may_ring = true, has_call;
bool is_revocation_sent, is_revoked, is_fenced, is_answered, is_replacement_open, is_replaced;

#ifdef EARLY_ANSWER
#define MAY_ANSWER is_revoked
#else
#define MAY_ANSWER is_fenced
#endif
#ifdef UNCHECKED_CALL
#define MAY_REPLACE is_answered
#else
#define MAY_REPLACE (is_answered && !has_call)
#endif

active proctype run_device() {
end:
  do
  :: d_step { !has_call -> is_revocation_sent = true }
  :: d_step {
       MAY_REPLACE && !is_replaced ->
#ifndef CONTINUED_RINGS
       may_ring = false;
#endif
       is_replacement_open = true
     }
  /* A permit of the witnesses, and one of the directory. */
  :: d_step { may_ring && !is_fenced -> has_call = true }
#ifdef CONTINUED_RINGS
  :: d_step { may_ring && !is_replaced -> has_call = true }
#else
  :: d_step { may_ring && !is_replaced && !is_replacement_open -> has_call = true }
#endif
  :: d_step { has_call -> has_call = false }
  /* A restart restores the session of the stored certificate. */
  :: d_step { !is_replaced -> may_ring = true; has_call = false; is_answered = false }
  od
}

active proctype run_directory() {
end:
  do
  :: d_step { is_revocation_sent -> is_revoked = true }
  :: d_step { is_revoked -> is_fenced = true }
  :: d_step { MAY_ANSWER -> is_answered = true }
  :: d_step { is_replacement_open -> is_replacement_open = false }
  :: d_step {
       is_replacement_open -> assert(!has_call); is_replacement_open = false; is_replaced = true
     }
  od
}
