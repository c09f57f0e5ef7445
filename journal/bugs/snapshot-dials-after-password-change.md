# A snapshot dialled after a password change whose device was killed

**Found by** an outside tester, a model, on real processes of version 0.3.

A user changed the password during a call, and the device was killed 5 s later. During a later outage, a snapshot of its state directory signed in through witnesses, and rang a contact.

## Cause

Only the device's own replacement raised the login epoch. It waits for the end of a call, and a dead device never asks for it. A change with an unknown outcome started none either.

## Fix

The change adds its user to a replicated table, which any rise of the login epoch clears. Until its replacement, the device extends its certificate every 3 s. After 12 s without an extension, not counting outages,
the replicas propose its expiry. That raises the login epoch and starts the fence, as a sign-out does, but keeps the owner, so the device's next resume is its replacement. Nobody sees a newer session, so a running call goes on.
The answer to an extension also tells the device that a change with an unknown outcome was applied. A flag of the change selects all this, so the log and the clients of version 0.3 behave as before.

**Cost.** Two log commands and a store key. One request every 3 s between a password change and its replacement. A device that cannot reach a serving directory for 12 s in that time makes no new call until it does.

## Options

| Option | Verdict |
|---|---|
| Replace at once | Ends the call, because the other end cannot tell the device from a copy with the same key |
| Fence at once, and replace after the call | If the directory fails during the call, the device can neither dial nor ring until it returns |
| The directory resumes in the device's name | Needs no new command, but uses up the device's next process counter, which then gets `stale_state` |
| Move the call to the new certificate | Closes the rest too. It needs a message between the ends, and supernodes and relays that keep a replaced session's call. Not built |

**What remains.** While the device lives and its call lasts, a modified client with a copy can dial. So can a snapshot, through witnesses, if the directory fails within 12 s of the kill.

## Tests

`PasswordChangeTest`: `CertificateOfAKilledDeviceExpires`, `ExpiryOutlastsARestartOfEveryReplica`, `ExpiryEndsNoCallOfADeviceThatIsCutOffFromTheDirectory` and
`ChangeWithAnUnknownOutcomeReplacesTheCertificate` failed before.
`ExpectedFailureEarlierCertificateIsRevokedDuringTheCall` shows what remains.
