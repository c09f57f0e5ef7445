/*
 * When an invite may ring without the caller's first packet (docs/calls.md), for one dial:
 *   - not after a session has rung for the dial or refused it, unless the caller has since dated an
 *     invite for a later session;
 *   - at most AGE_MAX ticks after the dial's end, unless the log clock has stalled or been set back.
 *
 * A supernode may deliver every invite that was ever signed, to any session, at any time, any number
 * of times. A tick is one permit lifetime; permits.pml shows that only the current session holds a
 * permit. Each new session has an empty InviteFilter. A collision in the filter only removes rings.
 *
 * Each of these variants must fail:
 *   NO_INVITE_FILTER   a dated invite rings although the session has seen its dial
 *   EXPIRING_FILTER    the filter forgets a dial after a time on the callee's own clock
 *   NO_CALLEE_EPOCH    a date is valid for every session of the callee
 *   NO_INVITE_AGE      a date of any age is accepted
 */

#define EPOCHS 2
#define TICKS 5
#define AGE_MAX 2
#define NONE 255

byte time, log_time, epoch;
bool is_log_clock_exact = true;

byte end_time = NONE;
byte date[EPOCHS] = NONE;  /* The log time in the invite that names each epoch. */
byte settled_epoch = NONE; /* The last session that has rung for the dial, or has refused it. */

/* The callee's current session, and its IncomingCall. */
byte seen_time = NONE, call_date = NONE, permit_date = NONE;
bool has_call, is_new, is_confirmed;

#define DISTANCE(a, b) (a > b -> a - b : b - a)

#if defined(NO_INVITE_FILTER)
#define IS_UNSEEN true
#elif defined(EXPIRING_FILTER)
#define IS_UNSEEN (seen_time == NONE || time - seen_time > 2 * AGE_MAX)
#else
#define IS_UNSEEN (seen_time == NONE)
#endif
#ifdef NO_CALLEE_EPOCH
#define NAMES_SESSION(e) true
#else
#define NAMES_SESSION(e) (e == epoch)
#endif
#ifdef NO_INVITE_AGE
#define IS_RECENT (call_date != NONE)
#else
#define IS_RECENT (call_date != NONE && DISTANCE(call_date, permit_date) <= AGE_MAX)
#endif

inline end_call() {
  has_call = false; is_new = false; is_confirmed = false; call_date = NONE; permit_date = NONE
}

/* CallManager::accept_invite, for an invite that names epoch e and log time t. */
inline deliver_invite(e, t) {
  if
  :: !has_call -> has_call = true; is_new = IS_UNSEEN
  :: !has_call -> settled_epoch = epoch /* Busy */
  :: else
  fi;
  seen_time = (seen_time == NONE -> time : seen_time);
  call_date = (has_call && t != NONE && NAMES_SESSION(e) -> t : call_date)
}

active proctype run_caller() {
end:
  do
  :: d_step { end_time == NONE && date[epoch] == NONE -> date[epoch] = log_time } /* A hint */
  :: d_step { end_time == NONE && has_call -> is_confirmed = true }
  :: d_step { end_time == NONE -> end_time = time }
  od
}

active proctype run_supernode() {
  byte e;
end:
  do
  :: atomic { deliver_invite(NONE, NONE) }
  :: atomic { select(e : 0 .. EPOCHS - 1); deliver_invite(e, date[e]); e = 0 }
  od
}

active proctype run_callee() {
end:
  do
  :: d_step { has_call -> permit_date = log_time }
  :: d_step { /* IncomingCall::is_fresh */
       permit_date != NONE && (is_confirmed || (is_new && IS_RECENT)) ->
       assert(is_confirmed || settled_epoch == NONE ||
              (settled_epoch < epoch && date[epoch] != NONE));
       assert(is_confirmed || !is_log_clock_exact || time <= end_time + AGE_MAX);
       settled_epoch = epoch;
       end_call()
     }
  :: d_step { has_call -> end_call() }
  :: d_step { epoch < EPOCHS - 1 -> epoch++; seen_time = NONE; end_call() }
  :: d_step { time < TICKS -> time++; log_time++; permit_date = NONE }
  :: d_step { log_time > 0 -> log_time--; is_log_clock_exact = false }
  od
}
