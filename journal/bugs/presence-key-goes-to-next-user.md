# A device's next user got the presence key that the previous one had requested

**Found by.** A model, as a tester. It is a regression of the exchange of keys during an outage of the directory.

**Symptom.** Two users shared a device. The second signed in while the first one's request to the key's owner was open, and then saw
the presence of that owner, who had blocked her.

**Cause.** A request ended only while there was no session, and a grant replaces the session in one step.

**Fix.** A request records its user. It is neither repeated nor answered for another.

**Test.** `KeyThatOneUserRequestedDoesNotReachTheNextUserOfTheDevice` failed before the fix.

**Cost.** None.
