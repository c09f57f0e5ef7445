# A user who moved to a distant device showed as offline (K10)

Found by a model, as a tester. At round trips of 700 to 800 ms, contacts saw `offline` for up to a second.

**Cause.** The old session's server withdrew its record after 2 s. The new device's first record takes up to four
round trips.

**Fix.** The delay is five round trips of the presence bound, 4 s. A supernode cannot tell a sign-out from a
replaced session's detachment, or a recent record from one of after the takeover, so all get that delay,
except [a fresh record](replaced-presence-shown-too-long.md).

A replaced session can still use a supernode that has not heard of its successor. Preventing that takes a directory
request for each attachment, which the tickets exist to avoid in a storm. It cannot ring, dial or write.

**Test.** `DeviceChangeTest`.

**Cost.** A sign-out, and the presence of a replaced device, are withdrawn after 4 s instead of 2 s. That is within
the 5 s of a takeover.
