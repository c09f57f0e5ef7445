/*
 * The rules of docs/takeovers.md by which the two ends of a call learn that the session of one has
 * been replaced. The new device does nothing after its sign-in commits.
 *   - Once nothing more can happen, every end that is attached to its supernode has ended the call.
 *   - No end ends it while the session is current.
 *
 * The first holds without the slow validation of calls, so it takes only the few retransmission
 * timeouts of a notice. Up to FAULTS_MAX times, a datagram is lost, a replica dies for good or
 * restarts, the supernode with the lookup loses its memory, or a validation times out. An end may
 * attach late or never.
 *
 * Each of these variants must fail:
 *   PROPOSER_ONLY       only the replica that proposed the sign-in sends notices
 *   NO_RETRANSMISSION   a replica sends a notice once
 *   NO_PARTY_NOTICE     only the replaced device is a recipient
 *   UNSTORED_PARTY      a restarted replica has forgotten the permit's party
 *   UNSTORED_TAKEOVER   a restarted replica has forgotten the takeover
 *   NO_RETENTION        a supernode drops a notice whose recipient is not attached
 *   TAKEN_IS_STORED     a replica stops once the supernode with the lookup has taken the notice
 *   TIMEOUT_ENDS_CALL   an unanswered validation ends the call
 */

#define REPLICAS 3
/* End 0 is the replaced device, and end 1 its call party. */
#define ENDS 2
#define FAULTS_MAX 4

typedef Replica {
  bool is_dead;
  bool has_applied;
  bool knows_party = true;
  bool is_sending[ENDS]
};
Replica replica[REPLICAS];

bool is_replaced, has_dead_replica;
/* What the supernode with the lookup remembers. */
bool is_taken[ENDS], is_stored[ENDS];
bool is_attached[ENDS], supernode_has_notice[ENDS], has_ended_call[ENDS];
byte fault_count;

#define OWN replica[_pid]
#define CAN_FAIL (fault_count < FAULTS_MAX)

#ifdef PROPOSER_ONLY
#define IS_SENDER (_pid == 0)
#else
#define IS_SENDER true
#endif

inline start_sending(is_due) {
  OWN.is_sending[0] = is_due && IS_SENDER;
#ifndef NO_PARTY_NOTICE
  OWN.is_sending[1] = is_due && IS_SENDER && OWN.knows_party
#endif
}

inline send_notice(k) {
  if
  :: CAN_FAIL ->
     fault_count++;
#ifdef NO_RETRANSMISSION
     OWN.is_sending[k] = false
#endif
  :: !is_stored[k] && !is_taken[k] ->
#ifdef TAKEN_IS_STORED
     OWN.is_sending[k] = false;
#endif
     is_taken[k] = true
  :: is_stored[k] -> OWN.is_sending[k] = false
  fi
}

/* Asking again changes nothing while the lookup is open. */
#define IS_DUE(k) (!OWN.is_dead && OWN.is_sending[k] && (is_stored[k] || !is_taken[k]))

active [REPLICAS] proctype run_replica() {
end:
  do
  :: d_step {
       !OWN.is_dead && is_replaced && !OWN.has_applied ->
       OWN.has_applied = true;
       start_sending(true)
     }
  :: atomic { IS_DUE(0) -> send_notice(0) }
  :: atomic { IS_DUE(1) -> send_notice(1) }
  :: d_step {
       CAN_FAIL && !has_dead_replica ->
       fault_count++;
       has_dead_replica = true;
       OWN.is_dead = true
     }
  :: d_step { /* A restart */
       CAN_FAIL && !OWN.is_dead ->
       fault_count++;
#ifdef UNSTORED_PARTY
       OWN.knows_party = false;
#endif
#ifdef UNSTORED_TAKEOVER
       start_sending(false)
#else
       start_sending(OWN.has_applied)
#endif
     }
  od
}

#define SELF (_pid - REPLICAS)

active [ENDS] proctype run_end() {
end:
  do
  :: d_step { !is_attached[SELF] -> is_attached[SELF] = true }
  :: !is_attached[SELF] -> break
  :: d_step {
       is_attached[SELF] && supernode_has_notice[SELF] && !has_ended_call[SELF] ->
       has_ended_call[SELF] = true;
       assert(is_replaced)
     }
  :: d_step { /* The lookup ends */
       is_taken[SELF] && !is_stored[SELF] ->
       is_stored[SELF] = true;
#ifdef NO_RETENTION
       supernode_has_notice[SELF] = supernode_has_notice[SELF] || is_attached[SELF]
#else
       supernode_has_notice[SELF] = true
#endif
     }
  :: d_step { /* The supernode with the lookup restarts */
       CAN_FAIL && is_taken[SELF] ->
       fault_count++;
       is_taken[SELF] = false;
       is_stored[SELF] = false
     }
  :: d_step { /* A validation times out */
       CAN_FAIL ->
       fault_count++;
#ifdef TIMEOUT_ENDS_CALL
       has_ended_call[SELF] = true;
#endif
       assert(!has_ended_call[SELF] || is_replaced)
     }
  od
}

active proctype run_new_device() {
  is_replaced = true;
  timeout;
  assert((!is_attached[0] || has_ended_call[0]) && (!is_attached[1] || has_ended_call[1]))
}
