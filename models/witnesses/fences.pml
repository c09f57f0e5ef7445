/*
 * See journal/decisions/witness-model.md, rules P and F.
 *
 * One roster of N witnesses, one takeover, and permits that name the replaced login as caller or
 * callee. Any step may be delayed forever, which covers partitions and a stopped directory. Every
 * witness may reboot at any time. FAULTS witnesses lie or have their disks rolled back.
 *
 * A wait that starts after the callee's request outlasts its permit. A wait that started before
 * may end at any time, so a request clears it. A paused witness clock only lengthens a wait.
 *
 * A witness signs only under a durable mark, which it clears after its wait. After a reboot it
 * waits only if it finds the mark. Other users of the bucket may set it at any time.
 *
 * With ERASURES, any witness may lose its key. The next process at its location states that, and
 * a wait later the directory counts it as an acknowledger. A false statement is one of the FAULTS.
 *
 * Each of these variants must fail:
 *   SMALL_OVERLAP         W + R - N equals FAULTS
 *   EXTRA_LIAR            FAULTS + 1 witnesses lie
 *   EXTRA_ROLLBACK        FAULTS + 1 witnesses are rolled back
 *   REPEATED_SIGNER       the callee counts signatures, not distinct members
 *   NO_NONCE              signatures of an earlier request count
 *   EXPIRY_FROM_REPLY     a permit's lifetime starts with the reply
 *   PAUSED_CALLEE         the callee's own clock stops (a stated limit)
 *   CALLEE_ROSTER_ONLY    the callee does not ask the caller's roster
 *   CALLEE_WAIT_ONLY      a witness records a permit only for the callee
 *   NO_WITNESS_WAIT       a witness acknowledges as soon as it has synced
 *   NO_START_WAIT         a restarted witness assumes that it has signed nothing
 *   UNSYNCED_MARK         a witness signs while its mark is only in memory
 *   EARLY_UNMARKING       a witness clears its mark before its wait has ended
 *   UNSYNCED_FLOOR        a witness acknowledges a floor that is only in memory
 *   SIGNING_DURING_SYNC   a witness ends its wait on receipt, and signs until the sync ends
 *   NO_DIRECTORY_WAIT     W acknowledgements suffice, whatever the directory has permitted
 *   NO_ERASURE_WAIT       an erased witness counts at once
 *   EXTRA_FALSE_ERASURE   a further witness is stated to be erased, and returns (a stated limit)
 */

#include "sets.inc"

#ifndef N
#define N 4
#define R 3
#define W 3
#define FAULTS 1
#endif

#if defined(NO_ERASURE_WAIT) || defined(EXTRA_FALSE_ERASURE)
#define ERASURES
#endif

#ifdef SMALL_OVERLAP
#define FENCE_QUORUM (W - 1)
#else
#define FENCE_QUORUM W
#endif

/* Witnesses below liar_count lie. The others below faulty_count may be rolled back. */
byte liar_count, faulty_count = FAULTS;
byte in_memory, on_disk; /* The witnesses that hold the new floor. */
byte marked; /* The witnesses whose disk has the mark of the user's bucket. */
byte waiting, signers, acknowledgers;
bool is_caller_replaced, is_unexpired, has_permit;
bool is_committed, is_directory_waiting, is_acknowledged;

#ifdef REPEATED_SIGNER
#define HAS_QUORUM (signers != 0)
#elif defined(CALLEE_ROSTER_ONLY)
#define HAS_QUORUM (is_caller_replaced || COUNT(signers) >= R)
#else
#define HAS_QUORUM (COUNT(signers) >= R)
#endif
#ifdef CALLEE_WAIT_ONLY
#define RECORDS_PERMIT (!is_caller_replaced)
#elif defined(NO_WITNESS_WAIT)
#define RECORDS_PERMIT false
#else
#define RECORDS_PERMIT true
#endif
#ifdef UNSYNCED_FLOOR
#define ACKNOWLEDGEABLE in_memory
#else
#define ACKNOWLEDGEABLE on_disk
#endif
#ifdef UNSYNCED_MARK
#define HAS_MARK true
#else
#define HAS_MARK HAS(marked, _pid)
#endif
#ifdef EARLY_UNMARKING
#define MAY_UNMARK true
#else
#define MAY_UNMARK (!HAS(waiting, _pid))
#endif
#define IS_LIAR (_pid < liar_count)

bool is_started;

