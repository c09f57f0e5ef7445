# A replaced session can use a supernode that has not heard of its successor (K10)

The threat model listed this. The other half of K10 [is fixed](takeover-shows-user-offline.md).

**How it shows.** With whole peers in simulated time, a replaced device stays attached and sees its contacts' presence while
it and all supernodes are cut off from the directory and the new device. It cannot ring, dial or write, since those ask the directory.
If only the device is cut off from the directory, it gets no presence 5 s after the grant.

**No fix exists.** Take two runs with that partition, with and without a login on its other side. The device and its supernodes receive
the same messages in both, so they act alike. In the second the session is current, and its call and presence must
continue without a quorum. Tickets that expire would bound the time, and end every session in an outage of that length.

**Tests.** `DeviceChangeTest.ExpectedFailureReplacedSessionGetsNoPresenceBehindAPartition` and
`ReplacedSessionThatIsCutOffFromTheDirectoryGetsNoPresence`.

**On real processes** (one replica, four supernodes, `nft`; one run each) both cases are as simulated. Behind the partition, the replaced
device saw a contact turn `busy` 30 s after the takeover. Its call failed without a ring, and its write with `outcome_unknown`. It reported
`superseded` 0.1 s after the repair. Cut off alone, it reported that at the grant.

**Outcome.** A limit. For any design, the side without the directory has equal inputs in both runs, and presence must go on in one of them. Withholding
the new login's acknowledgement instead would make every takeover from a dead device wait for a lease, which an outage would also end.
`ReplacedSessionBehindAPartitionCannotWriteAndEndsAtTheRepair` replaces the expected failure, and tests what holds.
