/*
 * See journal/decisions/short-leases.md.
 *
 * One roster, which ends by retirement, after which a takeover skips it. A permit needs R signers
 * if enough of them vouch with a short lease, and otherwise R_EXTENDED. The roster ends with W
 * acknowledgements, or with W_LATE once the short leases have expired. Long leases never expire
 * here; leases.pml checks how a lease and its wait are counted. The first FAULTS members lie, and
 * the last may run a version whose short lease is as long as its long one. Any step may be delayed
 * forever. Time is in ticks.
 *
 * Each of these variants must fail:
 *   SMALL_LATE_OVERLAP      W_LATE + R_EXTENDED - N equals FAULTS
 *   NO_SHORT_WAIT           W_LATE acknowledgements suffice at once
 *   NO_SHORT_PERMIT_MARGIN  the directory does not wait one permit longer
 *   RENEWAL_AFTER_WAIT      a retiring roster is renewed while its end is proposed
 *   UNSIGNED_LEASE_KIND     a supernode presents a long lease as a short one
 *   IGNORED_OLD_MEMBER      the member of the old version need not have retired
 *   DOWNGRADED_MEMBER       a member keeps its key when it returns to the old version
 *
 * With PROVISIONAL, leases have no long part, the member of the old version gets none, and the
 * roster expires after the short wait without any acknowledgement. Then these must fail too:
 *   LONG_PROVISIONAL_LEASE  members keep a long lease
 *   LEASED_OLD_MEMBER       the member of the old version gets a lease
 *   RENEWED_BEFORE_EXPIRY   the expiry applies although a renewal has followed its proposal
 */

#include "sets.inc"

#define N 5
#define FAULTS 1
#define R 3
#define W 4
#define R_EXTENDED 4
#define VOUCHERS (FAULTS + 1)
#define SHORT_LEASE 2
#define PERMIT 2
#define LAST (N - 1)

#ifdef SMALL_LATE_OVERLAP
#define W_LATE 2
#else
#define W_LATE 3
#endif
#ifdef NO_SHORT_WAIT
#define WAIT 0
#elif defined(NO_SHORT_PERMIT_MARGIN)
#define WAIT SHORT_LEASE
#else
#define WAIT (SHORT_LEASE - 1 + PERMIT)
#endif
#ifdef RENEWAL_AFTER_WAIT
#define MAY_RENEW (!is_ended)
#else
#define MAY_RENEW (!is_retiring)
#endif
#ifdef UNSIGNED_LEASE_KIND
#define SHORT_VOUCHERS signers
#else
#define SHORT_VOUCHERS short_vouchers
#endif
#ifdef IGNORED_OLD_MEMBER
#define ARE_OLD_MEMBERS_RETIRED true
#else
#define ARE_OLD_MEMBERS_RETIRED (!is_listed_as_old || HAS(acknowledgers, LAST))
#endif
#if defined(LONG_PROVISIONAL_LEASE) || defined(LEASED_OLD_MEMBER) || defined(RENEWED_BEFORE_EXPIRY)
#define PROVISIONAL
#endif
#define IS_OLD_MEMBER (is_old && _pid == LAST)
#if defined(PROVISIONAL) && !defined(LEASED_OLD_MEMBER)
#define HAS_SHORT_LEASE (short_lease_left > 0 && !IS_OLD_MEMBER)
#else
#define HAS_SHORT_LEASE (short_lease_left > 0 || IS_OLD_MEMBER)
#endif
#if defined(PROVISIONAL) && !defined(LONG_PROVISIONAL_LEASE)
#define HAS_LONG_VOUCHERS (COUNT(short_vouchers) >= VOUCHERS)
#else
#define HAS_LONG_VOUCHERS true
#endif
#define DECREMENT(value) value = (value > 0 -> value - 1 : 0)
#define IS_LIAR (_pid < FAULTS)

byte retired, waiting, acknowledgers, signers, short_vouchers;
/* Each renewal reaches every member, which is the worst case. */
byte short_lease_left, permit_left, wait_left;
bool is_old, is_listed_as_old, is_started, is_retiring, is_end_proposed, is_ended;
bool is_expiry_proposed;

active [N] proctype run_witness() {
end_start:
  is_started;
end:
  do
  :: d_step {
       permit_left > 0 && !HAS(retired, _pid) ->
       ADD(signers, _pid);
       waiting = waiting | (!IS_LIAR << _pid);
       short_vouchers = short_vouchers | ((IS_LIAR || HAS_SHORT_LEASE) << _pid)
     }
  :: d_step { is_retiring && !IS_LIAR -> ADD(retired, _pid) }
  :: d_step {
       is_retiring && (IS_LIAR || (HAS(retired, _pid) && !HAS(waiting, _pid))) ->
       ADD(acknowledgers, _pid)
     }
#ifdef DOWNGRADED_MEMBER
  :: is_old = true
#endif
  od
}

active proctype run_callee() {
end:
  do
  :: d_step { permit_left = PERMIT; signers = 0; short_vouchers = 0; waiting = 0 }
  :: d_step {
       DECREMENT(permit_left); DECREMENT(short_lease_left); DECREMENT(wait_left);
       waiting = (permit_left > 0 -> waiting : 0)
     }
  od
}

active proctype run_directory() {
  atomic {
    if
    :: is_old = true; is_listed_as_old = true
    :: skip
    fi;
    is_started = true
  }
end:
  do
  :: d_step {
       MAY_RENEW && !is_ended -> short_lease_left = SHORT_LEASE; wait_left = WAIT;
#ifndef RENEWED_BEFORE_EXPIRY
       is_expiry_proposed = false
#endif
     }
#ifdef PROVISIONAL
  :: d_step { wait_left == 0 -> is_expiry_proposed = true }
#endif
  :: is_retiring = true
  :: d_step {
       COUNT(acknowledgers) >= W ||
       (COUNT(acknowledgers) >= W_LATE && wait_left == 0 && ARE_OLD_MEMBERS_RETIRED) ->
       is_end_proposed = true
     }
  :: d_step { is_end_proposed || is_expiry_proposed -> is_ended = true }
  od
}

#define IS_RINGING                                            \
  (permit_left > 0 &&                                         \
   ((COUNT(signers) >= R_EXTENDED && HAS_LONG_VOUCHERS) ||    \
    (COUNT(signers) >= R && COUNT(SHORT_VOUCHERS) >= VOUCHERS)))
#define STALE_RING (IS_RINGING && is_ended)
#define RING_BY_SMALL_QUORUM (IS_RINGING && COUNT(signers) == R && !is_old)
#define RING_ON_LONG_LEASES (IS_RINGING && short_vouchers == 0)
#define END_BY_LATE_QUORUM (is_ended && COUNT(acknowledgers) < W && COUNT(signers) >= R)

#include "monitor.inc"
