# An older login won although one replica's host stayed up

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** One replica was stopped while the other two hosts rebooted. A cut-off older login was then granted.

**Cause.** The two began a new era without it, and it discarded its exact clock when it applied that entry.

**Fix.** [The rule of K4](K4.md) refuses the login. In addition, the replica keeps its earlier clock, and follows
each batch with an empty one that holds that clock's time. Every replica takes the difference as the missing time, so
the order is exact again, in both directions.

**Test.** `LoginOrderTest.HostThatReturnsAfterTheNewEraProvesThatLoginIsOlder` failed before the fix.

**Cost.** 29 bytes for each batch of that process. The missing time is not stored: without that process, a restarted
replica answers `login_order_unknown`.
