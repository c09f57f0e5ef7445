# Durable writes without blocking

A peer's thread [waited for each sync](../bugs/disk-wait-stops-call-audio.md). `StateStore::commit_record` now takes a deadline and a callback.
`AsyncStateStore` completes it on the event loop; a store in memory calls back at once, so simulations are unchanged.

**The session.** Memory changes first, and the disk follows; whatever must be durable before it is sent waits for
the callback. A write continues past its deadline, and a retry with the same bytes finds it finished. The record of
a password sign-in [is the exception](../bugs/refused-sign-in-replaces-stored-session.md).

**The presence.** A refused change must not take effect at the next start. Rolling it back left a window for a kill,
and made [every retry](../bugs/slow-disk-retries-never-succeed.md) as slow as the first attempt. Now the file is renamed
only if a second sync, as long as the first, fits before the deadline. Otherwise the synced temporary file waits for
the retry. If the second sync is late anyway, the change holds, and the reply is `outcome_unknown`.

**Pauses.** Open commits are polled every 250 ms. A gap of 1.5 s shows that the process did not run, and turns a
failure into `unavailable`.
