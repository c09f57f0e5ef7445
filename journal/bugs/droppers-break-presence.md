# Supernodes that forwarded nothing kept their seats

**Found by** a model, in simulation: seed 7302 of `scenarios/cases/broken-release.toml` showed 29 wrong displays, for up to 90 s.

**Cause.** Only clients tested forwarding, each for itself. The supernode stayed in the directory's list, in the gossip and in the presence index.

**Fix.** [Audits](../decisions/supernode-standing.md) evict it.

**Tests.** That scenario, which failed before; `StandingTest` and `AuditTest`.
