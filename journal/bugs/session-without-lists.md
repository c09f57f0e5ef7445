# A session without its lists

**Found by** a run of `consumer-outage` with 300,000 clients on real processes, which broke `presence_lag`. **Open** for presence.

A device reads its lists after its password sign-in, and stored them a second later. If the directory failed in between, or the device restarted and the directory then failed, it neither rang, published
nor saw presence for the whole outage.

| Change | Effect |
|---|---|
| The grant says whether the user has blocked anybody | If not, that process rings through witnesses without its lists. It also saves a read on the way to the first ring if the log is slow |
| Lists that were missing or outdated are stored at once | The window for a restart is one read and one write, not a second more |

The device cannot show `unknown`, since it does not know its contacts, and it lacks its own presence key.

| Option, not built | Cost |
|---|---|
| `signed_in` waits for the stored lists | A round trip for every password sign-in. 5,000 contacts can take longer than its 5 s. The device is no better off, and only no longer counts |
| The grant carries the own key, and short lists | A padded request of a whole datagram for every sign-in. Long lists still need a read |

**Tests.** `SessionWithoutListsTest`; `ExpectedFailureSeesAndShowsPresence` is the open part.
