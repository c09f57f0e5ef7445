# With one name for three replicas, only the first was used

**Found by** an outside tester, a model. `replicas` had one name, with an A record for each replica. After the first replica stopped, running peers' calls failed with `directory_unavailable`.

**Cause.** [The choice among a name's addresses](resolver-keeps-one-address.md) assumed that all belong to one replica.

| Part | Was | Is |
|---|---|---|
| A peer | Ignored an answer whose replica index was not the entry's | Takes any, and prefers a replica that serves |
| `status`, `confirm-network`, `sign-network` | Counted one answer for a name, so `confirm-network` never saw a majority | Count each replica. A silent address stands for a replica that is missing |
| `admin` | Asked only the first address | Asks each |

**Cost.** Such a peer moves after a second of silence and a round of status requests, and cannot choose the nearest replica or follow a redirect. Through a proxy, the proxy chooses the address. A list of all replicas is still better.

**Test.** `test_addresses[one_name_for_all_replicas]`. It failed at `confirm-network`, and then at the peers' first request, before each fix.

## Gaps of the first fix

A tester, a model, found two.

| `status` | Cause | Fix |
|---|---|---|
| Reported an outage, if a cut-off replica answered first | That answer states no replica count, so none seemed to be missing | Without a count it waits for every address |
| Showed a failure under a healthy replica's index, and one name in each row | The index was the row's position | A row has its replica's own index and IP. Two silent rows may exchange their indexes |

The same test now checks both.

## Leads

The same tester's, not fixed and without tests. `status` counts only the replicas that the name lists, so it says "3 of 3" if two of five are dead and unlisted. By reading, a peer behind a proxy cannot leave a replica
that accepts TCP but does not serve, and `check-reboot` accepts an index up to the number of addresses.
