/*
 * See journal/decisions/witness-model.md, rules L.
 *
 * A roster that no fence reaches, so the callee always has R signatures, and only the vouchers
 * and the lease protect a takeover. There are three vouchers: a liar, witness 0, whose clock may
 * stop, and the sound witness 1. A further sound witness would behave like that one. Time is in
 * ticks. The directory's clock may gain DRIFT ticks on the others in one lease. It stops while the
 * replicas' hosts are down, and a returning replica may later report that time.
 *
 * Each of these variants must fail:
 *   TWO_VOUCHERS           two vouchers suffice
 *   EXTRA_PAUSED_CLOCK     the third voucher's clock stops too
 *   UNBOUND_VOUCHER        a voucher for an earlier request counts
 *   LEASE_FROM_REPLY       a witness counts the lease from the reply
 *   PERIODIC_RENEWAL       a request is answered from the latest renewal, which preceded it
 *   REMAINING_LEASE        the same, with the time that remains on the directory's clock
 *   SHARED_LEASE           a renewal of another roster extends this one's lease
 *   STORED_LEASE           a rebooted witness continues its stored lease
 *   REUSED_NONCE           a rebooted witness accepts the reply to an earlier request
 *   NO_PERMIT_MARGIN       the directory does not wait one permit longer
 *   NO_DRIFT_MARGIN        the directory does not allow for drift
 *   LAGGING_TIMESTAMP      the wait starts at a timestamp from a lagging replica's log clock
 *   WALL_CLOCK_DOWNTIME    the directory estimates its downtime from a wall clock
 *   EARLIER_MISSING_TIME   reported downtime counts although it preceded the renewal
 *   UNCONDITIONAL_EXPIRY   an expiry commits although a renewal has overtaken it
 *   REVIVED_ROSTER         renewals continue when the members of an expired roster return
 */

#ifndef LEASE
#define LEASE 3
#define PERMIT 2
#endif
#define DRIFT 1
#define WITNESSES 2
#define LIARS 1

#ifdef TWO_VOUCHERS
#define VOUCHERS 2
#else
#define VOUCHERS 3
#endif
/* A witness last vouches LEASE - 1 ticks after its request, so the wait has no spare tick. */
#ifdef NO_PERMIT_MARGIN
#define WAIT (LEASE - 1 + DRIFT)
#elif defined(NO_DRIFT_MARGIN)
#define WAIT (LEASE - 1 + PERMIT)
#else
#define WAIT (LEASE - 1 + DRIFT + PERMIT)
#endif
#define SUBTRACT(value, amount) value = (value > (amount) -> value - (amount) : 0)

typedef Witness {
  byte request_left; /* LEASE less the age of its pending request. */
  byte granted;      /* The duration in the reply to that request, or 0. */
  byte lease_left;
  bool has_vouched
};
Witness witness[WITNESSES];

byte permit_left, wait_left = WAIT, drift_left = DRIFT;
byte missing_time; /* Downtime since the latest renewal that wait_left does not yet count. */
bool is_expiry_proposed, is_expired, is_acknowledged;

#define SELF witness[_pid]

inline commit_renewal() {
#ifdef LAGGING_TIMESTAMP
  wait_left = WAIT - 1;
#else
  wait_left = WAIT;
#endif
  drift_left = DRIFT;
#ifndef EARLIER_MISSING_TIME
  missing_time = 0;
#endif
#ifndef UNCONDITIONAL_EXPIRY
  is_expiry_proposed = false;
#endif
}

#ifdef REVIVED_ROSTER
#define MAY_RENEW true
#else
#define MAY_RENEW (!is_expired)
#endif

active [WITNESSES] proctype run_witness() {
end:
  do
  :: d_step { SELF.request_left = LEASE; SELF.granted = 0 }
  :: d_step { /* The directory answers the request. */
       SELF.request_left > 0 && MAY_RENEW ->
#if defined(PERIODIC_RENEWAL)
       SELF.granted = LEASE
#elif defined(REMAINING_LEASE)
       SELF.granted = wait_left; SUBTRACT(SELF.granted, WAIT - LEASE)
#else
       commit_renewal(); SELF.granted = LEASE
#endif
     }
#ifdef SHARED_LEASE
  :: d_step { SELF.request_left > 0 -> SELF.granted = LEASE }
#endif
  :: d_step {
       SELF.granted > 0 ->
       SELF.lease_left = SELF.granted;
#ifndef LEASE_FROM_REPLY
       SUBTRACT(SELF.lease_left, LEASE - SELF.request_left);
#endif
       SELF.request_left = 0; SELF.granted = 0
     }
  :: d_step { SELF.lease_left > 0 && permit_left > 0 -> SELF.has_vouched = true }
  :: d_step { /* Reboots. */
       SELF.lease_left = 0;
#ifdef REUSED_NONCE
       SELF.request_left = LEASE
#else
       SELF.request_left = 0; SELF.granted = 0
#endif
     }
  od
}

inline advance_witness(index) {
  SUBTRACT(witness[index].request_left, 1); SUBTRACT(witness[index].lease_left, 1)
}

active proctype advance_time() {
end:
  do
  :: atomic {
       SUBTRACT(permit_left, 1);
       if
       :: advance_witness(0)
       :: skip
       fi;
       if
       :: advance_witness(1)
#ifdef EXTRA_PAUSED_CLOCK
       :: skip
#endif
#ifdef STORED_LEASE
       :: witness[1].request_left = 0; witness[1].granted = 0 /* Its host is down. */
#endif
       fi;
       if
       :: SUBTRACT(wait_left, 1)
       :: drift_left > 0 -> drift_left--; SUBTRACT(wait_left, 2)
       :: missing_time = (missing_time < WAIT -> missing_time + 1 : WAIT)
#ifdef WALL_CLOCK_DOWNTIME
       :: wait_left = 0
#endif
       fi
     }
  od
}

active proctype run_callee() {
end:
  do
  :: d_step {
       permit_left = PERMIT;
#ifndef UNBOUND_VOUCHER
       witness[0].has_vouched = false; witness[1].has_vouched = false
#endif
     }
  od
}

active proctype run_directory() {
end:
  do
  :: d_step { MAY_RENEW -> commit_renewal() } /* For other members. */
  :: d_step { SUBTRACT(wait_left, missing_time); missing_time = 0 }
  :: d_step { wait_left == 0 -> is_expiry_proposed = true }
  :: d_step { is_expiry_proposed -> is_expired = true }
  :: d_step { is_expired -> is_acknowledged = true }
  od
}

#define IS_RINGING \
  (permit_left > 0 && LIARS + witness[0].has_vouched + witness[1].has_vouched >= VOUCHERS)
#define STALE_RING (IS_RINGING && is_acknowledged)
#define RING_DURING_DOWNTIME (IS_RINGING && missing_time >= LEASE)
#define TAKEOVER_BY_EXPIRY (is_acknowledged && witness[0].lease_left > 0 && witness[1].has_vouched)

#include "monitor.inc"
