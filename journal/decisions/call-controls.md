# Mute, hold and call reports

## Mute

| Option | Result |
|---|---|
| Encode silence in the built-in voice | Hides the mute from relays, and keeps the failure detection of 100 ms. But an application's own codec would bypass it, and the promise would rest on three audio paths |
| Drop frames in `Call::send_audio` | Chosen. Every source passes there. The protocol already announced pauses and kept such a call up |

The cost: a muted direction notices a dead path after 2.3 s instead of 100 ms, and a relay sees the pause.

Two users who dial each other get one call, and one dial is replaced by the incoming call. A mute that was set during that dial would have been lost, with
the microphone open, so the call manager copies it.

## Hold

It is one bit of the end's versioned state, which is repeated until it is acknowledged. A message of its own would have needed its own retransmission.
So a hold and a resume within one round trip can reach the other end as no change, which is also its final state. The holder discards audio at once and does not rely on the other end.

## Reports

The recorder is in the client, not in the peer. The simulator runs hundreds of thousands of peers, and 20 reports for each would be its largest cost in memory.

The first list of steps had "callee located", from the presence index. It would have shown a blocked caller that the callee is online. Three other things differ between a block
and an absence: the error code, the time of the failure (one round trip to the directory against 4.5 s), and a reply from a device that has not yet stored the block. So for
`callee_offline` a report has fixed contents, and dates the failure at the deadline. For the same reason a report appears only once its dial has a reply.

The reply to `call` keeps its error `blocked`, because version 0.2 documents it. So the report is safe to pass to support, but the caller's own program can still tell.

## Cancelling in the console

The console ran one command at a time, so `hang_up` was read only after the dial. Running it at once would change scripts: `call bob`, `hang_up` has always rung
first. It overtakes the dial only on a terminal, or if the `call` names an id, which was a syntax error before.
