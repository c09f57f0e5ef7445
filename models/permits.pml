/*
 * The epoch and permit rules of docs/permits.md, for one user and two replicas:
 *   - no session holds a valid permit once a later session has been acknowledged;
 *   - only the device of the latest password sign-in resumes;
 *   - a sign-in advances the epoch at most once, however often it is replayed.
 *
 * A request that has been sent may be committed at any later time, any number of times, through
 * either replica: that covers loss, delay, replay and failover. Anyone may use any granted secret
 * with any counter, which covers restarted and cloned devices. Replicas apply the log at their own
 * pace, and restart from a checkpoint at any revision. Time is in permit lifetimes; a static_assert
 * in base/constants.hpp relates permit_wait to that lifetime under clock drift.
 *
 * Each of these variants must fail:
 *   NO_PERMIT_WAIT      a sign-in is acknowledged at once
 *   LOCAL_PERMITS       only the replica that grants a permit waits for it
 *   NO_RESTART_WAIT     a restarted replica assumes that there is no permit
 *   STALE_READ          a replica grants a permit before it has applied its own entry
 *   EXPIRY_FROM_REPLY   a permit's lifetime starts with the reply
 *   NO_OWNERSHIP_CHECK  any device that was once granted a secret resumes
 *   NO_COUNTER_CHECK    a resume needs no higher counter
 */

#define REPLICAS 2
#ifndef REQUESTS_MAX
#define REQUESTS_MAX 3
#endif
#define REVISIONS_MAX REQUESTS_MAX

mtype = { PASSWORD, RESUME, PERMIT };

/* A session or owner is the index of the sign-in that created it. Request 0 is the first login. */
typedef Request {
  mtype kind = PASSWORD;
  byte credential; /* The owner of a sign-in, or the session of a permit. */
  byte condition;  /* The generation of a password sign-in, or the counter of a resume. */
  byte epoch;
  bool is_granted;
  bool is_unexpired
};
Request request[REQUESTS_MAX + 1];
byte request_count;

/* The session row after the last entry, and what each entry leaves for a replica to read. */
byte generation, owner, counter, epoch = 1;
byte revision;
byte session_at[REVISIONS_MAX + 1];
bool records_permit[REVISIONS_MAX + 1];

byte acknowledged_epoch = 1;
bool must_wait[REPLICAS];
hidden byte i;

inline check_permits() {
  for (i : 1 .. REQUESTS_MAX) {
    assert(!request[i].is_unexpired || !request[i].is_granted ||
           request[request[i].credential].epoch >= acknowledged_epoch)
  }
}

#ifdef NO_OWNERSHIP_CHECK
#define IS_OWNER(k) true
#else
#define IS_OWNER(k) (request[k].credential == owner)
#endif
#ifdef NO_COUNTER_CHECK
#define IS_FRESH(k) true
#else
#define IS_FRESH(k) (request[k].condition > counter)
#endif

inline start_session(k) {
  assert(request[k].epoch == 0);
  assert(owner == request[k].credential);
  epoch++;
  request[k].epoch = epoch;
  session_at[revision] = k
}

/* ReplicatedState::apply_entry */
inline commit_request(k) {
  revision++;
  session_at[revision] = session_at[revision - 1];
  if
  :: request[k].kind == PERMIT && request[k].credential == session_at[revision] ->
     records_permit[revision] = true
  :: request[k].kind == PASSWORD && request[k].condition == generation ->
     generation++; owner = k; counter = 0;
     start_session(k)
  :: request[k].kind == RESUME && session_at[revision] != k && IS_OWNER(k) && IS_FRESH(k) ->
     counter = request[k].condition;
     start_session(k)
  :: else
  fi
}

inline choose_request(k, first) {
  k = first;
  do
  :: k < request_count -> k++
  :: break
  od
}

active proctype run_clients() {
  byte k;
  request[0].is_granted = true;
  request[0].epoch = 1;
end:
  do
  :: atomic {
       request_count < REQUESTS_MAX ->
       choose_request(k, 0);
       request_count++;
       request[request_count].credential = k;
       if
       :: request[request_count].credential = request_count;
          request[request_count].condition = generation
       :: request[k].is_granted && request[k].kind == PASSWORD ->
          request[request_count].kind = RESUME;
          if
          :: request[request_count].condition = 1
          :: request[request_count].condition = 2
          fi
       :: request[k].is_granted && request[k].kind != PERMIT ->
          request[request_count].kind = PERMIT;
          request[request_count].is_unexpired = true
       fi;
       k = 0
     }
  :: d_step { /* One permit lifetime passes. */
       for (i : 1 .. REQUESTS_MAX) { request[i].is_unexpired = false }
       for (i : 0 .. REPLICAS - 1) { must_wait[i] = false }
       skip
     }
  od
}

#define SELF (_pid - 1)
#ifdef STALE_READ
#define MAY_ANSWER true
#else
#define MAY_ANSWER (applied >= pending_revision)
#endif
#ifdef NO_PERMIT_WAIT
#define MAY_ACKNOWLEDGE true
#else
#define MAY_ACKNOWLEDGE (!must_wait[SELF])
#endif
#ifdef LOCAL_PERMITS
#define SEES_PERMIT (records_permit[applied] && applied == pending_revision)
#else
#define SEES_PERMIT records_permit[applied]
#endif

active [REPLICAS] proctype run_replica() {
  byte applied, pending, pending_revision;
end:
  do
  :: atomic { /* Proposer. A request that it replaces is never answered. */
       request_count > 0 && revision < REVISIONS_MAX ->
       choose_request(pending, 1);
       commit_request(pending);
       pending_revision = revision
     }
  :: d_step {
       applied < revision ->
       applied++;
       must_wait[SELF] = must_wait[SELF] || SEES_PERMIT
     }
  :: d_step { /* SessionService::answer_request */
       request[pending].kind == PERMIT && MAY_ANSWER &&
       session_at[applied] == request[pending].credential ->
       request[pending].is_granted = true;
#ifdef EXPIRY_FROM_REPLY
       request[pending].is_unexpired = true;
#endif
       check_permits();
       pending = 0; pending_revision = 0
     }
  :: d_step { /* SignInService::answer_sign_ins */
       pending != 0 && MAY_ANSWER && session_at[applied] == pending && MAY_ACKNOWLEDGE ->
       request[pending].is_granted = true;
       acknowledged_epoch = (request[pending].epoch > acknowledged_epoch ->
                             request[pending].epoch : acknowledged_epoch);
       check_permits();
       pending = 0; pending_revision = 0
     }
  :: atomic { /* Restart */
       select(applied : 0 .. revision);
       pending = 0; pending_revision = 0;
#ifdef NO_RESTART_WAIT
       must_wait[SELF] = false
#else
       must_wait[SELF] = true
#endif
     }
  od
}
