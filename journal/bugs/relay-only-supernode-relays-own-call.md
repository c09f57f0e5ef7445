# A relay-only supernode relayed its own calls

Found by a model, as a tester. A `--relay-only` peer was promoted like any other, attached to itself, and named its
own address as the relay of its calls. The audio flowed straight between the two machines.

**Cause.** The option guarded only the direct path.

**Fix.** A relay-only peer never takes the role, and the mode `always` is refused with it. Keeping its own address
out of its offers would not suffice: the role publishes that address, and the other end may choose it as a relay.

**Test.** `tests/e2e/test_relay_only.py`.

**Cost.** Such peers add nothing to the pool. A command line with both options must drop one.