active [N] proctype run_witness() {
end_start:
  is_started;
end:
  do
  :: d_step { /* Signs the callee's request. */
#ifdef SIGNING_DURING_SYNC
       IS_LIAR || (HAS_MARK && !HAS(on_disk, _pid)) ->
       waiting = waiting | (BIT(_pid) & ~in_memory);
#else
       IS_LIAR || (HAS_MARK && !HAS(in_memory, _pid)) ->
       waiting = waiting | ((RECORDS_PERMIT && !IS_LIAR) << _pid);
#endif
       ADD(signers, _pid)
     }
  :: d_step { !IS_LIAR -> ADD(marked, _pid) }
  :: d_step { MAY_UNMARK -> REMOVE(marked, _pid) }
  :: d_step { is_committed && !IS_LIAR -> ADD(in_memory, _pid) }
  :: d_step { HAS(in_memory, _pid) -> ADD(on_disk, _pid) }
  :: d_step {
       is_committed && (IS_LIAR || (HAS(ACKNOWLEDGEABLE, _pid) && !HAS(waiting, _pid))) ->
       ADD(acknowledgers, _pid)
     }
  :: d_step { /* Reboots. */
       !IS_LIAR ->
       in_memory = in_memory & (on_disk | ~BIT(_pid));
#ifdef NO_START_WAIT
       REMOVE(waiting, _pid)
#else
       waiting = (waiting & ~BIT(_pid)) | (marked & BIT(_pid))
#endif
     }
  :: d_step { /* Returns to a snapshot of its disk and memory. */
       _pid < faulty_count ->
       REMOVE(in_memory, _pid); REMOVE(on_disk, _pid); REMOVE(waiting, _pid); REMOVE(marked, _pid)
     }
#ifdef ERASURES
  :: d_step { _pid < faulty_count -> ADD(acknowledgers, _pid) }
#ifdef EXTRA_FALSE_ERASURE
  :: d_step { _pid == faulty_count -> ADD(acknowledgers, _pid) }
#endif
  :: atomic { /* Its process ends for good, and the directory applies the statement. */
       _pid >= faulty_count ->
       REMOVE(in_memory, _pid); REMOVE(on_disk, _pid);
#ifdef NO_ERASURE_WAIT
       REMOVE(waiting, _pid);
#else
       ADD(waiting, _pid);
#endif
       break
     }
#endif
  od;
end_erased:
  atomic { !HAS(waiting, _pid) -> ADD(acknowledgers, _pid) }
end_counted:
  false
}

active proctype run_callee() {
  atomic {
#ifdef EXTRA_LIAR
    liar_count = FAULTS + 1;
#elif defined(EXTRA_ROLLBACK)
    faulty_count = FAULTS + 1;
#else
    select(liar_count : 0 .. FAULTS);
#endif
    if
    :: is_caller_replaced = true
    :: skip
    fi;
    is_started = true
  }
end:
  do
  :: d_step { /* Sends a request or a renewal. A permit that it still holds is another run. */
       is_unexpired = true; has_permit = false;
       waiting = 0; is_directory_waiting = false;
#ifndef NO_NONCE
       signers = 0
#endif
     }
  :: d_step {
       HAS_QUORUM ->
#ifdef EXPIRY_FROM_REPLY
       is_unexpired = true;
#endif
       has_permit = true
     }
  :: d_step { /* One permit lifetime passes. */
#ifndef PAUSED_CALLEE
       is_unexpired = false;
#endif
       waiting = 0; is_directory_waiting = false
     }
  od
}

active proctype run_directory() {
end:
  do
  :: d_step { /* Grants a permit through the log, as in permits.pml. */
       !is_committed ->
       has_permit = true;
#ifndef NO_DIRECTORY_WAIT
       is_directory_waiting = true
#endif
     }
  :: is_committed = true
  :: d_step {
       is_committed && COUNT(acknowledgers) >= FENCE_QUORUM && !is_directory_waiting ->
       is_acknowledged = true
     }
  od
}

#define IS_RINGING (has_permit && is_unexpired)
#define STALE_RING (IS_RINGING && is_acknowledged)
#define RING_BY_WITNESSES (IS_RINGING && !is_directory_waiting && !is_committed && liar_count == 0)
#define TAKEOVER_AFTER_RING (is_acknowledged && has_permit && HAS_QUORUM && liar_count == 0)

#include "monitor.inc"
