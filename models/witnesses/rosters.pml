/*
 * See journal/decisions/witness-model.md, rules T and R.
 *
 * A parent roster of witnesses 0 to N - 1, and a successor of 1 to N. In a split, witness 0 moves
 * to the sibling, whose range lacks the user. The log has the user's floor and the successor, in
 * either order. Updates and tables of any earlier position arrive at any time, or never. Witnesses
 * 1 to FAULTS lie. Leases never end here (leases.pml), and writes are synced (fences.pml). Time is
 * as in fences.pml.
 *
 * Each of these variants must fail:
 *   EARLY_SIGNING         a successor signs with the table that it loaded before its commit
 *   IGNORED_GAP           a table's position is that of its highest update
 *   REPLACING_LOAD        a loaded table replaces the stored one, instead of being merged
 *   TRIMMED_TABLE         after a split, a member drops floors while it signs for the parent
 *   NO_RANGE_CHECK        the callee accepts the sibling roster
 *   UNNAMED_ROSTER        a signature for one roster counts for another
 *   PARENT_ENDS_EARLY     the parent is live only until its successor commits
 *   ROSTERS_AT_PRECHECK   the fence covers the rosters that were live before the floor's commit
 *   POOLED_QUORUM         W acknowledgements from both rosters together suffice
 *   SMALL_RETIREMENT      W - 1 members retire a roster
 *   NO_RETIREMENT_WAIT    a member acknowledges a retirement at once
 *   FORGOTTEN_RETIREMENT  a member deletes a retired roster, and accepts a replay of it
 */

#include "sets.inc"

#ifndef N
#define N 3
#define R 2
#define W 2
#define FAULTS 0
#endif

#define PARENT_MEMBERS (BIT(N) - 1)
#define SUCCESSOR_MEMBERS (PARENT_MEMBERS << 1)
#define IS_LIAR (_pid >= 1 && _pid <= FAULTS)

mtype = { PARENT, SUCCESSOR, SIBLING };

byte log_length, floor_position, successor_position; /* A position of 0 is uncommitted. */
byte with_floor, with_successor; /* The witnesses whose tables hold each entry. */
byte retired, waiting, signers, floor_acknowledgers, retirement_acknowledgers;
mtype asked_roster = PARENT;
bool is_prechecked, is_successor_fenced, is_parent_live = true;
bool is_unexpired, is_acknowledged;

#define IS_FLOOR_FIRST (floor_position == 1)
#ifdef EARLY_SIGNING
#define IS_TABLE_COMPLETE (successor_position > 0)
#elif defined(IGNORED_GAP)
#define IS_TABLE_COMPLETE HAS(with_successor, _pid)
#else
/* Only a gap before the roster's position stops a witness. */
#define IS_TABLE_COMPLETE (HAS(with_successor, _pid) && (!IS_FLOOR_FIRST || HAS(with_floor, _pid)))
#endif
#define SERVES_PARENT (HAS(PARENT_MEMBERS, _pid) && !HAS(retired, _pid))
#define SERVES_SUCCESSOR (HAS(SUCCESSOR_MEMBERS, _pid) && IS_TABLE_COMPLETE)
#ifdef UNNAMED_ROSTER
#define SERVES_ASKED_ROSTER (SERVES_PARENT || SERVES_SUCCESSOR)
#else
#define SERVES_ASKED_ROSTER (asked_roster == PARENT -> SERVES_PARENT : SERVES_SUCCESSOR)
#endif
#ifdef TRIMMED_TABLE
#define MAY_TRIM HAS(with_successor, _pid)
#else
#define MAY_TRIM HAS(retired, _pid)
#endif
#ifdef NO_RETIREMENT_WAIT
#define IS_RETIREMENT_DUE true
#else
#define IS_RETIREMENT_DUE (!HAS(waiting, _pid))
#endif
#define ASKED_MEMBERS (asked_roster == PARENT -> PARENT_MEMBERS : SUCCESSOR_MEMBERS)

inline load_table(position) {
#ifdef REPLACING_LOAD
  REMOVE(with_floor, _pid); REMOVE(with_successor, _pid);
#endif
  with_floor = with_floor | ((floor_position > 0 && floor_position <= position) << _pid);
  with_successor = with_successor |
                   ((successor_position > 0 && successor_position <= position) << _pid)
}

