/*
 * See journal/decisions/witness-model.md, rules H.
 *
 * One user through `restore` or `recover`, which both return to an earlier state of the log and
 * raise the history number. A roster is one unit here, as the other models justify. The callee is
 * on an island: it never hears of a new history, and may use any roster whose lease lasts.
 *
 * With LEGACY_SESSION, the user starts with a session of version 0.2, which has no certificate. Its
 * first resume gets one without a fence or a wait. It replaces no login, so it acknowledges none.
 *
 * STALE_RING     a roster accepts a certificate older than an acknowledged login that the
 *                current history contains
 * WRONG_VERDICT  a roster of the current history accepts a login that this history has lost
 *
 * Each of these variants must fail:
 *   NO_HISTORY_WAIT      the new history only retires the rosters that it knows or hears of
 *   FIRST_LOGIN_EXEMPT   a first login does not wait
 *   ANY_RESUME_EXEMPT    a copy's replacement of a certified session does not wait either
 *   RESTORED_WAIT        a second restore takes the end of the wait from its backup
 *   FLOOR_ONLY           a certificate of an earlier history only has to reach the floor
 *   COUNTER_EPOCHS       epochs lack the history number
 *   SURVIVING_HISTORY    the abandoned history continues to renew leases (a stated limit)
 *   LOST_TAKEOVER        the property covers logins that the restore has lost (a stated limit)
 */

#include "sets.inc"

#ifndef LOGINS_MAX
#define LOGINS_MAX 3
#define ROSTERS_MAX 2
#endif
#define HISTORY_MAX 2
#ifdef ANY_RESUME_EXEMPT
#define LEGACY_SESSION
#define IS_RESUME_EXEMPT true
#else
#define IS_RESUME_EXEMPT (row.login == 0)
#endif

#define HISTORY_OF(value) ((value) / 8)
#ifdef COUNTER_EPOCHS
#define NEXT_EPOCH (row.epoch + 1)
#define MAY_PASS(login, index) (login_epoch[login] >= roster_floor[index])
#else
#define NEXT_EPOCH (8 * history + row.epoch % 8 + 1)
#ifdef FLOOR_ONLY
#define MAY_PASS(login, index) (login_epoch[login] >= roster_floor[index])
#else
#define MAY_PASS(login, index) \
  (HISTORY_OF(login_epoch[login]) < roster_history[index] -> \
   login_epoch[login] == roster_floor[index] : login_epoch[login] >= roster_floor[index])
#endif
#endif

/* Logins are numbered from 1 in real-time order. */
typedef Row {
  byte epoch, login, acknowledged_login;
  byte logins, live_rosters; /* Sets. */
  bool is_fenced, is_waiting
};
Row row, backup;
byte history, login_count, roster_count;
byte login_epoch[LOGINS_MAX + 1], released_logins, resumed_logins;
byte roster_history[ROSTERS_MAX], roster_floor[ROSTERS_MAX];
byte leased_rosters, retired_rosters;
byte unfenced_rosters; /* The live rosters that the pending fence still needs. */
bool is_stale, is_lost_login_accepted;
hidden byte i, j;

inline copy_row(target, source) {
  target.epoch = source.epoch; target.login = source.login; target.logins = source.logins;
  target.acknowledged_login = source.acknowledged_login;
  target.live_rosters = source.live_rosters;
  target.is_fenced = source.is_fenced; target.is_waiting = source.is_waiting
}

#ifdef SURVIVING_HISTORY
#define MAY_RENEW (HAS(row.live_rosters, _pid) || roster_history[_pid] < history)
#else
#define MAY_RENEW (HAS(row.live_rosters, _pid) && roster_history[_pid] == history)
#endif

