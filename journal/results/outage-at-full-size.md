# `consumer-outage` at 300,000 clients

## Questions

Written before the run. [The last one](full-size.md) was invalid. One machine cannot hold a process for each of 9,000 eligible peers, and the simulator's replicas have no link to fill.

1. Is the run valid, with a power cut of seven machines? Does it keep all seven promises, and fail at most 0.1% of the calls between devices with a session?
2. Do the two obstacles of [the flash](flash-at-full-size.md#what-stands-in-the-way) appear when the directory returns?
3. Why are replies and missed calls late?
