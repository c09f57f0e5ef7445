# Outside test: missed calls, contact requests, the call policy and call controls

A model that wrote none of the code drove the programs on `cedarline up` for about 23 minutes, on a heavily loaded machine. It read the source after its first find.

## Tried without a find

- Missed calls: callee killed, frozen, busy, signed out, suspended or taken over; either end stopped during a ring; 121 calls to one list. Of 80 dials during
  random kills of replicas and callers, 80 were listed, with 80 events.
- Contact requests: withdrawal, rejection, and both limits of 200. A blocked sender gets the same reply as another.
- The call policy: overlapping changes, a second user on the device, and, with witnesses and no directory, a restart and a new device.
- Kills of each replica and of all; `backup` and `restore`; a deleted and re-registered name.
- Tokens after five kinds of revocation, and 62 s later. Integer options with leading zeros.
- Cancelled dials, mute, a hold of 25 s, the loss of a relay during a hold, and the reports of calls to invisible, offline and blocking users.

## Fixed

Each of the first three has a test that failed before the fix.

| Find | Fix |
|---|---|
| The console and `admin` printed U+202E and U+2028 of a display name unescaped, which can reorder or break the rest of the line | `quote_text` escapes bidirectional controls and line separators. Joiners stay, because Persian and emoji need them |
| A queued report of a dial after a deletion went to the name's next account, which so learned who calls the former owner | The creation after a deletion advances `owner_change_time` |
| A callee that shut down during a ring emitted `missed_call` while exiting, and none after its start (16 of 16) | No read of unread entries starts during a shutdown |
| `read-audit-log --from -1` printed a range with a floating-point bound of 309 digits | An integer range, also for `--random-faults` |

A name's first account still gets a queued report from before its creation. No earlier owner exists, and the check would read the store for every report.

## Fixed later

Each had an expected-failure test.

| Find | Fix | Not chosen |
|---|---|---|
| A `reject` that is concurrent with the caller's `hang_up` is listed as `no_answer` (5 of 30 attempts). So were the callee's `hang_up`, and an `answer` that the caller never heard of | The callee reports that it has handled the dial, which removes the entry or refuses a later one. It reads no unread entries until that is acknowledged. Each rejection costs a log entry | A caller that waits for the callee's word could exit, and lose the only report of a real missed call |
| `time` is up to 4.5 s late, because a retransmission repeats the age that the request had when first sent | Each transmission is encoded with its own age | An absolute time would depend on the device's wall clock |
| A caller who was blocked at the dial is listed if its report was queued until after `unblock_user`. The call policy had the same mistake | The inbox keeps the time of the last 100 changes that ended an exclusion. A call from before the block is dropped too, as it is if its report arrives during the block | |
| After an operator's deletion, the name's next account reads the earlier one's call reports on the same running peer | A sign-in whose certificate says that the name is reused erases the earlier reports | Erasing them at every sign-in would lose the report that explains a takeover |

## Open

One report of a relayed call that had been held had `round_trip_ms` = 0.001. That was seen once, and not investigated.

## Not tried

The C and C++ libraries, the SIP gateway, packet loss and NATs, clock jumps, lists of 5,000 entries, the 30-day expiry, and call controls in the console or with witnesses.
