# The writes of a sign-in delayed rings and call controls

**Found by** a model, by reading. After a password sign-in, `ringing` and the reply to `hang_up` could wait up to 4.5 s for a slow disk.

**Cause.** The peer buffers all output [until the sign-in's lists are stored](kill-after-sign-in-loses-lists.md), although the session already rings.

**Fix.** A ring ends the buffering, so that it follows `signed_in`. The reply to a call control passes the buffer.

**Cost.** If a call rings in that time, the reply to `sign_in` can precede those writes.

**Test.** `DurableReplyTest.WritesOfASignInDelayNeitherARingNorACallControl` failed before.
