/*
 * The epoch and permit rules of docs/directory.md, for one user with two devices: the newest login
 * owns the session, and no device rings once a newer session has been acknowledged.
 *
 * The log commits any request that was ever sent, at any time and any number of times. Time passes
 * in ticks, and no clock drifts: base/constants.hpp covers drift with a static assertion.
 *
 * Each of these variants must fail:
 *   UNCONDITIONAL_LOGIN   a password sign-in ignores the generation of its challenge
 *   UNCONDITIONAL_RESUME  a resume ignores which device owns the session
 *   NO_PERMIT_WAIT        a sign-in is acknowledged at once
 *   NO_RESTART_WAIT       a restarted replica assumes that there are no permits
 *   PERMIT_FROM_RECEIPT   a callee counts a permit's lifetime from the reply
 */

#define DEVICE_COUNT 2
#define NONE DEVICE_COUNT
#define PERMIT_TICKS 2
#define SIGN_INS_MAX 4

/* The replicated state. */
byte generation;
byte owner = NONE;
byte epoch;
byte applied_counter;

/* The replica that acknowledges sign-ins. */
byte permit_wait;

/* What clients have seen. */
byte sign_in_count;
byte acknowledged_epoch;
byte acknowledged_generation;

typedef Device {
  bool has_login;
  byte challenge;
  byte counter;
  byte granted_epoch;
  byte session_epoch;
  /* The last permit request: its epoch, its remaining lifetime, and how far it has come. */
  byte permit_epoch;
  byte permit_ticks;
  bool is_permit_granted;
  bool is_permit_received
};

Device devices[DEVICE_COUNT];

#ifdef UNCONDITIONAL_LOGIN
#define IS_LOGIN_VALID(device) (generation < SIGN_INS_MAX)
#else
#define IS_LOGIN_VALID(device) (device.challenge == generation)
#endif

#ifdef UNCONDITIONAL_RESUME
#define IS_OWNER(index) true
#else
#define IS_OWNER(index) (owner == index)
#endif

#ifdef NO_PERMIT_WAIT
#define HAVE_PERMITS_EXPIRED true
#else
#define HAVE_PERMITS_EXPIRED (permit_wait == 0)
#endif

#define OWN devices[_pid]
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

inline start_session() {
  /* The session changes devices only for a login that began after the last acknowledged one. */
  assert(owner == _pid || OWN.challenge >= acknowledged_generation);
  owner = _pid;
  epoch++;
  applied_counter = OWN.counter;
  OWN.granted_epoch = epoch
}

active [DEVICE_COUNT] proctype run_device() {
end:
  do
  /* Requests. */
  :: d_step {
       sign_in_count < SIGN_INS_MAX ->
       sign_in_count++;
       OWN.has_login = true;
       OWN.challenge = generation
     }
  :: d_step {
       sign_in_count < SIGN_INS_MAX && OWN.session_epoch != 0 -> sign_in_count++; OWN.counter++
     }
  :: d_step {
       OWN.session_epoch != 0 ->
       OWN.permit_epoch = OWN.session_epoch;
       OWN.permit_ticks = PERMIT_TICKS;
       OWN.is_permit_granted = false;
       OWN.is_permit_received = false
     }

  /* The log applies them. */
  :: d_step { OWN.has_login && IS_LOGIN_VALID(OWN) -> generation++; start_session() }
  :: d_step { IS_OWNER(_pid) && OWN.counter > applied_counter -> start_session() }
  :: d_step {
       OWN.permit_epoch != 0 && OWN.permit_epoch == epoch ->
       OWN.is_permit_granted = true;
       permit_wait = PERMIT_TICKS
     }

  /* Replies. */
  :: d_step {
       OWN.granted_epoch == epoch && HAVE_PERMITS_EXPIRED ->
       OWN.session_epoch = epoch;
       acknowledged_epoch = epoch;
       acknowledged_generation = generation
     }
  :: d_step {
       OWN.is_permit_granted && !OWN.is_permit_received ->
       OWN.is_permit_received = true;
#ifdef PERMIT_FROM_RECEIPT
       OWN.permit_ticks = PERMIT_TICKS
#endif
     }

  /* Ringing. */
  :: d_step {
       OWN.is_permit_received && OWN.permit_ticks > 0 ->
       assert(OWN.permit_epoch >= acknowledged_epoch)
     }
  od
}

active proctype run_environment() {
  do
  :: d_step {
       DECREMENT(permit_wait);
       DECREMENT(devices[0].permit_ticks);
       DECREMENT(devices[1].permit_ticks)
     }
  /* The replica restarts and forgets its permits. */
#ifdef NO_RESTART_WAIT
  :: permit_wait = 0
#else
  :: permit_wait = PERMIT_TICKS
#endif
  od
}