active [ROSTERS_MAX] proctype run_roster() {
end:
  do
  :: d_step {
       roster_count == _pid ->
       roster_count++; ADD(row.live_rosters, _pid);
       roster_history[_pid] = history; roster_floor[_pid] = row.epoch
     }
  :: d_step { _pid < roster_count && MAY_RENEW -> ADD(leased_rosters, _pid) }
  :: d_step {
       HAS(unfenced_rosters, _pid) && roster_history[_pid] == history ->
       roster_floor[_pid] = row.epoch; REMOVE(unfenced_rosters, _pid)
     }
  :: d_step { /* The directory retires a roster that it knows or hears of. */
       _pid < roster_count ->
       ADD(retired_rosters, _pid); REMOVE(row.live_rosters, _pid); REMOVE(unfenced_rosters, _pid)
     }
  :: d_step { /* A callee tries every released certificate. */
       HAS(leased_rosters & ~retired_rosters, _pid) ->
       for (i : 1 .. LOGINS_MAX) {
         j = HAS(released_logins, i) && MAY_PASS(i, _pid);
         is_stale = is_stale || (j && i < row.acknowledged_login);
         is_lost_login_accepted = is_lost_login_accepted ||
                                  (j && roster_history[_pid] == history && !HAS(row.logins, i))
       }
       skip
     }
  od
}

#ifdef FIRST_LOGIN_EXEMPT
#define IS_WAIT_OVER (!row.is_waiting || COUNT(row.logins) == 1)
#else
#define IS_WAIT_OVER (!row.is_waiting)
#endif

active proctype run_directory() {
end:
  do
  :: d_step { /* A first login sends no floor, in any history. */
       login_count < LOGINS_MAX ->
#ifdef LEGACY_SESSION
       unfenced_rosters = row.live_rosters;
#else
       unfenced_rosters = (row.epoch == 0 -> 0 : row.live_rosters);
#endif
       login_count++; row.login = login_count; ADD(row.logins, login_count);
       row.epoch = NEXT_EPOCH; login_epoch[login_count] = row.epoch; row.is_fenced = false
     }
#ifdef LEGACY_SESSION
  :: d_step {
       login_count < LOGINS_MAX && IS_RESUME_EXEMPT ->
       login_count++; row.acknowledged_login = (row.login == 0 -> 0 : login_count);
       row.login = login_count; ADD(row.logins, login_count); ADD(released_logins, login_count);
       row.epoch = NEXT_EPOCH; login_epoch[login_count] = row.epoch; row.is_fenced = false;
       ADD(resumed_logins, login_count)
     }
#endif
  :: d_step { row.login > 0 && unfenced_rosters == 0 && IS_WAIT_OVER -> row.is_fenced = true }
  :: d_step {
       row.is_fenced && !HAS(resumed_logins, row.login) ->
       ADD(released_logins, row.login); row.acknowledged_login = row.login
     }
  :: d_step { history < HISTORY_MAX -> copy_row(backup, row) }
  :: d_step {
       history < HISTORY_MAX ->
       history++;
       j = row.acknowledged_login;
       copy_row(row, backup);
       unfenced_rosters = (row.is_fenced -> 0 : row.live_rosters);
#ifdef LOST_TAKEOVER
       row.acknowledged_login = j;
#endif
#if defined(RESTORED_WAIT)
       row.is_waiting = row.is_waiting || history == 1
#elif !defined(NO_HISTORY_WAIT)
       row.is_waiting = true
#endif
     }
  :: d_step { /* One lease and its margins pass without a renewal of an earlier history. */
       for (i : 0 .. ROSTERS_MAX - 1) {
         if
         :: i < roster_count && roster_history[i] < history ->
            REMOVE(leased_rosters, i); REMOVE(row.live_rosters, i); REMOVE(unfenced_rosters, i)
         :: else
         fi
       }
       row.is_waiting = false
     }
  od
}

#define STALE_RING is_stale
#define WRONG_VERDICT is_lost_login_accepted
#define LAST_ROSTER (ROSTERS_MAX - 1)
#define RING_ON_RESTORED_LOGIN \
  (HAS(leased_rosters & ~retired_rosters, LAST_ROSTER) && roster_history[LAST_ROSTER] == 1 && \
   row.acknowledged_login == 1 && HISTORY_OF(row.epoch) == 0 && MAY_PASS(1, LAST_ROSTER))
#define TAKEOVER_AFTER_RESTORE \
  (row.acknowledged_login == 2 && HISTORY_OF(login_epoch[2]) == 1 && HAS(released_logins, 1))

#include "monitor.inc"
