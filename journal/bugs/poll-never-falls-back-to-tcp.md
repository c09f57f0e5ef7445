# A client that polled the directory never tried TCP

Found by a model, as a tester. With its UDP blocked and its supernodes cut off from the directory, a replaced device missed the
takeover. The polls' schedule had no TCP step.
[The entry of the related fix](K32.md) has the correction and its cost.

**Test.** `DeviceWhoseUdpToTheDirectoryIsBlockedPollsOverTcp` failed before the fix.
