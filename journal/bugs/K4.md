# An older login won after a reboot of all replica hosts

**Found by.** The audit, which counted 30 such grants apart.

**Symptom.** A login that was cut off displaced a newer one.

**Cause.** Any date of a later era won, because the missing time is unknown.

**Fix.** Across eras, log time is a lower bound. A command whose date is later even so is granted, as is one that its
own earlier challenge proves newer. One that is proven older gets `superseded`. The rest get `login_order_unknown` with
a retry-after, and no automatic retry; a repeated command has age 0 and wins. A stored date over 10 s in the future is
ignored, since it is forged and would now outlast its era. The audit's exemption is gone, and it accepts the new error
only after a loss of all clocks.

The replicas cannot avoid the refusal. An older login that was cut off, and a newer one during the outage, send the same
messages with the same ages if the unknown downtime differs. Only the stored login's device could measure it. I did not
build that: a device learns of a directory's reboot only at its next validation, up to an hour later, so it would need a
new message through the supernodes, and a device that is off would still force the refusal.

**Test.** `LoginOrderTest.OlderLoginThatWasCutOffAcrossRebootOfAllHostsLoses` and `StoredDateInTheFutureLocksNobodyOut`
failed before the fix. `models/logins.pml` asserts the order with no exception, and fails with `LATER_ERA_WINS`. Two
tests that demanded the unprovable grant now demand the refusal, and that the repeated command wins.

**Cost.** A user must repeat a `sign_in` that waited for the outage's end for longer than the previous login preceded
its start. One new error code.

## The device's own login

A `sign_in` was also refused against a login of its own device, after such a reboot or on a slow path. The directory recognized that login only by its exact date, which the device kept for 4.5 s.

Before it reports `login_order_unknown`, a device now asks once more, and names its installation, as a backdated command already did. That costs a round trip, only before that refusal.
Naming it at once would let the older login of a cloned machine displace a provably newer one of its twin. `LoginDuringRebootOfAllHostsFollowsOneOfItsOwnDevice` failed before.

## What remains

Against another device's login, the refusal is open: `ExpectedFailureLoginDuringRebootOfAllHostsWinsOverARunningDevice`.

If that device is off or has rebooted, no monotonic clock spans the downtime, so no design that trusts no wall clock can order the two. If it runs, it could state its command's age in the new era. That was not built.
