/*
 * See journal/decisions/witness-model.md, rules V.
 *
 * Two processes share the certificate of a cloned device, and a later login replaces both. Each
 * witness keeps the highest ticket that it has seen, and answers a lower one with it, as a veto.
 * As with 31 and 13, two sets of R witnesses need not intersect. Witness 0 lies.
 *
 * STALE_RING     the older process gets a permit that it requested after the newer was confirmed
 * WRONG_VERDICT  the newest process is vetoed
 *
 * Each of these variants must fail:
 *   CONFIRMED_BY_R       R confirmations are taken to exclude the older process
 *   UNSYNCED_COUNTER     a reboot loses the ticket
 *   UNSIGNED_VETO        a veto states a counter, without the ticket that proves it
 *   COUNTER_ONLY_ORDER   tickets are compared without their login epochs
 */

#include "sets.inc"

#define N 6
#define R 3
#define W 5
#define IS_LIAR (_pid == 0)

/* A ticket is 4 * login epoch + process counter. */
#define OLDER_PROCESS 5
#define NEWER_PROCESS 6
#define LATER_LOGIN 9

#ifdef COUNTER_ONLY_ORDER
#define IS_HIGHER(left, right) ((left) % 4 > (right) % 4)
#else
#define IS_HIGHER(left, right) ((left) > (right))
#endif
#ifdef CONFIRMED_BY_R
#define CONFIRMATION_QUORUM R
#else
#define CONFIRMATION_QUORUM W
#endif

byte highest_ticket[N], newest_ticket = OLDER_PROCESS;
byte confirmers, signers;
bool is_newest_vetoed;

#define IS_CONFIRMED (COUNT(confirmers) >= CONFIRMATION_QUORUM)
#define MAY_SIGN(ticket) (IS_LIAR || !IS_HIGHER(highest_ticket[_pid], ticket))

active [N] proctype run_witness() {
end:
  do
  :: d_step {
       newest_ticket >= NEWER_PROCESS && MAY_SIGN(NEWER_PROCESS) ->
       highest_ticket[_pid] = NEWER_PROCESS; ADD(confirmers, _pid)
     }
  :: d_step { MAY_SIGN(newest_ticket) -> highest_ticket[_pid] = newest_ticket }
  :: d_step { IS_CONFIRMED && MAY_SIGN(OLDER_PROCESS) -> ADD(signers, _pid) }
  :: d_step { IS_HIGHER(highest_ticket[_pid], newest_ticket) -> is_newest_vetoed = true }
#ifdef UNSIGNED_VETO
  :: d_step { IS_LIAR -> highest_ticket[_pid] = newest_ticket + 1 }
#endif
#ifdef UNSYNCED_COUNTER
  :: highest_ticket[_pid] = 0
#endif
  od
}

active proctype run_devices() {
  newest_ticket = NEWER_PROCESS;
  newest_ticket = LATER_LOGIN
}

#define STALE_RING (COUNT(signers) >= R)
#define WRONG_VERDICT is_newest_vetoed
#define CONFIRMATION_WITH_STALE_SIGNERS (IS_CONFIRMED && COUNT(signers) == R - 1)

#include "monitor.inc"