active [N + 1] proctype run_witness() {
end:
  do
  :: d_step {
       IS_LIAR ->
       ADD(signers, _pid);
       floor_acknowledgers = floor_acknowledgers | ((floor_position > 0) << _pid);
       retirement_acknowledgers = retirement_acknowledgers | ((successor_position > 0) << _pid)
     }
  :: d_step {
       !IS_LIAR && is_unexpired && HAS(ASKED_MEMBERS, _pid) && SERVES_ASKED_ROSTER &&
       !HAS(with_floor, _pid) ->
       ADD(signers, _pid); ADD(waiting, _pid)
     }
  :: d_step { !IS_LIAR && floor_position > 0 -> ADD(with_floor, _pid) }
  :: d_step { !IS_LIAR && successor_position > 0 -> ADD(with_successor, _pid) }
  :: d_step { !IS_LIAR -> load_table(0) }
  :: d_step { !IS_LIAR -> load_table(1) }
  :: d_step { !IS_LIAR -> load_table(2) }
  :: d_step { _pid == 0 && MAY_TRIM -> REMOVE(with_floor, _pid) }
  :: d_step { HAS(with_floor, _pid) && !HAS(waiting, _pid) -> ADD(floor_acknowledgers, _pid) }
  :: d_step { !IS_LIAR && successor_position > 0 && SERVES_PARENT -> ADD(retired, _pid) }
  :: d_step { HAS(retired, _pid) && IS_RETIREMENT_DUE -> ADD(retirement_acknowledgers, _pid) }
#ifdef FORGOTTEN_RETIREMENT
  :: d_step { !is_parent_live -> REMOVE(retired, _pid) }
#endif
  od
}

inline request_permit(roster) {
  asked_roster = roster; is_unexpired = true; signers = 0; waiting = 0
}

active proctype run_callee() {
end:
  do
  :: d_step { request_permit(PARENT) }
  :: d_step { successor_position > 0 -> request_permit(SUCCESSOR) }
#ifdef NO_RANGE_CHECK
  :: d_step { /* The sibling's members never get the user's floor. */
       successor_position > 0 -> request_permit(SIBLING); signers = PARENT_MEMBERS
     }
#endif
  :: d_step { is_unexpired = false; asked_roster = PARENT; signers = 0; waiting = 0 }
  od
}

#ifdef POOLED_QUORUM
#define IS_FENCED(members) (COUNT(floor_acknowledgers) >= W)
#else
#define IS_FENCED(members) (COUNT(floor_acknowledgers & members) >= W)
#endif
#ifdef SMALL_RETIREMENT
#define IS_RETIRED (COUNT(retirement_acknowledgers) >= W - 1)
#elif defined(PARENT_ENDS_EARLY)
#define IS_RETIRED (successor_position > 0)
#else
#define IS_RETIRED (COUNT(retirement_acknowledgers) >= W)
#endif

active proctype run_directory() {
end:
  do
  :: d_step {
       !is_prechecked -> is_prechecked = true; is_successor_fenced = successor_position > 0
     }
  :: d_step {
       is_prechecked && floor_position == 0 ->
       log_length++; floor_position = log_length;
#ifndef ROSTERS_AT_PRECHECK
       is_successor_fenced = successor_position > 0
#endif
     }
  :: d_step { successor_position == 0 -> log_length++; successor_position = log_length }
  :: d_step { IS_RETIRED -> is_parent_live = false }
  :: d_step {
       floor_position > 0 && (!is_parent_live || IS_FENCED(PARENT_MEMBERS)) &&
       (!is_successor_fenced || IS_FENCED(SUCCESSOR_MEMBERS)) ->
       is_acknowledged = true
     }
  od
}

#define IS_RINGING (is_unexpired && COUNT(signers) >= R)
#define STALE_RING (IS_RINGING && is_acknowledged)
#define RING_BY_SUCCESSOR (IS_RINGING && asked_roster == SUCCESSOR && !is_parent_live)
#define TAKEOVER_BY_RETIREMENT (is_acknowledged && floor_acknowledgers == 0)
#define TAKEOVER_ON_BOTH_ROSTERS (is_acknowledged && is_parent_live && is_successor_fenced)

#include "monitor.inc"
