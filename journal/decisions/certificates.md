# Certificates: a session that outlives its process

## Problem

The directory signed each process's ticket, so a restarted device could do nothing until it had resumed. In `flash-storm`, 18,000
clients wait for 500 sign-in slots a second, and 10% of calls failed. Without a directory, a restarted device stayed out.
[The model](witness-model.md) has the rules; this entry has what coding them changed.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What orders sessions | One `Epoch`: login epoch × 2²¹ + counter, so the index, links and calls compare one number as before | A pair: every comparison and record changes |
| What a replacement is conditional on | The resume token and an unused counter, as a resume was. A resume that names another login epoch than the row's *is* a replacement (`resumes.pml`) | The model's "current key", with a new token for each replacement. The device must store a pending token, and a `restore` of a backup from before the upgrade would ask every user for the password |
| Where the certified key is bound | Nowhere. A grant certifies the key that the row's owner names | In the row, which fills its cache line. Whoever holds the owner's token can replace the key anyway |
| Permits before the resume | The device secret authenticates them, and they take no slot | Letting a device with a call jump the queue: a second round trip and a permit wait before the ring, and a way around admission |
| A password change | It commits as before. The device then asks for a replacement, once it has no call | Raising the epoch in the same commit, as rule C1 has it: the change would drop the user's call. The price: until the replacement, a modified client that holds a copy of the key can dial |
| News of a higher epoch before the grant | The session ends, and the resume's answer gives the reason | Reporting `superseded` at once. It is wrong for a snapshot, and for a login that `restore` has lost |
| A lost login after `restore` | The device that sees it asks for a replacement | Every first resume of a history as a replacement: all users would wait for the history's fence |
| The signing key of the ticket | Separate from the certified key | One key for both saves 32 of 359 bytes, but it would change within a process |

A write of a replaced session is refused for certain only if the row proves that it was not applied. That used "the epoch is one higher".
The row now keeps 10 bits of the previous counter, and a bit for a new login, in the 11 bits that the counter leaves. That counter [saturates](../bugs/applied-write-refused-after-clone-starts.md).

A resume erases the user's calls from the takeover table, which bounds notices. A restored session may have a call already, so its
resume names the party, and the log records that call again in the same entry.

## Price

A ticket has 359 bytes instead of 262, and two signatures instead of one. A notice holds 54 sessions instead of 64.

At first, presence records carried the whole ticket. Only two then fitted a datagram instead of three, and a supernode with 1 Mbit/s showed 3,366 of
14,280 pairs within 60 s (`PresenceUplinkTest`). Now the certified key signs the record, and watchers get only the certificate: 39 bytes less than before, and the same two verifications.
That key must then be constant within an epoch, so a resume keeps it; the first version drew one for every grant.

## What the first version got wrong

| Found by | Fault | Fix |
|---|---|---|
| `test_power_loss.py`, and 2 random schedules | After a kill during a password change, the resume moved on to the new token. A late refusal of a restored request under the old one then counted as final, and the device lost its session | A refusal is final only for the record's current token |
| `retry-flood`: amplification 6.2, limit 5 | A restored session repeated hint updates beside its unanswered resume | It sends one only while the resume waits for a slot |
| The audit | It took a ring before `signed_in` for one of epoch 0 | It now judges that ring by the last session of the same state directory |

With certificates alone, before any witness, `flash-storm` (seed 42, simulated) went from 10% of failed calls to 1.7%, and `time_to_callable_p95` was 3.2 s.
