# `consumer-flash` at 300,000 clients

## Questions

Written before the runs. [The only earlier run](time-at-full-size.md#past-the-limit-consumer-flash) never recovered. One machine cannot hold a process for each of 9,000 eligible peers.

1. After 90% of 300,000 clients restart within 10 s, when are 95% callable again? The downtime alone takes until 50 s, and the target is 120 s.
2. Does the pool stay near its size, and do the machines return to their idle share?

A rehearsal on four client machines, with the same load on each, comes first. It checks the scripts, and shows how many cores a machine needs.
