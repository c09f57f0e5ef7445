# Where presence records are verified

## Problem

Every member of a group verified every record and its ticket, and every watcher did so again. A group
has about 23 members at 300,000 clients and 78 at 8 million.

## Counts

Temporary counters in `cedarline simulate scenarios/baseline.toml --set population.online=40000 --set
population.accounts=200000 --set duration=5s`, one run each. The run is a warm-up and a drain with
about 12 members in a group. Figures are for each client started, and include the presence changes
of that time. Other modules changed between the runs.

| | Before (087bbe6) | After (f6256f5) |
|---|---|---|
| Records signed | 1.95 | 1.74 |
| Of those, for a late presence key or a change by the user | 0.40 | 0.21 |
| Verifications by members | 56.5 | 22.8 |
| Verifications by clients | 24.5 | 20.4 |
| Sessions between supernodes, each at most one link handshake | Not counted | 0.46 |

The aim was a cut of several times in all; at this size it is about two. By calculation, with 10
watchers online:

| Verifications, before and after | 23 members | 78 members |
|---|---|---|
| A restart: two signatures at members and watchers, and of 10 contacts | 86, 58 | 196, 63 |
| A change of presence | 33, 19 | 88, 21 |
| A change of attachments | 33, 9 | 88, 11 |
| Each record that a new member loads | 2, 0.03 | 2, 0.03 |

A member that serves a session for the first time verifies its ticket too, which the two middle rows omit.

## Options

Only the first was built.

- **Verify before use.** The count follows the watchers, not the group size. Storing unverified gossip
  would let a forged record displace a true one, so the replaced record is kept and a forgery alerts
  the group. That brings back the old cost for 10 minutes. `GossipForgeryTest` covers it.
- **Trust a member's word, or two members'.** Anyone can run two supernodes.
- **Verify only at clients.** It needs a hash chain against displacement, digests in offers against
  blocking, and a path for complaints. It would remove about half of what is left.
- **Authenticate with the presence key.** Any mutual contact could then forge a presence.

## What failed

Greetings to silent clients were repeated without pause, so all greetings were queued behind the
uplink budget. A client cannot name an attachment before its greeting, and the records published to
complete a set of attachments rose from 4,289 to 14,977 at 20,000 clients. Only repeats are queued now.

Holding back pushes to a client for 2 to 4 s would merge some, but the 60 s bound has 2 s of slack.
A minimum interval between gossip batches was not tried: at 100,000 clients they were 70% full.
