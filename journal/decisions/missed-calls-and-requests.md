# Missed calls, contact requests, display names and the call policy

## Problem

A call to a rebooting user left no trace, nobody saw that someone had added them, and a ring had no name. [The manual](../../docs/contacts.md) has the result.
The options below were compared by reasoning; only the chosen ones were built.

## Where the data lives

| Option | Verdict |
|---|---|
| In the account's protobuf tail | Another user's call would rewrite up to 80 KB of lists and a row of the contact table, and every list change would parse the calls |
| **A value of its own, `m`** | Digests, backups and transfers take any key. A deletion needs one more line |

The sender's request budget and the deletion time are in the tail: three fields, each in its `.proto` file and at most two others.

## Who reports a call

Only the caller knows of a call that did not ring, and only the callee knows of a ring whose caller has crashed. So both report, and the directory
deduplicates. The `call_id` cannot be the key, because an application may use one for every call; the invite's ephemeral key is. A callee does not report `busy`:
that reply needs no proof of freshness, so a replayed invite would create entries.

A fixed cap of 10 entries for each caller would cut a list that has room. Evicting the oldest entry lets a caller who has filled the list push out the others through
their own later calls. The list therefore evicts from the caller with the most entries, if that has over 10.

## How a running peer learns of an entry

| Option | Verdict |
|---|---|
| Poll each minute | 500,000 requests a second at 30M online |
| Read at every start | One more request for each resume, exactly in a storm |
| The directory pushes, as for takeovers | It would carry signalling, and its hint of a long-running client is stale |
| **A bit in the grant and the validation, and a notice from the sender** | No load without an entry. The notice is lost if the sender exits at once; the event then waits for up to an hour |

The session row had no free bit, so the copy of the list version went from 28 bits to 27. Stored rows keep their layout.

The first notice had 9 bytes, and no event arrived: a call router drops a signal that is shorter than a packet. Five tests showed it.

## The call policy

A flag of its own needs a list version, a write on the device before it is sent, a state for an unknown outcome, and the witnesses' protection against a rolled-back
state directory. A block has all four, and a list page has no free byte for a flag. So the policy is the block list's entry `*`. It costs a special case wherever that list
is counted or shown. Treating an uncertain `*` like any uncertain block would have stopped every ring after a `set_call_policy` in an outage, so it concerns only strangers.

## Display names

A name in the signed invite would work without the directory, but a modified client could show another name in each call, and a new device would need a read before its first dial.
The first permit carries it instead, which pads that request by 104 bytes. A replica whose contact table is full reads the caller's account from the store for it.

Sixteen names of 128 bytes do not fit in a list page, so `list_contacts` reads them separately, 48 in a request. That adds a round trip to a small list: 30 ms, where a
command with one round trip takes 15 ms. The contact table grows by the names' sizes.

## The limit on requests

Version 0.2 lets a program add 5,000 one-sided contacts at once, so a limit cannot fail `add_contact`. It adds the contact, and says that no request was sent. The sender's budget and the
recipient's count are checked before the block and the rejection, so the reply shows neither.

## Results

| Simulated `real-morning`, seed 21, one run each | Reports, notices and unread reads disabled | Enabled |
|---|---|---|
| `missed_call_lag_max` | infinite | 6.6 s (137 calls) |
| `call_failure_rate`, limit 0.1% | 0.036% | 0.036% |
| `time_to_callable_p99`, limit 3 s | **3.13 s** | **3.23 s** |
| `directory_amplification`, limit 1.5 | **2.04** | **2.04** |
| `audio_gap_p99`, limit 1.5 s | **2.28 s** | 0.79 s |
| `directory_datagrams_per_second` | 2,699 | 2,667 |
| `supernode_control_kbps_mean` | 265 | 273 |

Both builds are b08a1551, and both ask for the display name with a first permit. The two misses of the enabled build are there without the features too; 6,038 of its
13,072 attempts are re-attachments. One run each cannot show whether the 0.1 s of the time to callable is a cost or noise.

After the [fixes of three races](../results/outside-test-account-features.md#fixed-later), one run with 6,000 clients, 30,000 accounts, `sign_in_capacity` 150 and 6 calls per user and hour
listed all 120 calls to rebooting users, the last after 3.7 s, and kept every promise. It missed one target: `time_to_callable_p99` was **11.7 s** (173 samples; p95 2.0 s). The cause
was not investigated.

An audit of 100 s with 3 users read back 32 acknowledged changes of the new data, and found no violation.

## Not measured

Each report, and each list change, now reads an inbox on the thread that applies the log. Its cost for the write rate, and with a store that exceeds memory, was not measured. In a run
on real processes, the harness uses the features but their effect was not measured either. The harness sets no call policy, because a refused call counts as a failure.
