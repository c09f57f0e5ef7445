# One budget for what a client sends without an answer

## Problem

A client that heard nothing sent 23 to 28 datagrams a second, against 1.5 when idle. It kept up to 15 attempts to attach open, and each repeated its own hello.
In the simulator, these hellos alone kept slow supernodes' queues full for a minute.

## Decision

Hellos and requests of attachment, presence, tunnels and configuration share one token bucket, [`SendBudget`](../../src/link/send_budget.hpp), which answers refill.
