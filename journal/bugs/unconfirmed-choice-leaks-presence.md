# A choice that the directory has not confirmed leaked presence

**Found by** a model that wrote none of the code, on real processes. None is a regression from 0.2.

| Trigger | Effect | Runs |
|---|---|---|
| Five rapid `set_presence` commands that end in `invisible`, then SIGTERM | Contacts see the user's next device as `away`. One change, or `sign_out` in place of SIGTERM, holds | 3 of 3 |
| `invisible`, then `sign_out` without a link | A new device shows `online` | 3 of 3 |
| `block_user` is applied, but its reply is lost (`outcome_unknown`) | The blocked contact sees new presence for 1 to 3 s, or throughout a directory outage (70 s seen). No confirmed block leaked | 4 of 4 |

By reading, a crash that loses both the disk write and the directory request also resumes with the earlier choice.

## Outcome

| Trigger | Fix | Rejected |
|---|---|---|
| Exit | The peer is not ready to exit until one request has stored `invisible` or failed. A backoff is cut short | A reply of `set_presence` that waits for the directory: the command must work without it |
| `sign_out` without a link | The request is repeated until it is answered, or the user signs in on that device again | Storing it for the next process: a sign-out erases the secrets that it needs |
| Unknown outcome of a block or removal | The owner draws a local key of the same version, and stores the change with its cache. Other contacts fail to decrypt, and ask the owner, as they do during any outage | Publishing nothing until the directory answers, which freezes presence for every contact. A new version number, which the directory may assign to another key |

Six cases of `UnconfirmedChoiceTest` and `UnconfirmedRevocationTest` failed before the fixes. `models/presence_keys.pml` has the local key, but was extended with the code, not before it.

**Cost.** Each contact makes one read and one key request after such a timeout, and one read after the directory's return. An exit of an invisible user without a link takes up to 4.5 s longer.

**What no design closes.** Take two runs in which device A sends nothing that arrives after some time, and chooses `invisible` after that time in only one. Device B and the
directory see the same in both, so B starts visible in both, or invisible in both. The second would hide every user whose previous device had lost its link or its power.
That covers only a device that reaches nobody. One that reaches its witnesses [is now heard](../decisions/rolled-back-privacy.md#the-second-round).
