/*
 * journal/decisions/witness-model.md, rules C. resumes.pml has the condition of a replacement as it is coded.
 *
 * One user's row in the log, and two devices. Device 0 holds the certificate of epoch 1; device 1
 * is empty, or holds a copy of that state. A request that has been sent may commit at any later
 * time, any number of times, through any replica, and any reply may be lost. The other models
 * justify the abstraction of a fence: once it completes, no lower epoch rings.
 *
 * STALE_RING     a certificate below an acknowledged epoch passes the witnesses
 * WRONG_VERDICT  both devices ring, although the directory has acknowledged the copy
 *
 * Each of these variants must fail:
 *   DUPLICATE_RELEASES      a duplicate of a committed request gets the certificate
 *   RESUME_RELEASES         a resume with the pending key gets it
 *   SIGN_OUT_ENDS_FENCE     a login after a sign-out counts as a first login
 *   REFUSAL_ENDS_FENCE      a login needs no fence if the one before was never released
 *   UNNUMBERED_FENCE        a fence's completion does not name its epoch
 *   UNFENCED_REPLACEMENT    a copy's resume or a password change needs no fence
 *   COPY_KEEPS_EPOCH        a copy resumes like its original
 *   EARLY_BINDING           a copy stores its machine id before it has its own certificate
 *   CLONE                   the copy has the same machine id (a stated limit; counters.pml)
 */

#include "sets.inc"

#ifndef REQUESTS_MAX
#define REQUESTS_MAX 3
#endif

/* REPLACE is a copy's resume or a password change: the old key authorizes a new one. */
mtype = { LOGIN, REPLACE, RESUME, SIGN_OUT };

/* A key is 1 + the index of the request that introduced it. Key 1 belongs to epoch 1. */
typedef Request {
  mtype kind;
  byte device;
  byte condition /* The epoch of a login's challenge, or else the key that signs the request. */
};
Request request[REQUESTS_MAX + 1];
byte request_count;

typedef Device {
  byte key, pending_key, epoch;
  bool is_bound, is_acknowledged
};
Device device[2];

byte epoch = 1, key = 1, fenced_epoch = 1; /* The row. Its key is 0 after a sign-out. */
byte completed_fences; /* The epochs whose completion may still commit. */
byte witness_floor = 1, acknowledged_epoch = 1, released_epochs = 2;

#define SELF request[_pid + 1]
#define NEW_KEY (_pid + 2)
#define IS_SENT (_pid < request_count)
#define IS_REPLACEMENT (SELF.kind == LOGIN || SELF.kind == REPLACE)
#define IS_FENCED (fenced_epoch == epoch)

#ifdef SIGN_OUT_ENDS_FENCE
#define SKIPS_FENCE (key == 0)
#elif defined(REFUSAL_ENDS_FENCE)
#define SKIPS_FENCE (key != 0 && !HAS(released_epochs, epoch))
#elif defined(UNFENCED_REPLACEMENT)
#define SKIPS_FENCE (SELF.kind == REPLACE)
#else
#define SKIPS_FENCE false
#endif
#ifdef DUPLICATE_RELEASES
#define MAY_RELEASE (IS_FENCED || IS_REPLACEMENT)
#elif defined(RESUME_RELEASES)
#define MAY_RELEASE (IS_FENCED || SELF.kind == RESUME)
#else
#define MAY_RELEASE IS_FENCED
#endif

active [REQUESTS_MAX] proctype serve_request() {
end:
  do
  :: d_step {
       IS_SENT && IS_REPLACEMENT && SELF.condition == (SELF.kind == LOGIN -> epoch : key) ->
       fenced_epoch = (SKIPS_FENCE -> epoch + 1 : fenced_epoch);
       epoch++; key = NEW_KEY
     }
  :: d_step { IS_SENT && SELF.kind == SIGN_OUT && SELF.condition == key -> epoch++; key = 0 }
  :: d_step { /* Replies to the request or to a duplicate. */
       IS_SENT && SELF.kind != SIGN_OUT && MAY_RELEASE &&
       key == (IS_REPLACEMENT -> NEW_KEY : SELF.condition) ->
       ADD(released_epochs, epoch);
       acknowledged_epoch = epoch;
       device[SELF.device].key = key; device[SELF.device].epoch = epoch;
       device[SELF.device].is_bound = true; device[SELF.device].is_acknowledged = true
     }
  od
}

/* Completes the fence of one epoch. Any replica may record that, at any later time. */
active [REQUESTS_MAX] proctype run_fence() {
#define FENCE_EPOCH (_pid - REQUESTS_MAX + 2)
end:
  do
  :: d_step {
       FENCE_EPOCH <= epoch ->
       ADD(completed_fences, FENCE_EPOCH);
       witness_floor = (FENCE_EPOCH > witness_floor -> FENCE_EPOCH : witness_floor)
     }
  :: d_step {
       HAS(completed_fences, FENCE_EPOCH) ->
#ifdef UNNUMBERED_FENCE
       fenced_epoch = epoch
#else
       fenced_epoch = (FENCE_EPOCH > fenced_epoch -> FENCE_EPOCH : fenced_epoch)
#endif
     }
  od
}

inline send_request(request_kind, request_condition) {
  request_count++;
  request[request_count].kind = request_kind;
  request[request_count].device = index;
  request[request_count].condition = request_condition;
  if
  :: request_kind == LOGIN || request_kind == REPLACE ->
     device[index].pending_key = request_count + 1
  :: else
  fi
}

#ifdef COPY_KEEPS_EPOCH
#define MAY_RESUME (device[index].key != 0)
#else
#define MAY_RESUME device[index].is_bound
#endif

active proctype run_devices() {
  byte index;
  atomic {
    device[0].key = 1; device[0].epoch = 1; device[0].is_bound = true;
    if
    :: device[1].key = 1; device[1].epoch = 1;
#ifdef CLONE
       device[1].is_bound = true
#endif
    :: skip
    fi
  }
end:
  do
  :: atomic {
       request_count < REQUESTS_MAX ->
       select(index : 0 .. 1);
       if
       :: send_request(LOGIN, epoch)
       :: device[index].key != 0 ->
          send_request(REPLACE, device[index].key);
#ifdef EARLY_BINDING
          device[index].is_bound = true
#endif
       :: MAY_RESUME -> send_request(RESUME, device[index].key)
       :: device[index].pending_key != 0 -> send_request(RESUME, device[index].pending_key)
       :: device[index].key != 0 -> send_request(SIGN_OUT, device[index].key)
       :: device[index].pending_key != 0 -> send_request(SIGN_OUT, device[index].pending_key)
       fi;
       index = 0
     }
  od
}

#define MAY_RING(index) (device[index].is_bound && device[index].epoch >= witness_floor)
#define STALE_RING (((released_epochs & (BIT(acknowledged_epoch) - 1)) >> witness_floor) != 0)
#define WRONG_VERDICT \
  (device[1].is_acknowledged && MAY_RING(0) && device[0].epoch == device[1].epoch)
#define RING_AFTER_INHERITED_FENCE (MAY_RING(1) && device[1].epoch == 3 && !HAS(released_epochs, 2))
#define RING_BY_COPY (MAY_RING(1) && request_count == 1 && request[1].kind == REPLACE)

#include "monitor.inc"
