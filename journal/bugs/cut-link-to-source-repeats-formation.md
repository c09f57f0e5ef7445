# A cut link to the source made a bare majority repeat its formation

**Found by.** A model, as a tester.

**Symptom.** The last three of five replicas restarted, with the link cut between the longest log and one other. A
formation started every 7 s, and none served.

**Cause.** In [the earlier fix](one-cut-link-blocks-formation.md), a replica that saw the source only through a relay
got no seed, and so no vote.

**Fix.** A relay exports the seed that it has downloaded, and that replica takes it from there. It compares it with the
source's checksums, as every voter does.

**Test.** `LastThreeRestartWithAnyOneLinkCut` failed before the fix. With the tester's script, the directory served after
7 s in three of three runs.

**Cost.** A relay keeps the seed until its export expires. One that does not vote, as with a full disk, passes on none.

## A relay that does not vote hid one that does

A model, as a tester, started a removed replica beside the three. It had the lowest index, so it was chosen as the relay,
and had no seed. It also relayed without pause, so each formation began before a voter's 5 s had passed. And the voters
at the ends of the cut saw each other through it, and stopped before the third was elected. Now a relay that will vote is
preferred, a stopped replica relays as soon as another does, and a voter counts the voters that its neighbours reach.
`LastThreeRestartWithACutLinkBesideAReturningReplica` failed until all three were changed.
