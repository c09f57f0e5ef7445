# A tester's finds in outages

**Found by** a model, as a tester, on real processes with one network namespace for each host. In 440 takeovers and 4,162 rings under random faults, and on islands of 8 to 31 witnesses, no replaced
session rang, dialled or answered with at most two faulty witnesses. With three rolled back, one rang. Delay, loss, lease expiry, splits and key rotation were not tried.

Each test below failed before its fix. No second tester has tried the fixes.

## A blocked caller

A callee stopped within 1 s of a block, and its state was rolled back. Without the directory the blocked caller rang, 6 of 6 times: only the device told the witnesses of its lists' version.
A second hole was not in the report. Members that joined the roster later never learned that version.

| Option | Verdict |
|---|---|
| The reply to `block_user` waits for the witnesses | Two more round trips. It fails for a script that has no attachment yet, and for later members |
| A fence for each block | A resume waits for its user's fence, so absent witnesses would stop resumes |
| **The version is part of the floor** | Chosen. Session rows have it already. Every replica sends it at once, and the journal and the tables repair a loss |

**Proof of the limit.** If 13 witnesses have not heard of the block, they and the rolled-back device hold exactly the state of a run without it, in which the call must ring. Only refusing
to acknowledge a block while witnesses are away would prevent that. The directory [now waits for them](../decisions/rolled-back-privacy.md#the-second-round), for up to 1.5 s.

Tables give the version only of users with a block, and without the account's offset, which would need a read for each row. After a `restore` they so protect nothing; the journal's floors still do.
At first a device that died as it sent a block then rang for nobody, which an existing test caught. It now adds its unconfirmed changes to the version that it states, since it screens their users itself.
A snapshot with a change that never committed so passes for one later block. **Tests:** `RolledBackBlockTest`.

## A former contact of an invisible user

The callee's lists still had the key of a contact who had removed it. No message can tell it so without the directory, but the caller knows: its invite now says that its current lists lack the callee.
A modified caller can lie. It gains nothing, because it could add the user again. Supernodes see the flag, and already see whom their clients watch. **Test:** `FormerContactDoesNotRingAnInvisibleUser`.

## A `sign_in` during an outage

Each `call` waited for the retried sign-in, and failed. Worse, and not in the report: a `sign_in` right at the start, as many applications give, cancelled the restored session, so the device did not ring either.
After an attempt has failed with `unavailable` for the stored user, the stored session now serves. Doing so from the first attempt on would let the ordinary grant end calls a second later.
Account commands still wait, since the grant would fail them with `superseded`. **Tests:** `UnansweredSignInTest`.

## A replaced device that starts in an outage

It reported only `sign_in_refused` with `unavailable`. A higher floor does not prove `superseded`: a sign-out, a suspension and the device's own later login raise it too, and an unattended peer exits for good on
`superseded`. So a login's floor carries 32 bits of its installation id, and a new verdict says that they differ. If a supernode's notice ends the session first, the device still asks, through cached supernodes.
Tables lack the id, for the same reason as above. **Tests:** `ReplacedDeviceReportsSupersededWhileItsSuccessorRuns`, `DeviceThatWasReplacedWhileOffIsNotConfirmed`.

## Tables that loaded for 80 s

After 14 witnesses of a pool of 36 had lost their state, only 22 held tables for 80 s. By the code and a test, loading was not slow: the planner excluded a failed member's *account* for 90 s, and so its new key too. It now excludes the key.
The tester's run was not repeated. **Test:** `MembersWithNewKeysReplaceTheirOldOnesAtOnce`.

## Not changed then

[Since fixed, except for dials](replacement-ends-late-call.md): `change_password` just after a witness permit left the device without a session for up to 15.9 s, while its own replacement is fenced. Waiting first would leave a copy's certificate valid for as long.
