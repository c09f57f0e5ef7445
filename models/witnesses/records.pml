/*
 * How a new history learns of rosters: journal/decisions/roster-records.md. handovers.pml assumes that it
 * knows the predecessors of each roster, and that it always waits. Here it knows only its restored
 * store and one replica's record, each a copy of the live rosters at any earlier time. If neither
 * has ever had a roster, it does not wait. One hash range; a roster is one unit.
 *
 * STALE_RING  a roster of an earlier history can sign while the directory does not wait
 *
 * Each of these variants must fail:
 *   IGNORED_RECORD         a store that has never had a roster does not wait
 *   UNHELD_LOGINS          logins proceed until the record has reached the log
 *   ADOPTED_WITHOUT_OTHERS only the record's latest roster is adopted
 *   LOST_RECORD            no record is left, and the store precedes all rosters (a stated limit)
 *
 * With PROVISIONAL, the first rosters may have only short leases. A history waits only for those if
 * neither copy has ever had another roster. Then this must fail too:
 *   UNRECORDED_LONG_LEASES the store alone decides that the short wait suffices
 */

#include "sets.inc"

#ifndef ROSTERS_MAX
#define ROSTERS_MAX 3
#endif
#define HISTORY_MAX 2

/* Rosters are numbered in the order of their ids, so of two sets the greater has the latest. */
typedef Copy {
  byte rosters;
  bool has_had_roster;
  bool has_had_long_leases
};
Copy store, backup, record;
byte history, roster_count, provisional;
byte earlier_histories, leased, retired, retired_by_own_history, with_successor;
bool is_waiting, is_record_earlier;

#ifdef UNRECORDED_LONG_LEASES
#define PROVISIONAL
#define ARE_LONG_LEASES_MISSING false
#else
#define ARE_LONG_LEASES_MISSING (record.has_had_long_leases && !store.has_had_long_leases)
#endif
#define IS_WAIT_MISSING \
  (is_record_earlier && ((record.has_had_roster && !store.has_had_roster) || ARE_LONG_LEASES_MISSING))
#if defined(IGNORED_RECORD) || defined(UNHELD_LOGINS)
#define IS_BLOCKED is_waiting
#else
#define IS_BLOCKED (is_waiting || IS_WAIT_MISSING)
#endif
#define PREDECESSORS (store.rosters & (BIT(_pid) - 1))
#define IS_OWN (HAS(store.rosters & ~earlier_histories, _pid))

active [ROSTERS_MAX] proctype run_roster() {
end:
  do
  :: d_step {
       roster_count == _pid && !IS_BLOCKED ->
       roster_count++; ADD(store.rosters, _pid); store.has_had_roster = true;
       store.has_had_long_leases = true
     }
#ifdef PROVISIONAL
  :: d_step {
       roster_count == _pid && !IS_BLOCKED ->
       roster_count++; ADD(store.rosters, _pid); store.has_had_roster = true; ADD(provisional, _pid)
     }
#endif
  :: d_step {
       HAS(store.rosters, _pid) && !is_waiting && (store.rosters >> (_pid + 1)) != 0 ->
       ADD(with_successor, _pid)
     }
  :: d_step { /* The record follows the creation sooner than the first lease does. */
       IS_OWN && record.has_had_roster && (record.has_had_long_leases || HAS(provisional, _pid)) &&
       (PREDECESSORS & ~with_successor) == 0 ->
       ADD(leased, _pid)
     }
  :: d_step { HAS(leased, _pid) -> REMOVE(leased, _pid) }
  :: d_step { !is_waiting && !HAS(leased, _pid) -> REMOVE(store.rosters, _pid) }
  :: d_step {
       IS_OWN -> ADD(retired, _pid); ADD(retired_by_own_history, _pid); REMOVE(store.rosters, _pid)
     }
  :: d_step { /* The proven last roster stays until it knows of its successor. */
       HAS(store.rosters & earlier_histories, _pid) && (is_waiting || HAS(with_successor, _pid)) ->
       ADD(retired, _pid); REMOVE(store.rosters, _pid)
     }
  :: d_step { /* The acknowledgements of its retirement prove that it was the last. */
       is_waiting && PREDECESSORS == 0 &&
       HAS(store.rosters & leased & ~with_successor & ~retired_by_own_history, _pid) ->
       ADD(retired, _pid); store.rosters = BIT(_pid); is_waiting = false
     }
  :: d_step { /* The record's latest roster is this one. */
       is_waiting && is_record_earlier && (record.rosters >> _pid) == 1 &&
       store.rosters < BIT(_pid) ->
#ifdef ADOPTED_WITHOUT_OTHERS
       store.rosters = BIT(_pid)
#else
       store.rosters = record.rosters
#endif
     }
  od
}

active proctype run_directory() {
end:
  do
  :: d_step {
       history < HISTORY_MAX ->
       backup.rosters = store.rosters; backup.has_had_roster = store.has_had_roster;
       backup.has_had_long_leases = store.has_had_long_leases
     }
  :: d_step {
       store.has_had_roster && !IS_BLOCKED ->
       record.rosters = store.rosters; record.has_had_roster = true; is_record_earlier = false;
       record.has_had_long_leases = store.has_had_long_leases
     }
  :: d_step { /* `restore` or `recover` */
       history < HISTORY_MAX ->
       history++; earlier_histories = BIT(roster_count) - 1;
       store.rosters = backup.rosters; store.has_had_roster = backup.has_had_roster;
       store.has_had_long_leases = backup.has_had_long_leases;
       is_waiting = store.has_had_roster; is_record_earlier = true;
#ifdef LOST_RECORD
       record.rosters = 0; record.has_had_roster = false; record.has_had_long_leases = false
#endif
     }
#ifndef IGNORED_RECORD
  :: d_step {
       IS_WAIT_MISSING -> store.has_had_roster = true; is_waiting = true;
       store.has_had_long_leases = store.has_had_long_leases || record.has_had_long_leases
     }
#endif
  :: d_step { /* One short wait passes, in which the record reaches the log. */
       is_waiting && !store.has_had_long_leases && !IS_WAIT_MISSING ->
       leased = leased & ~(earlier_histories & provisional); store.rosters = 0; is_waiting = false
     }
  :: d_step { /* One lease wait passes. */
       is_waiting -> leased = leased & ~earlier_histories; store.rosters = 0; is_waiting = false
     }
  od
}

#define STALE_RING (!IS_BLOCKED && (earlier_histories & leased & ~retired) != 0)
#define LOGIN_WITHOUT_WAIT (history > 0 && !IS_BLOCKED && !store.has_had_roster)
#define HANDOVER_BY_RECORD \
  (history == 1 && !IS_BLOCKED && !backup.has_had_roster && (earlier_histories & leased) != 0)

#include "monitor.inc"
