/*
 * See journal/decisions/witness-model.md, rule F, and Witness::build_report.
 *
 * One user's fence at one witness, which is a member of a parent roster and of its successor. It
 * stands for the member that is not faulty and that a permit's signers share with the fence's
 * acknowledgers (fences.pml, rosters.pml). So for each roster, none of its signatures for the
 * replaced login may be valid once the directory has counted its acknowledgement.
 *
 * A retired roster does not store the floor. It acknowledges the fence when either the user's
 * signatures under all rosters, or its own signatures for all users, have expired.
 *
 * Timers count down, and a permit lasts as long as a wait. The witness may reboot at any time. It
 * signs only under a durable mark, as in fences.pml. A second user has another bucket.
 *
 * Each of these variants must fail:
 *   FENCED_SIGNATURES_ONLY  a retired roster waits only for signatures from before the floor rose
 *   NO_USER_START_WAIT      its wait for the user ignores an inherited mark
 *   NO_ROSTER_START_WAIT    its wait for all users ignores inherited marks
 *   EARLY_EVICTION          the permit log evicts an entry before its wait has ended
 *   UNSYNCED_RETIREMENT     the witness reports while the retirement is only in memory
 *   SHARED_ACKNOWLEDGEMENT  the directory counts the parent's report for the successor too
 *   ROLLED_BACK_MEMBER      the witness returns to a snapshot (and so is a faulty member)
 */

#define WAIT 2
#define PARENT 0
#define SUCCESSOR 1
#define USER 0
#define OTHER_USER 1
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

byte permit_lifetime[2]; /* For each roster, of the last signature for the replaced login. */
bool is_acknowledged[2]; /* For each roster. */
byte user_wait, fenced_wait; /* The user's entry in the permit log. */
byte parent_wait, start_wait;
byte bucket_wait[2];
bool is_marked[2], is_inherited[2];
bool has_floor, is_floor_synced, is_retired, is_retirement_synced;

#define HAS_START_WAIT(user) (is_inherited[user] && start_wait > 0)
#ifdef FENCED_SIGNATURES_ONLY
#define RETIRED_USER_WAIT fenced_wait
#else
#define RETIRED_USER_WAIT user_wait
#endif
#ifdef NO_USER_START_WAIT
#define IS_USER_WAIT_OVER (RETIRED_USER_WAIT == 0)
#else
#define IS_USER_WAIT_OVER (RETIRED_USER_WAIT == 0 && !HAS_START_WAIT(USER))
#endif
#ifdef NO_ROSTER_START_WAIT
#define IS_ROSTER_WAIT_OVER (parent_wait == 0)
#else
#define IS_ROSTER_WAIT_OVER \
  (parent_wait == 0 && !HAS_START_WAIT(USER) && !HAS_START_WAIT(OTHER_USER))
#endif
#ifdef UNSYNCED_RETIREMENT
#define IS_RETIREMENT_REPORTABLE is_retired
#else
#define IS_RETIREMENT_REPORTABLE is_retirement_synced
#endif
#define IS_ACTIVE_FENCE_OVER (is_floor_synced && fenced_wait == 0 && !HAS_START_WAIT(USER))

inline sign_permit(roster, user) {
  bucket_wait[user] = WAIT;
  user_wait = (user == USER -> WAIT : user_wait);
  parent_wait = (roster == PARENT -> WAIT : parent_wait);
  /* After the floor, only the new login gets a signature. */
  permit_lifetime[roster] = (user == USER && !has_floor -> WAIT : permit_lifetime[roster])
}

inline clear_mark(user) {
  bucket_wait[user] == 0 && !HAS_START_WAIT(user) ->
  is_marked[user] = false; is_inherited[user] = false
}

inline reboot_witness() {
  has_floor = is_floor_synced; is_retired = is_retirement_synced;
  user_wait = 0; fenced_wait = 0; parent_wait = 0; start_wait = WAIT;
  bucket_wait[USER] = 0; bucket_wait[OTHER_USER] = 0;
  is_inherited[USER] = is_marked[USER]; is_inherited[OTHER_USER] = is_marked[OTHER_USER]
}

active proctype run_witness() {
end:
  do
  :: d_step { is_marked[USER] && !is_retired -> sign_permit(PARENT, USER) }
  :: d_step { is_marked[USER] -> sign_permit(SUCCESSOR, USER) }
  :: d_step { is_marked[OTHER_USER] && !is_retired -> sign_permit(PARENT, OTHER_USER) }
  :: is_marked[USER] = true
  :: is_marked[OTHER_USER] = true
  :: d_step { clear_mark(USER) }
  :: d_step { clear_mark(OTHER_USER) }
  :: d_step { !has_floor -> has_floor = true; fenced_wait = user_wait }
  :: is_retired = true
  :: d_step { is_floor_synced = has_floor; is_retirement_synced = is_retired }
  :: d_step { reboot_witness() }
#ifdef EARLY_EVICTION
  :: d_step { user_wait = 0; fenced_wait = 0 }
#endif
#ifdef ROLLED_BACK_MEMBER
  :: d_step { is_floor_synced = false; is_retirement_synced = false; reboot_witness() }
#endif
  :: d_step { IS_ACTIVE_FENCE_OVER -> is_acknowledged[SUCCESSOR] = true }
  :: d_step { !is_retired && IS_ACTIVE_FENCE_OVER -> is_acknowledged[PARENT] = true }
  :: d_step {
       IS_RETIREMENT_REPORTABLE && (IS_USER_WAIT_OVER || IS_ROSTER_WAIT_OVER) ->
#ifdef SHARED_ACKNOWLEDGEMENT
       is_acknowledged[SUCCESSOR] = true;
#endif
       is_acknowledged[PARENT] = true
     }
  :: d_step { /* Time passes. */
       COUNT_DOWN(permit_lifetime[PARENT]); COUNT_DOWN(permit_lifetime[SUCCESSOR]);
       COUNT_DOWN(user_wait); COUNT_DOWN(fenced_wait);
       COUNT_DOWN(parent_wait); COUNT_DOWN(start_wait);
       COUNT_DOWN(bucket_wait[USER]); COUNT_DOWN(bucket_wait[OTHER_USER])
     }
  od
}

#define IS_STALE(roster) (is_acknowledged[roster] && permit_lifetime[roster] > 0)
#define STALE_RING (IS_STALE(PARENT) || IS_STALE(SUCCESSOR))
/* Without the floor, only the retired roster's rule can have acknowledged. */
#define FENCE_BEFORE_ROSTER_WAIT (is_acknowledged[PARENT] && !has_floor && parent_wait == WAIT)

#include "monitor.inc"
