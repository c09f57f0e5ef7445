# A renewal was tunnelled only through a supernode without a directory

**Found by** a model, as a tester, in 3 of 3 runs. A site with one supernode missed a key rotation, and then reached the other supernodes but no replica.
Its devices could neither write nor be called. Without a rotation, 3 of 24 first writes gave `outcome_unknown` when half of the supernodes lacked the directory.

**Cause.** The draw of a tunnel ignored `is_directory_silent`, and took deferred entries last. The outside supernodes stayed deferred, because they ignore
attach requests on [anonymous links](tunnelled-client-stranded-after-rotation.md).

**Fix.** The draw leaves out attachments that report a silent directory. If no responsive attachment remains, it is uniform over the whole cache.
Without such a report nothing changes, and each step still uses one tunnel.

Rejected, by reasoning: always leaving them out, or drawing only from the other attachments. A standby's report is as old as its last keepalive, so
either could exclude the only working tunnel.

**Tests.** `ClientOfASupernodeWithoutDirectoryRenewsThroughAnotherOne` failed before, and so did `FirstTunnelledWriteAvoidsAttachmentsWithoutDirectory`, for 3 of 12 clients.
The tester's script printed `holds` in 2 of 2 runs.

**Cost.** While all attachments report silence, a step may draw a dead supernode. A supernode that is no attachment reports nothing, so a request
can still spend its three tunnel steps on those that lack the directory.
