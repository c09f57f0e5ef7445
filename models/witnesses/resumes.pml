/*
 * The resume as it is coded (docs/sessions.md). certificates.pml makes a replacement conditional on
 * the current key. Here every copy keeps the resume token, and a resume names the login epoch of
 * its certificate: any but the row's makes it a replacement.
 *
 * Device 1 holds a copy of device 0's state. Each start sends one resume, which may commit at any
 * later time, any number of times. A reply, or the write of its certificate, may be lost.
 *
 * STALE_RING     a certificate below an acknowledged epoch passes the witnesses
 * WRONG_VERDICT  both devices hold a certificate of one login epoch
 *
 * Each of these variants must fail:
 *   ANY_EPOCH_RESUMES  only a device without a certificate gets a replacement
 *   KEPT_CERTIFICATE   a copy keeps the original's certificate
 *   EARLY_GRANT        a replacement is granted before its fence has finished
 */

#define REQUESTS_MAX 4

typedef Request { byte device, counter, epoch };
Request request[REQUESTS_MAX];
byte request_count;

typedef Device { byte counter, epoch /* 0 without a certificate. */ };
Device device[2];

byte epoch = 1, counter, session = REQUESTS_MAX; /* The row. A session is its request's index. */
byte witness_floor = 1, acknowledged_epoch = 1;

#define SELF request[_pid]

#ifdef ANY_EPOCH_RESUMES
#define IS_REPLACEMENT (SELF.epoch == 0)
#else
#define IS_REPLACEMENT (SELF.epoch != epoch)
#endif
#ifdef EARLY_GRANT
#define MAY_RELEASE true
#else
#define MAY_RELEASE (witness_floor == epoch)
#endif

active [REQUESTS_MAX] proctype serve_request() {
end:
  do
  :: d_step {
       _pid < request_count && SELF.counter > counter ->
       epoch = (IS_REPLACEMENT -> epoch + 1 : epoch); counter = SELF.counter; session = _pid
     }
  :: d_step { session == _pid && MAY_RELEASE -> acknowledged_epoch = epoch }
  :: d_step {
       session == _pid && MAY_RELEASE && device[SELF.device].counter == SELF.counter ->
       acknowledged_epoch = epoch; device[SELF.device].epoch = epoch
     }
  od
}

active proctype run_fences() {
end:
  do
  :: d_step { witness_floor < epoch -> witness_floor++ }
  od
}

active proctype run_devices() {
  byte index;
  d_step {
    device[0].epoch = 1;
#ifdef KEPT_CERTIFICATE
    device[1].epoch = 1
#endif
  }
end:
  do
  :: atomic {
       request_count < REQUESTS_MAX ->
       select(index : 0 .. 1);
       device[index].counter++;
       request[request_count].device = index;
       request[request_count].counter = device[index].counter;
       request[request_count].epoch = device[index].epoch;
       request_count++;
       index = 0
     }
  od
}

#define IS_STALE(index) \
  (device[index].epoch >= witness_floor && device[index].epoch < acknowledged_epoch)
#define STALE_RING (IS_STALE(0) || IS_STALE(1))
#define WRONG_VERDICT (device[0].epoch != 0 && device[0].epoch == device[1].epoch)
#define ORIGINAL_REPLACES_COPY (device[1].epoch == 2 && device[0].epoch == 3)

#include "monitor.inc"
