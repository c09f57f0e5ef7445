/*
 * See journal/decisions/witness-model.md, rules D.
 *
 * How a new history proves that no roster of an earlier one can sign, without the wait of
 * restores.pml. One hash range; a roster is one unit. What W members have stored, any W
 * acknowledgements reveal (fences.pml), and three vouchers prove a lease (leases.pml). The
 * directory may hear of any roster, or of none. The last roster stays a predecessor of the new
 * history's first, so a further history can use it for the same proof until that has a lease.
 *
 * STALE_RING  a roster of an earlier history can sign after the history wait has ended
 *
 * Each of these variants must fail:
 *   UNANNOUNCED_SUCCESSOR   a roster gets a lease before its predecessors have stored it
 *   LAST_PREDECESSOR_ONLY   only the newest predecessor has to store it
 *   UNVOUCHED_PROOF         a roster counts as the last without three vouchers
 *   RETIRED_PROOF           a roster counts as the last although its own history has retired it
 *   UNANNOUNCED_HANDOVER    the last roster is no predecessor of the new history's first
 *   UNRETIRED_PREDECESSORS  the wait ends before the last roster's predecessors are retired
 *   ROSTER_DURING_WAIT      a roster commits before the history wait has ended
 */

#include "sets.inc"

#ifndef ROSTERS_MAX
#define ROSTERS_MAX 3
#endif
#define HISTORY_MAX 2

/* All but history and roster_count are sets of rosters. */
byte history, roster_count;
byte earlier_histories, live, leased, retired, retired_by_own_history, with_successor;
byte predecessors[ROSTERS_MAX]; /* Live at its commit. The signed roster lists them. */
byte proof_rosters; /* The last roster of the earlier histories, and its predecessors. */
bool is_waiting, was_retired_by_first_history;

#define LIVE_PREDECESSORS (predecessors[_pid] & live)
#ifdef UNANNOUNCED_SUCCESSOR
#define IS_ANNOUNCED true
#elif defined(LAST_PREDECESSOR_ONLY)
#define IS_ANNOUNCED ((LIVE_PREDECESSORS & ~with_successor & (BIT(_pid) >> 1)) == 0)
#else
#define IS_ANNOUNCED ((LIVE_PREDECESSORS & ~with_successor) == 0)
#endif
#ifdef UNVOUCHED_PROOF
#define IS_LAST (!HAS(with_successor | retired_by_own_history, _pid))
#elif defined(RETIRED_PROOF)
#define IS_LAST HAS(leased & ~with_successor, _pid)
#else
#define IS_LAST HAS(leased & ~with_successor & ~retired_by_own_history, _pid)
#endif
#ifdef ROSTER_DURING_WAIT
#define MAY_COMMIT true
#else
#define MAY_COMMIT (!is_waiting)
#endif

active [ROSTERS_MAX] proctype run_roster() {
end:
  do
  :: d_step {
       roster_count == _pid && MAY_COMMIT ->
       roster_count++; predecessors[_pid] = live; ADD(live, _pid)
     }
  :: d_step { (live >> (_pid + 1)) != 0 -> ADD(with_successor, _pid) }
  :: d_step { HAS(live & ~earlier_histories, _pid) && IS_ANNOUNCED -> ADD(leased, _pid) }
  :: d_step { HAS(leased, _pid) -> REMOVE(leased, _pid) }
  :: d_step { HAS(live & ~leased, _pid) -> REMOVE(live, _pid) } /* Its expiry commits. */
  :: d_step {
       HAS(live & ~earlier_histories, _pid) ->
       ADD(retired, _pid); ADD(retired_by_own_history, _pid); REMOVE(live, _pid)
     }
  :: d_step { HAS(earlier_histories, _pid) -> ADD(retired, _pid) }
  :: d_step { HAS(earlier_histories & with_successor, _pid) -> REMOVE(live, _pid) }
  :: d_step { /* The acknowledgements of a retirement prove that it was the last. */
       is_waiting && HAS(earlier_histories, _pid) && IS_LAST ->
       ADD(retired, _pid);
#ifndef UNANNOUNCED_HANDOVER
       live = BIT(_pid);
#endif
#ifdef UNRETIRED_PREDECESSORS
       proof_rosters = BIT(_pid)
#else
       proof_rosters = BIT(_pid) | predecessors[_pid]
#endif
     }
  od
}

active proctype run_directory() {
end:
  do
  :: d_step { /* `restore` or `recover` */
       history < HISTORY_MAX ->
       was_retired_by_first_history = (retired & leased & ~retired_by_own_history) == 1;
       history++; earlier_histories = BIT(roster_count) - 1;
       live = 0; proof_rosters = 0; is_waiting = true
     }
  :: d_step { proof_rosters != 0 && (proof_rosters & ~retired) == 0 -> is_waiting = false }
  :: d_step { is_waiting -> leased = leased & ~earlier_histories; is_waiting = false }
  od
}

#define STALE_RING (!is_waiting && (earlier_histories & leased & ~retired) != 0)
#define RING_BY_NEW_HISTORY ((leased & ~retired & ~earlier_histories) != 0 && proof_rosters != 0)
#define SECOND_HANDOVER \
  (history == 2 && !is_waiting && was_retired_by_first_history && leased == 1 && proof_rosters == 1)
#define TAKEOVER_BEFORE_EXPIRY (!is_waiting && COUNT(earlier_histories & leased) == 2)

#include "monitor.inc"
